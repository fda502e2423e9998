# A schema statement was reported as committed without its `AUTO_INCREMENT` option

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults (report faults/10).
- **Symptom:** The origin died during the statement's job. The repetition succeeded, and later IDs were far below the option's value.
- **Cause:** The option is a second transaction, which a repetition skipped.
- **Fix:** A repetition applies the option, and a failure of that step is error 1180. The Go client repeats the statement after a lost reply. Still open: `LEDGER_OUTCOME` alone returns the receipt without applying the option. Raising the counter with or before the schema change was rejected, because a failed job would then leave it raised. The next step is to store the value in the job, in a new format version, and apply it in the last step.
- **Cost:** None known.
- **Test:** `TestRepetitionAppliesTheAutoIncrementOption` in `internal/sql/engine/repetition_test.go`. `TestReceiptOfASchemaStatementCoversItsAutoIncrementOption` there is the expected failure. The original reproduction passes.
