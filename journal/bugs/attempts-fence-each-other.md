# Overlapping attempts under one key aborted each other repeatedly

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a lead of an independent model-run test of transactions.
- **Symptom:** Two clients ran one transaction that catches a duplicate key error, and retried on error 1213. They needed up to 9 attempts each. No release has the bug.
- **Cause:** A failed statement fences all other attempts, so each immediate retry aborted the attempt that had just won.
- **Fix:** The loser's error is delayed by one to three times its own duration.
- **Cost:** Up to 15 s for an attempt that has fenced its key and is then fenced. Transactions that run for much longer than that can still alternate.
- **Test:** `TestFencedAttemptWaitsForTheOneThatFencedIt` in `internal/sql/engine/request_test.go`.
