# The documented rebuild gave wrong rows for a table without a primary key

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Applying the change list to the export kept deleted rows and old versions.
- **Cause:** The procedure matched rows by `_row_id`, which the CSV file omits.
- **Fix:** The CSV rendering is frozen, so the procedure for such tables matches `old_values`. Equal rows are interchangeable, so the result is exact. No code changed.
- **Cost:** None known.
- **Test:** `TestKeylessExportAndChangesRebuildTheLaterTable` in `internal/audit/auditor/export_test.go`. The original reproduction implements the former procedure; a copy with the new one passes.
