# Dump and reload removed a view's text between two comments

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** The load succeeded, and the view lacked one of its conditions.
- **Cause:** The printed view kept its comments, which do not nest inside the dump's executable comment.
- **Fix:** Views are [printed without comments](dump-runs-other-partys-view-text.md).
- **Cost:** A view's comments are not kept.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` in `internal/sql/view_definition_test.go`. The original reproduction passes.
