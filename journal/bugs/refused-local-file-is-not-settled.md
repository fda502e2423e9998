# A refused LOAD DATA file was neither recorded nor settled under its idempotency key

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** A transaction continued after `LOAD DATA` got error 1637, and its identical retry got 1440. A file over 16 MiB got 1197 while another attempt could still commit.
- **Cause:** Errors of the upload returned before the code that records and settles a statement.
- **Fix:** `Session.recordFailure` marks the request record as incomplete after any transient error of a text that may write. An oversized file goes through `settleRefusal`, which now repeats a refusal that the commit has recorded.
- **Cost:** An oversized file under a key commits a fence.
- **Test:** `internal/sql/engine/repetition_local_file_test.go`.
