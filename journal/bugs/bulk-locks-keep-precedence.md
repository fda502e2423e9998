# Rows with bulk locks kept the precedence of a released lock

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** Four transactions held 4,096 rows each `FOR SHARE`, and short transactions updated those rows. Another party's `NOWAIT` then returned a row that a fifth held as its only lock.
- **Cause:** The unreleased [precedence in a full report](bulk-locks-hide-other-locks.md) lasted until a row had no lock at all.
- **Fix:** A row loses its precedence when only bulk locks remain.
- **Cost:** None.
- **Test:** None. The lock reports are [deleted](../row-locks.md).
