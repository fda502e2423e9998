# History showed NULL for a past text that its present type holds

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to history. No release has the bug.
- **Symptom:** After a change from VARCHAR to DECIMAL(10,3), `LEDGER_CHANGES` showed NULL and a warning for the past value `'1.50'`.
- **Cause:** The [check for rounding](history-rounds-past-values.md) converted the value back to text, and expected the original spelling.
- **Fix:** A text is checked as a value of the present type.
- **Cost:** None known.
- **Test:** The table `quotes` in `internal/sql/testdata/history.txt`.
