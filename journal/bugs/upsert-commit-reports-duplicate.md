# COMMIT after an upsert, `INSERT IGNORE` or `REPLACE` failed with error 1062

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** After a concurrent insert of the key, the application got a final error that no serial order gives.
- **Cause:** The insert branch recorded no read of the absent keys.
- **Fix:** In a transaction it reads them, so the race is a conflict: error 1213.
- **Cost:** One read per unique key of such a row.
- **Test:** `TestStatementThatHandlesDuplicatesNeverFailsItsCommitWithOne` in `internal/sql/engine/write_race_test.go`.
