# A policy could not make a JSON column immutable

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** `UPDATE CHECK (NEW.terms <=> OLD.terms)` gave error 1235, also in a dump.
- **Cause:** Every comparison of JSON was refused, because replay compares the text.
- **Fix:** A policy compares text byte for byte, so it accepts `=`, `<>` and `<=>` of two JSON columns.
- **Cost:** In a policy, equal documents with different stored text are unequal.
- **Test:** `TestPolicyKeepsAJSONColumnImmutable` in `internal/sql/check_definition_test.go`. The original reproduction passes.
