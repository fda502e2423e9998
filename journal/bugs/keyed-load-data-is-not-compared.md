# `ExecWithKey` confirmed `LOAD DATA` of another file under a committed key

- **Status:** fixed
- **Severity:** false confirmation
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** The call returned the first receipt and loaded nothing, where other statements get error 1440.
- **Cause:** `LOAD DATA` ran through `RunTransactionWithKey`, which does not repeat a committed request.
- **Fix:** If an earlier call has committed the key, the client sends the statement again, and the server compares the files.
- **Cost:** A repetition reads and sends its file. Once the file is gone it returns `*UnknownOutcomeError`, and `ResolveKey` has the receipt. Confirming such a call was tried and undone, because it also confirmed a key that another statement had committed.
- **Test:** `TestLoadDataUnderACommittedKeyIsComparedWithTheFirstFile` in `client/commit_test.go`.
