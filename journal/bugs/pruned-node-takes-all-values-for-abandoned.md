# After a recovery, a pruned node took every confidential value for abandoned

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of erasure after a recovery.
- **Symptom:** `ERASE HISTORY` for a key without a past value gave error 1644 and named parties that must repeat it, but only on replica nodes that had pruned the last common height. Such a node also read all confidential versions of the ledger before its rollback, and kept an entry for each in memory.
- **Cause:** It rolls back to height 0, and indexed the payloads above that height as abandoned.
- **Fix:** It deletes its payloads anyway, so it now removes the index instead of extending it.
- **Cost:** That node also drops the values of branches that it had abandoned earlier. Its party's verifier keeps them.
- **Test:** `TestPrunedNodeTakesNoCurrentValueForAbandoned` in `test/simulation/erasure_test.go`.
