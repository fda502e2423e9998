# A later assignment of a joined UPDATE read the old value of an earlier one

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `UPDATE orders o JOIN prices p ... SET o.price = p.price, o.total = o.price * o.quantity` stored a total from the old price. MySQL used the new one.
- **Cause:** All assignments of a join read the old rows. MySQL does that except for the first table of its join order.
- **Fix:** The assignments to the first table of the statement apply in sequence, unless it is joined twice.
- **Cost:** MySQL specifies no order here, so its results differ if it reorders the join. Assignments to other tables still read the first table's old row, where MySQL can read the new one.
- **Test:** `internal/sql/testdata/write_order.txt`, whose results equal MySQL 8.4's.
