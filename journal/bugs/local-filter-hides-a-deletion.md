# A deleted row came back from a base run

- **Status:** fixed
- **Severity:** wrong answer, and different digests
- **Found by:** an independent model-run test that deleted and inserted random keys during an `ALTER TABLE`, on nodes with and without base runs.
- **Symptom:** Each verifier ended the job with a duplicate key, at a height of its own, while the replica nodes continued it. All raised `wrong_state`. Any lookup by primary key could find a deleted row, also without a job.
- **Cause:** The local filter omits removed keys, which was right while all entries were local. If a key had moved to a base run before the filter was built, and was then deleted, a lookup skipped its local marker and returned the base run's entry.
  That lasted until the marker's own base was built. The model tests had too few absent keys to cause a filter.
- **Fix:** A lookup skips the local runs only if the base runs rule the key out as well. Adding markers to the filter would have left the stored filters wrong.
- **Cost:** A search of the local runs, and a second test of the base runs' filters, before a lookup that reads a page of a base run.
- **Test:** `TestLocalFilterHidesNoRemovalOfAKeyInABaseRun` in `internal/storage/state/lsm/covering_filter_test.go`.
