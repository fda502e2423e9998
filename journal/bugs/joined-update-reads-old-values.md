# A later assignment of a joined UPDATE reads the old value of an earlier one

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `UPDATE orders o JOIN prices p ... SET o.price = p.price, o.total = o.price * o.quantity` stored a total from the old price. MySQL used the new one. `LEFT JOIN` and `STRAIGHT_JOIN` fix its join order, so there the difference does not depend on table sizes.
- **Cause:** All assignments of a join read the old rows. MySQL guarantees no order: it reads new values only in the table that its optimizer joins first.
- **Fix:** A first attempt applied the assignments to the first written table in sequence. It changed 9 of 18 forms that had matched MySQL, and was undone. Then 40 forms ran on MySQL 8.4 with six pairs of table sizes, from 1 to 1,000 rows. In 29 the result never depended on the sizes, because an outer join, `STRAIGHT_JOIN` or a unique key with constants fixes the first table. `findFirstTable` finds that table, and later assignments read its new values, except in a self-join or if the scanned index is assigned. The other 11 read new values with some sizes and old ones with others. Here the three of them that are written as plain outer joins read the new values, and the rest the old ones.
- **Cost:** A statement of the first kind that relied on the old values, such as a swap of two columns, now behaves as in MySQL.
- **Test:** `TestJoinedUpdateReadsEarlierAssignmentsOfItsFirstTable` in `internal/sql/assignment_order_test.go`, and `internal/sql/testdata/write_order.txt`.
