# A part of a change list that omitted a whole table passed the guide's check

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of recent corrections.
- **Symptom:** Parts that were edited to span a dropped table without listing it exited with 0, and their JSON reports had the same `incomplete` as those of genuine parts.
- **Cause:** Every part needed `--require-complete=false`, which accepts all gaps.
- **Fix:** `--part N/COUNT`, now also a flag of `verify`, requires that part and accepts only the absence of the others. The JSON report has `part`.
- **Cost:** A part with another gap, such as omitted copies, still needs `--require-complete=false`.
- **Test:** `TestPartFlagAcceptsNoOtherGap` in `test/audit/audit_test.go`.
