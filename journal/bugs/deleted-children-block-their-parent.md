# A parent row with over a million deleted children cannot be deleted

- **Status:** open
- **Severity:** other promise
- **Found by:** the project's own review (known issue K25).
- **Symptom:** If the foreign key uses a prefix of the child's primary key, the deletion exceeds the work limit. Range scans after a bulk delete also pass the removed entries until a compaction; that was not measured again.
- **Cause:** The check for children charges work for each deleted key of the primary index, which keeps those keys forever. The charge decides outcomes, so it is part of the format.
- **Fix:** Reproduced, but not attempted for lack of time. A new format rule could scan only live keys and skip known gaps, as the check does for a secondary index. Adding such an index to the child avoids the limit.
- **Cost:** None known.
- **Test:** `TestParentOfManyDeletedChildrenCanBeDeleted` in `internal/replay/deleted_children_test.go` is expected to fail, with a lowered work limit.
