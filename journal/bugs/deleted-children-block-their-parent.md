# A parent row with over a million deleted children cannot be deleted

- **Status:** fixed
- **Severity:** other promise
- **Found by:** the project's own review.
- **Symptom:** If the foreign key uses a prefix of the child's primary key, the deletion exceeds the work limit. Range scans after a bulk delete also pass the removed entries until a compaction; that was not measured again.
- **Cause:** The check for children charges work for each deleted key of the primary index, which keeps those keys forever. The charge decides outcomes, so it is part of the format.
- **Fix:** From format version 3, the check scans and charges only live keys, and skips cached gaps, as it does for a secondary index. Under the frozen earlier versions, adding such an index to the child avoids the limit.
- **Cost:** A new rule in format version 3. Skipping removed entries is not metered, as in a secondary index. That exposed [a repeated scan](key-check-rescans-deleted-children.md).
- **Test:** `TestParentOfManyDeletedChildrenCanBeDeleted`, with a lowered work limit, and `TestChildInACachedGapOfThePrimaryIndexKeepsItsParent` in `internal/replay/deleted_children_test.go`.
