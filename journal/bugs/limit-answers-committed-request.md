# A node's limit reported a committed request as failed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run reading of the code.
- **Symptom:** A retry under an idempotency key got error 3170 or 1461 although the first attempt had committed, or committed afterwards. Without a request record, a retry that exceeded the memory limit got 1440.
- **Cause:** A statement's memory and the number of prepared statements were checked before the key was looked up or fenced. A trial run took error 3170 for the statement's own.
- **Fix:** These refusals, and that of a client without `LOAD DATA LOCAL`, settle the key like any failed write. If it has committed, the error is 1180 and names the position.
- **Cost:** One fence for such a refusal under an application's key.
- **Test:** The tests of limits in `internal/sql/engine/repetition_refusal_test.go`.
