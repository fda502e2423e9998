# A view hid the dropped table of its name from `AS OF`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A past read returned other rows once a view had replaced the table.
- **Cause:** The current views were searched before the past catalog.
- **Fix:** A table of the selected height takes precedence.
- **Cost:** Plans with `AS OF` on a view are not cached; not measured.
- **Test:** `TestAsOfReadsTheTableThatAViewReplaced` in `internal/sql/view_definition_test.go`. The original reproduction passes.
