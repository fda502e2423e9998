# An acknowledged UPDATE had no effect if it changed nothing on a lagging snapshot

- **Status:** fixed
- **Severity:** lost data
- **Found by:** independent model-run tests of frameworks and of open leads.
- **Symptom:** An ORM's save started after another party's acknowledged change, reported one matched row, and left that party's value.
- **Cause:** A statement that is not deferred omits a write that equals its snapshot, and a transaction without writes was not validated.
- **Fix:** An UPDATE that matches a row, or an INSERT with any row, makes the transaction enter the ledger with its reads. The conflict then causes a retry. A statement that matches nothing stays local, because its reads would publish a failed bid.
- **Cost:** Such a statement takes a commit's latency, can get 1213 in a transaction, and publishes the keys that it read.
- **Test:** `TestStatementThatChangesNothingOnItsSnapshotTakesEffect` and `TestOnlyAStatementThatMatchesARowEntersTheLedger` in `internal/sql/engine/write_race_test.go`.
