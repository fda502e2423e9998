# A join that 2eb96b3 began never finishes after the upgrade

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, which resumed the directories of interrupted joins of 2eb96b3.
- **Symptom:** The node logs `joining failed, retrying` with `join/table-1-0-run-0: no such file or directory` every second, and never serves.
- **Cause:** 2eb96b3 deletes the runs that it has merged, and records that under other step names. The new code repeated the merge. A join starts over if its files are damaged, but a missing run did not count as damage.
- **Fix:** `sortedrun.MergeFiles` reports a missing file as corruption, as it does a run in the old format. The join starts over.
- **Cost:** None.
- **Test:** `TestJoinStartsOverIfItsRunsAreMissing` in `internal/storage/state/join_test.go`.
