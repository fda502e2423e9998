# A failed text that did not start with a write left its idempotency key to the next write

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** After a refused `BEGIN; INSERT ...`, an `EXECUTE` of an unknown name or a second `SET idempotency_key` with a syntax error, an unrelated write committed the key, even after `ROLLBACK`.
- **Cause:** A failure affected the key only if its text was recognized as a write, and several functions decided that separately.
- **Fix:** `Session.recordFailure` handles every failure, and keeps the key unchanged only if the text provably neither writes nor assigns a key. A failed write or assignment ends the key. Anything else suspends it, like a [failed prepare](failed-prepare-clears-key.md), also a failed fallback to the text protocol.
- **Cost:** A misspelled `SELECT` suspends the key too. Without a request record, a repetition after such a failure gets error 1180.
- **Test:** `internal/sql/engine/refusal_test.go`.
