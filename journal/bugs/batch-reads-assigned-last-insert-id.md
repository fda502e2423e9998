# `BATCH LIMIT` skips rows if it assigns and reads `LAST_INSERT_ID`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `BATCH LIMIT 2 UPDATE t SET is_done = LAST_INSERT_ID(id) > 0 WHERE parent_id = LAST_INSERT_ID()` updated 2 of 6 rows. Release f416a5f has it.
- **Cause:** Each transaction read the value that the previous one had assigned.
- **Fix:** Before any write, error 1235 refuses `LAST_INSERT_ID(value)` beside `LAST_INSERT_ID()`, `@@last_insert_id` or `@@identity`.
- **Cost:** Harmless combinations are refused too.
- **Test:** `TestBatchRefusesToReadAnAssignedLastInsertID` in `internal/sql/last_insert_id_test.go`.
