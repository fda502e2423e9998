# Under format version 2, an identical repetition gets error 1440 if the source of an inserted value has changed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes.
- **Symptom:** A transaction copies an `INT` value into a `VARCHAR` column of a row with a generated ID, and then updates the source row. Its repetition under the same key got error 1440. So did an `INSERT` of `CONNECTION_ID()`, an update of a row that expired before `COMMIT`, a transaction that continued after error 1146, a `REPLACE` that repeats a unique value in a parent table, and a rare outcome of `RAND()`. A client that reacts with a new key applies the request twice. Release f416a5f accepts these repetitions, and every other request too. Commits of format version 3 are not affected.
- **Cause:** The repetition was evaluated on rows that the first attempt had updated, and later only at the time of the commit. A planning error counted as a mismatch, and a row that one statement inserts and deletes was matched with another.
- **Fix:** That of [the related bug](version-2-confirms-other-inserted-row.md). The clock is found by bisection between the setting of the key and the origin's signature. Planning errors are repeated, and transient rows are matched. Still open: a repetition gets error 1180, and needs `LEDGER_OUTCOME`, if no trial run draws the rows that `RAND()` selected, or if the argument of `LAST_INSERT_ID` varies. The body lists the deleted keys but no predicate, so `DELETE ... ORDER BY RAND() LIMIT 50` cannot be told from the deletion of 50 rows that it could never select, except by trying all draws. The body also has no statement boundaries. If `NOW()` selects the rows of several statements that write the same rows or insert into one table, their counts can be divided differently, or the answer is 1180.
- **Final fix:** The [trial runs were removed](../idempotency-without-trial-runs.md). Every write under such a key gets error 1180 with the position of the commit.
- **Cost:** As described there. The Go client repeats such a statement until its `RetryTimeout`, and then returns an `UnknownOutcomeError`.
- **Test:** `TestCommitWithoutARecordNamesItsPositionAndConfirmsNothing` in `internal/sql/engine/repetition_uncompared_test.go`.
