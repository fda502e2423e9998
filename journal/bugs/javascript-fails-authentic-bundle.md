# The JavaScript verifier reported an authentic bundle as a failed check

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The exit code was 1 instead of 2.
- **Cause:** It parsed the HTML file as JSON.
- **Fix:** It reports HTML as unsupported.
- **Cost:** None known.
- **Test:** `TestUsageErrorsAreNotFailedChecks` in `test/vectors/javascript_test.go`. The original reproduction passes.
