# Generated IDs were below the existing ones after `MODIFY` or an UPDATE of the column

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** A single node generated the ID of a deleted row.
- **Cause:** Only INSERT told the allocator about explicit values.
- **Fix:** Updates do too, and each reservation starts above the largest stored value in the common range.
- **Cost:** One index seek per reservation.
- **Test:** `TestFirstBlockStartsAboveTheExistingRows` in `internal/role/replica/autoincrement/allocator_test.go` and `TestGeneratedIDExceedsAnUpdatedOne` in `internal/sql/engine/write_race_test.go`.
