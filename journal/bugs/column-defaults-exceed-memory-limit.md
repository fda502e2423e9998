# One row's values exceeded the statement's memory limit

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** An insert into another party's table with 200 large defaults exhausted the node's memory. So could select lists, assignments and keys.
- **Cause:** Memory was reserved only after a whole row had been computed, if at all.
- **Fix:** Each expression of a row or key is charged for its largest value as soon as it returns it, and evaluation stops at the first failure.
- **Cost:** A map lookup for each value of 512 bytes or more; not measured. The first 16 MiB are not charged.
- **Test:** `TestValuesOfOneRowCountTowardTheMemoryLimit` in `internal/sql/engine/memory_test.go`. The original reproduction passes.
