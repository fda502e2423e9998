# A change list attributed a table's creation under an imposed key without a warning

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The report named a removed party as the creator after a quorum had admitted another one under its name.
- **Cause:** The first creation is no entry of the list, and only entries were searched for imposed keys.
- **Fix:** The creator is searched too.
- **Cost:** None known.
- **Test:** `TestCreationUnderImposedKeyHasWarning` in `internal/audit/auditor/changes_test.go`. The original reproduction passes.
