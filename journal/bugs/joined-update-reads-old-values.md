# A later assignment of a joined UPDATE reads the old value of an earlier one

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `UPDATE orders o JOIN prices p ... SET o.price = p.price, o.total = o.price * o.quantity` stored a total from the old price. MySQL used the new one. `LEFT JOIN` and `STRAIGHT_JOIN` fix its join order, so there the difference does not depend on table sizes.
- **Cause:** All assignments of a join read the old rows. MySQL guarantees no order: it reads new values only in the table that its optimizer joins first.
- **Fix:** None; `docs/reference/sql-compatibility.md` states the rule. An attempt applied the assignments to the first written table in sequence, and was undone. In an independent model-run test, it changed 9 of 18 forms that had matched MySQL, including an update from a smaller table.
- **Cost:** Repeat the expression instead of reading the assigned column.
- **Test:** `TestJoinedUpdateReadsEarlierAssignmentsOfItsFirstTable` in `internal/sql/assignment_order_test.go` is expected to fail. `internal/sql/testdata/write_order.txt` covers the present rule.
