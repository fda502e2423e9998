# mysql2's `execute` rounded stored BIGINT values

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** `SET v = v + ?` and `SET v = COALESCE(v, ?)` with a small integer rounded values above 2^53.
- **Cause:** mysql2 sends an integer as a DOUBLE unless its placeholder is described as an integer, and every placeholder was described as a string.
- **Fix:** Placeholders are described as BIGINT to mysql2, which applies that only to integers and booleans. Other drivers may enforce the type, so their description is unchanged.
- **Cost:** MySQL derives each placeholder's type, so it computes in floating point in some expressions that are exact here, as with a literal. A driver that always sends a DOUBLE keeps about 15 digits.
- **Test:** `TestPlaceholdersAreIntegersOnlyForMysql2` in `internal/sql/wire/statement_test.go`. The original reproduction passes.
