# A dump omitted the write rules that equaled its database's defaults

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A table that only its owner could write became writable by every party once it was loaded into `trade`.
- **Cause:** `SHOW CREATE TABLE` printed only the rules that differed from the source database's present defaults.
- **Fix:** It prints every restriction, and an inherited `OWNER` as `OWNER`.
- **Cost:** None known.
- **Test:** `TestDumpedTableKeepsInheritedRestrictionsInAnotherDatabase` in `internal/sql/policy_test.go`. The reproduction passes.
