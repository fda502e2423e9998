# The repetition of a job that exceeded the storage quota asked for a retry forever

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run check of recorded client histories.
- **Symptom:** After the job of a keyed `ALTER TABLE` failed with error 1637, every retry under the key got 1637, even with a higher quota. f416a5f has this too.
- **Cause:** The key commits when the job starts, and a repetition reported the stored result with its retryable number.
- **Fix:** The repetition gets error 1197, whose message asks for a new key.
- **Cost:** None.
- **Test:** `TestRepetitionOfAJobOverTheStorageQuotaHasAFinalError` in `internal/sql/engine/repetition_refusal_test.go`.
