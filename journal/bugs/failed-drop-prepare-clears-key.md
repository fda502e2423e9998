# A failed DROP PREPARE cleared the idempotency key

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** After `DROP PREPARE` of an unknown name, or a refused `CREATE` or `DROP TEMPORARY TABLE`, the next write had no key and applied on every repetition. Release f416a5f has this too.
- **Cause:** `IsWriteStatement` and `MayWrite` classified a statement by its first keyword alone.
- **Fix:** Both treat these as session statements.
- **Cost:** None.
- **Test:** `TestFailedMaintenanceOrSessionStatementKeepsTheKey` in `internal/sql/engine/refusal_test.go`.
