# The restoration after a refused dump dropped another session's rows

- **Status:** fixed
- **Severity:** lost data, which remains in the history
- **Found by:** an independent model-run test.
- **Symptom:** After a refused `INSERT` of a dump, the session drops the partly loaded table and restores the old one. A write that another session committed just before that `DROP` was lost with it. So was another table that had been renamed to that name, if it had no more row versions than the dump had loaded.
- **Cause:** The session compared the table's version count outside the `DROP`'s transaction, and knew the table only by its name.
- **Fix:** The `DROP`'s own transaction compares the table's ID and version count, and records a read of all rows. A later write aborts it, and its retry then refuses the restoration.
- **Cost:** None measured.
- **Test:** `TestRestorationKeepsWhatAnotherSessionCommitsBeforeItsDrop` in `internal/sql/reload_test.go`.
