# `ledger.suspect_checks` recognized only three kinds of wrong constraint

- **Status:** fixed
- **Severity:** security
- **Found by:** a review of the project's records.
- **Symptom:** A constraint whose enforced form differed from its text in any other way was not listed, although the guide tells members to rely on
  the table.
- **Cause:** The diagnosis searched the compiled form for the first release's known mistakes.
- **Fix:** It compiles every text and compares the results, and also lists unenforced constraints and texts that do not compile. Constants are limited
  in size, and KILL ends their evaluation. Replay still cannot refuse a mismatch, because it has no SQL compiler, and a node cannot repair one,
  because only the table's owner or a quorum may change the schema.
- **Cost:** Each query of the table compiles all checks; not measured. An equivalent form can be listed. None of 23 common constraints from the first
  release was.
- **Test:** `TestInexactStoredChecksAreDiagnosed` and `TestUnenforcedCheckIsDiagnosed` in `internal/sql/ddl/suspect_check_test.go`.
