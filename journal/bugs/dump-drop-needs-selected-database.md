# A dump with `--add-drop-database` did not load over its database

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** Its `DROP DATABASE` gave error 1046. No release has this bug.
- **Cause:** The check before a dump's `DROP` planned each table's definition in the session's database.
- **Fix:** It uses the table's database.
- **Cost:** None.
- **Test:** `TestDumpDropsADatabaseWhileNoneIsSelected` in `internal/sql/reload_test.go`.
