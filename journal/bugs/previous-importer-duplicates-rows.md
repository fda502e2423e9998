# The f416a5f importer duplicates rows that a later importer committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to storage and tools.
- **Symptom:** Repeating an import without a key with the earlier executable stores every row twice.
- **Cause:** That executable looks only for version 1 keys.
- **Fix:** The unreleased version 2 keys are removed, so both executables derive the same keys.
- **Cost:** None known.
- **Test:** None. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
