# A schema statement was reported as committed without its `AUTO_INCREMENT` option

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The origin died during the statement's job. The repetition succeeded, and later IDs were far below the option's value.
- **Cause:** The option is a second transaction, which a repetition skipped.
- **Fix:** A repetition applies the option, and a failure of that step is error 1180. The Go client repeats the statement after a lost reply. From format version 3, the schema command carries the value, and replay raises the counter when the schema takes effect, so the receipt covers the option and a failed job leaves the counter alone. Earlier versions are frozen and cannot express that: there, only a repetition completes the option.
- **Cost:** Two new commands in format version 3. The option is part of a vote, and an `ALTER TABLE` fails as a whole if its party may not raise the counter and it needs no quorum.
- **Test:** `TestReceiptOfASchemaStatementCoversItsAutoIncrementOption` and `TestAutoIncrementOptionTakesEffectWithItsSchemaChange` in `internal/sql/engine/repetition_test.go`. `TestAlterationRaisesTheCounterWithinThePartysRights` in `internal/replay/auto_increment_option_test.go`.
