# `SKIP LOCKED` and `NOWAIT` were ignored in some statements

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** An autocommit query or a `SET` returned the locked row. So did any query if another node held an ordinary `FOR UPDATE` lock, or if its own node predicted no write after that `FOR UPDATE`.
- **Cause:** Only queries in a transaction applied the option. The lock of a row without contention was known only to its node, and the prediction omitted it.
- **Fix:** Each form applies the option or is refused, as `docs/guide/contention.md` lists. The log leader polls the replica nodes for their locked rows once per statement with an option, for at most a write slot's 150 ms. Nodes also report changes every 250 ms, so one that misses a poll hides only its newest locks; waiting longer would let one party stall the others. A poll tells a dishonest node when to lock, so the 30 s per row also count from a party's first refused claim. The prediction now leaves a lock that only these options respect.
- **Cost:** The refused forms get error 1235. With three parties of two replica nodes and a 30 ms round trip, on a shared 8-core VM, the median `NOWAIT` rose from 33 to 66 ms, and eight queue workers fell from 73-102 to 62-76 jobs/s. Without added latency it rose from 0.7 to about 2 ms. Each poll is one message to and from every replica node. An ordinary `FOR UPDATE` waits for no message. Other nodes skip a paused node's locked rows for up to 30 s.
- **Test:** The cases in `internal/sql/testdata/contention.txt`, `TestClaimRefusesARowThatAnotherNodeHasClaimed` in `test/replica/remote_locks_test.go`, `TestLockThatMakesNoTransactionWaitStillRefusesClaims` in `internal/party/contention/scheduler_test.go`, and `internal/network/lease/claims_test.go`. The original reproduction passes.
