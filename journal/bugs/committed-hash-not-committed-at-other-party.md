# `LEDGER_OUTCOME` of a committed hash was `not_committed` at another party

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The same node's `ledger.transactions` listed the hash as committed.
- **Cause:** The hash index held only the node's own party, and a miss was final.
- **Fix:** The index holds all parties. A node rebuilds an index that an earlier release has written.
- **Cost:** Each party node stores 20 bytes for every transaction; the CPU time was not measured. During the rebuild, a hash that is not indexed yet is `pending`.
- **Test:** `TestOutcomeIsFoundByKeyWithinItsPartyAndByHashEverywhere` in `internal/role/replica/replica_test.go`. The original reproduction passes.
