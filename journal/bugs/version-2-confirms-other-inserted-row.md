# Under format version 2, a reused idempotency key confirms an INSERT of another row without storing it

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes.
- **Symptom:** A client reuses a key that committed under format version 2 for a different row. The request reports one affected row instead of error 1440, and the row is not stored. It happened if the rows differed in a `DATE` or `DATETIME` primary key, for `REPLACE`, `INSERT IGNORE`, upserts and `UUID()`, and for an update or delete of other rows that `NOW()` or `RAND()` selects. Release f416a5f confirms every request; commits of format version 3 are not affected.
- **Cause:** Such a commit has no request record, so its rows are compared. The first comparison omitted temporal columns and tolerated missing rows. The second took a row for optional if any trial run within 25 hours of the commit left it alone.
- **Fix:** No row is optional. A statement is confirmed only if the commit has every change of one trial run, on the commit's snapshot and at a clock that the first attempt can have had. If its rows depend on the clock or on `RAND()` and no run matches, the answer is error 1180. Still open: a value that varies between attempts is not compared, so `CONCAT('closed ', NOW(6))` is confirmed under the key of `CONCAT('opened ', NOW(6))`. The body has only the resulting value, and neither the expression nor the clock or random bytes that went into it. Deciding whether some input gives that value means inverting an arbitrary expression, such as `SHA2(CONCAT('opened', UUID()), 256)`. Refusing all such statements would refuse every retry on a table with `DEFAULT NOW()`.
- **Final fix:** The [trial runs were removed](../idempotency-without-trial-runs.md). Every write under such a key gets error 1180 with the position of the commit.
- **Cost:** Up to 8 trial runs of a statement, or 33 with random values. If its rows vary, about 30 more to find the clock or the random values, and the former number again for each candidate. The time was not measured.
- **Test:** `TestCommitWithoutARecordNamesItsPositionAndConfirmsNothing` in `internal/sql/engine/repetition_uncompared_test.go`.
