# `LAST_INSERT_ID()` ignores `LAST_INSERT_ID(value)` of the statement's earlier rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `UPDATE t SET n = LAST_INSERT_ID(LAST_INSERT_ID() + 1)` stored 2, 2, 2, where MySQL 8.4 stores 2, 3, 4. Release f416a5f has it.
- **Cause:** `LAST_INSERT_ID()` was evaluated once for each statement.
- **Fix:** If the statement assigns the value, a call outside `WHERE`, `HAVING` and joins is evaluated for each row. An `UPDATE` of one table evaluates the conditions with such a call between its rows, unless a unique key selects one row or it has `ORDER BY`. An `INSERT ... VALUES` whose `ON DUPLICATE KEY UPDATE` assigns the value writes each row before it computes the next. A `SELECT DISTINCT` that reads no column keeps one value; a first attempt did so under every `DISTINCT`, and `INSERT ... SELECT DISTINCT` then stored wrong values.
- **Cost:** Such a condition uses no index. Such an `UPDATE` with `LIMIT` but no `ORDER BY`, and such an `INSERT ... SELECT`, get error 1235.
- **Test:** `TestLastInsertIDReadsAssignmentsOfEarlierRows` and `TestConditionsAndInsertedRowsReadAnAssignedLastInsertID` in `internal/sql/last_insert_id_test.go`, with results from MySQL 8.4.
