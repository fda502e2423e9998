# Large selections and updates hid the locks of single rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** While four transactions had each updated 5,000 rows, another node's `NOWAIT` returned a row of another table that a fifth held `FOR UPDATE`. A transaction's own writes after a large `FOR SHARE` were not locked either.
- **Cause:** A node's report to the leader and a transaction's 4,096 locks were both filled in arrival order.
- **Fix:** A transaction's first 256 written rows are always locked. In a full report, these and its first 256 locks replace the further locks of any transaction. [The limits](claims-ignore-rows-beyond-lock-limit.md) remain.
- **Cost:** Other nodes ignore a replaced lock until the report has room again.
- **Test:** `TestLargeSelectionLeavesLocksForWrites` in `test/replica`. The lock reports are [deleted](../row-locks.md).
