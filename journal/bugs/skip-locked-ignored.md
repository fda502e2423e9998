# `SKIP LOCKED` and `NOWAIT` were ignored in some statements

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions (reports transactions/15 and K13).
- **Symptom:** An autocommit query or a `SET` returned the locked row.
- **Cause:** Only queries in a transaction applied the option.
- **Fix:** Each form applies it or is refused, as `docs/guide/contention.md` lists. Still open, and not attempted: other nodes' ordinary locks are ignored. `FOR UPDATE` of a row without contention is known only to its node. Telling the log leader would add a wide-area round trip to every such statement, and an asynchronous message would leave the same race. Validation still aborts one of two conflicting transactions.
- **Cost:** The refused forms get error 1235.
- **Test:** The cases in `internal/sql/testdata/contention.txt`. `TestClaimRefusesARowThatAnotherNodeHasLocked` in `internal/party/contention/scheduler_test.go` is the expected failure. The original reproduction passes.
