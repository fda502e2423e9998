# `SKIP LOCKED` and `NOWAIT` were ignored in some statements

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions (reports transactions/15 and K13).
- **Symptom:** An autocommit query or a `SET` returned the locked row.
- **Cause:** Only queries in a transaction applied the option.
- **Fix:** Each form applies it or is refused, as `docs/guide/contention.md` lists. Other nodes' ordinary locks are still ignored.
- **Cost:** The refused forms get error 1235.
- **Test:** The cases in `internal/sql/testdata/contention.txt`. The original reproduction passes.
