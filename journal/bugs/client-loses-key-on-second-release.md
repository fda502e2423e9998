# The Go client committed without the caller's idempotency key on a replica node of f674e1a

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run check of the [importer's fix for that release](import-needs-third-release.md).
- **Symptom:** An interrupted import found no receipts. With `--skip-comparison`, a file of 10,000 rows left 18,192. By reading, every repeated `ExecWithKey` and `RunTransactionWithKey` applied twice there. No release has the bug.
- **Cause:** Each attempt first looks for the key's receipt with an empty `COMMIT`, after which f674e1a removes the session's key.
- **Fix:** The attempt sets the key again after that lookup, before it sends a write.
- **Cost:** One more round trip per attempt with a caller's key.
- **Test:** None, because the client no longer supports that release.
