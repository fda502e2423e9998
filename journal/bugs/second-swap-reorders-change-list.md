# A second swap of two table names reordered the change list

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The rename that released a name followed the one that took it, so a reader of the list discarded the new table's rows.
- **Cause:** Only releases by tables that never returned were sorted first.
- **Fix:** Every release of the name precedes the other operations of its transaction.
- **Cost:** The wrong order stays available for the rendering of version 2 bundles.
- **Test:** `TestReleaseOfNamePrecedesItsReuse` in `internal/audit/auditor/changes_test.go`. The original reproduction passes.
