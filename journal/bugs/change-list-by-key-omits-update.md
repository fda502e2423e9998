# The change list of a key omitted an update and counted its changes exactly

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of open leads, and the project's own records.
- **Symptom:** An update that was made while the primary key had a second column was missing from `changes --key` and `LEDGER_HISTORY`.
- **Cause:** A key is matched by its text under each table's primary key, and a rewrite can give a row another key.
- **Fix:** A proof or bundle is incomplete across a rewrite that changes the key's columns, or that converts their type and leaves the key with a row on only one side. `LEDGER_HISTORY` gives a warning after any rewrite that can change a key. Neither follows the row: a copy does not record its source, so a proof of one key cannot show where the row went. The list of the whole table has every change. A bundle covers the rows that matched at its height, and says that it excludes later matches.
- **Cost:** Such lists need `--require-complete=false`. The SQL warning also appears if the row kept its key.
- **Test:** `TestListOfKeyIsIncompleteAcrossChangeOfKeyColumns` in `internal/audit/auditor/changes_test.go`, `TestListOfKeyIsIncompleteIfConversionChangesItsText` in `internal/audit/auditor/changes_test.go`. `internal/sql/testdata/history.txt` has the warning. The original reproduction passes.
