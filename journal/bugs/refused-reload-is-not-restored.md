# A refused dump still emptied its table in four cases

- **Status:** fixed
- **Severity:** lost data, which remains in the history
- **Found by:** an independent model-run test.
- **Symptom:** A table's own dump left it empty if its policy had a `TRANSACTION CHECK`, or an `INSERT CHECK` with a subquery or `LEDGER_TIME()`, that refused the rows. Nothing was restored if the client sent the dump's comments, as `mariadb --comments` does, or if the commit of a `--no-autocommit` dump was refused. With such a dump, the restoration could drop rows that another session had committed.
- **Cause:** The check at the drop skipped the conditions that only replay evaluates. A statement of comments counted as the end of the table's load, and a failed commit named no table. Rows that were rolled back counted as the session's own versions.
- **Fix:** A dump's drop of a table with rows and such a rule is refused. Comments and `SHOW` do not end a load. The session counts pending and committed rows separately, and a refused commit restores the tables with pending rows.
- **Cost:** The drop is also refused if the rule would accept the rows. That depends on the time, on the order of the dump's tables and on the length of its statements, which the server cannot know.
- **Test:** `TestDumpKeepsATableWhoseRowsItCannotInsert`, `TestRefusedReloadIsRestoredAfterCommentsAndAtCommit` and `TestRefusedReloadInATransactionKeepsTheRowsOfAnotherSession` in `internal/sql/reload_test.go`.
