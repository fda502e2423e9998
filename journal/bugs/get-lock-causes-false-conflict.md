# `GET_LOCK` after large writes made COMMIT fail on an idle network

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** COMMIT gave error 1213 after 200 writes or a deferred lookup.
- **Cause:** The transaction needs a snapshot with the lock. A refresh that was skipped as too costly was taken for a conflict.
- **Fix:** The commit checks the body against the newer versions with `replay.CanAdvanceSnapshot`, which has no such bound.
- **Cost:** Such a commit reads the versions written since its snapshot; not measured.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/late_lock.txt`. The original reproduction passes.
