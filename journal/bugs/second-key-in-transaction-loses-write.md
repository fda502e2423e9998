# A second idempotency key in one transaction lost a write, or applied one twice

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the core under faults and one of connectors.
- **Symptom:** A consumer set one key per message and committed once. With a redelivered first message, the second was dropped, or the first was stored again.
- **Cause:** A transaction has one key, but `SET` replaced it silently and kept the earlier commit of the first.
- **Fix:** After a write statement under a key, another key is refused with error 1568, and so are later writes and COMMIT.
- **Cost:** Such programs must commit once per key.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. The first reproduction passes. The second stops at error 1568, which it does not handle.
