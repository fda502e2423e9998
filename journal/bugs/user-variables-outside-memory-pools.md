# User variables were outside every memory pool

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** 35 idle connections held 1 GiB.
- **Cause:** The only limit was per connection.
- **Fix:** Variables and named statements share a pool of their own, so idle sessions cannot starve running statements.
- **Cost:** Assignments fail once all sessions hold a quarter of the SQL pool.
- **Test:** `TestVariablesAndNamedStatementsShareAMemoryPool` in `internal/sql/engine/memory_test.go`. The original reproduction passes.
