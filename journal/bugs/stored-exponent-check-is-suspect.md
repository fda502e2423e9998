# A stored check with an exponent literal becomes suspect at the upgrade

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `CHECK (x BETWEEN y AND 1e6)` of f416a5f appears in `ledger.suspect_checks`, so a bound owner needs a quorum to widen `x`. Of 314 generated checks, 92 were affected, and 11 can no longer be created.
- **Cause:** DOUBLE constants compile differently since they are compared exactly, and the diagnosis compares encodings.
- **Fix:** Not attempted. The exact comparison stays, because the earlier one admitted violating rows. The diagnosis should compare the constants' values instead of their encodings.
- **Cost:** Such a check must be declared again with a plain number.
- **Test:** `TestStoredCheckWithAnExponentIsNotSuspect` in `test/upgrade/suspect_check_test.go` is expected to fail.
