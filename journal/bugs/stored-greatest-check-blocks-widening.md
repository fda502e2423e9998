# A stored CHECK that compares GREATEST of strings was suspect

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** After an upgrade, `GREATEST(buyer, seller) <> ''` was in `ledger.suspect_checks`, and widening a column needed a quorum.
- **Cause:** The binder reverses the operands to return the last of equal strings, which changed the compiled form.
- **Fix:** A comparison in the same collation cannot distinguish equal strings, so it compiles them in the order of the text.
- **Cost:** GREATEST of strings inside another function is still listed, because its result can differ.
- **Test:** `TestStoredComparisonOfGreatestIsNotSuspect` in `internal/sql/ddl/suspect_check_test.go`. The original reproduction passes.
