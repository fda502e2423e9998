# A stored check with an exponent literal became suspect at the upgrade

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `CHECK (x BETWEEN y AND 1e6)` of f416a5f appeared in `ledger.suspect_checks`, and a bound owner needed a quorum to widen `x`. No release had this bug.
- **Cause:** DOUBLE constants compile differently since they are compared exactly, and both the diagnosis and replay compare encodings.
- **Fix:** The diagnosis compares constants by value, treats `IN` as its equalities, and accepts a stored form that lacks a limit of 15 digits only where that limit is redundant. A first version accepted all limits or none. In an independent model-run test, it refused to widen this release's own checks, and kept an earlier form that admitted violating rows above 2^53. `ALTER TABLE` keeps a bound table's stored form while it matches its text.
- **Cost:** Checks that give other results now remain suspect, such as `year < 1.5e0`, and a product with 8 fraction digits below `1e9`. `x BETWEEN y AND 1e6` on DECIMAL(30,10) is refused, because a query compares it as DOUBLE; it needs a plain number. An earlier check whose DOUBLE arithmetic can exceed 15 digits is suspect, and widening a bound table's column that far needs a quorum.
- **Test:** `TestBoundOwnerWidensTheOperandsOfAFloatSum` in `internal/sql/check_definition_test.go`, `TestStoredCheckWithAnExponentIsNotSuspect` in `test/upgrade/suspect_check_test.go` and `TestStoredBoundIsComparedByValue` in `internal/sql/ddl/suspect_check_test.go`.
