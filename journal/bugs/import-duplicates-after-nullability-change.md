# An appended file is stored twice after a defaulted column becomes nullable

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to the client and the importer.
- **Symptom:** After `MODIFY` drops `NOT NULL` from a column whose cells are empty, an appended file without a key is stored again with exit code 0, and the resume of an unchanged file is refused.
- **Cause:** An empty cell was compared as `NULL` under the present definition, although the earlier one had stored its default.
- **Fix:** Each definition resolves empty cells with its own nullability and default. Definitions that differ only in a default are distinct.
- **Cost:** Each earlier default adds a conversion of the file's rows to the comparison; not measured.
- **Test:** `TestChangedFileDoesNotDuplicateRows` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
