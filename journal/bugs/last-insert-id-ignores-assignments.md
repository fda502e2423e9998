# `LAST_INSERT_ID()` ignores `LAST_INSERT_ID(value)` of the statement's earlier rows

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `UPDATE t SET n = LAST_INSERT_ID(LAST_INSERT_ID() + 1)` stored 2, 2, 2, where MySQL 8.4 stores 2, 3, 4. Release f416a5f has it.
- **Cause:** `LAST_INSERT_ID()` was evaluated once for each statement.
- **Fix:** Partial. If the statement assigns the value, a call outside `WHERE`, `HAVING` and joins is evaluated for each row. Two forms still differ, and neither was attempted. The condition of an `UPDATE` keeps one value, because a volatile one cannot use an index; MySQL keeps it only in a `SELECT`. The rows of an `INSERT` do not see an assignment in its `ON DUPLICATE KEY UPDATE`, which would need another order of evaluation.
- **Cost:** `SELECT DISTINCT LAST_INSERT_ID(), LAST_INSERT_ID(7) FROM t` now returns two rows, and one in MySQL. An attempt to keep the value constant under `DISTINCT` was undone, because `INSERT ... SELECT DISTINCT` then stored wrong values.
- **Test:** `TestLastInsertIDReadsAssignmentsOfEarlierRows` in `internal/sql/last_insert_id_test.go`. `TestConditionsAndInsertedRowsReadAnAssignedLastInsertID` is expected to fail.
