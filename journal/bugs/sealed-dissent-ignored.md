# A verifier ignored a false statement that ended inside a sealed interval

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run reading of the code.
- **Symptom:** No dispute was opened and no alarm raised.
- **Cause:** The comparison needs roots that may be in the archive. It ran under a mutex that countersigning needs, so it skipped sealed heights.
- **Fix:** A separate goroutine examines every statement that ends inside an interval, and retries while the archive is unreachable.
- **Cost:** Such a dispute opens up to 1 s later.
- **Test:** `TestFalseStatementInsideASealedIntervalRaisesAnAlarm` in `internal/role/verifier/dissent_test.go`. There was no earlier reproduction.
