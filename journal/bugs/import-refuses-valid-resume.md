# Unrelated changes of the table prevented resuming an import

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of imports.
- **Symptom:** Refusals after `DROP x, ADD y`, a rename of the table and back, a renamed and moved column, deleted rows of other origin, and with a column named `ledger_position`.
- **Cause:** Every operation in the history that might have removed a row counted as a removal. The query of the history used ambiguous names.
- **Fix:** The table's present values decide, and the query gives its columns aliases.
- **Cost:** None known.
- **Test:** `TestValidResumeIsAccepted` in `internal/tool/importer/scenario_test.go`.
