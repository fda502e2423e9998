# A pruned replica node did not start while its verifier was down

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of storage.
- **Symptom:** After a catch-up and a kill, the node exited with "corrupt data: this node has pruned the requested history".
- **Cause:** A sync point written during the catch-up held an old checkpoint, which `Open` checked against tree nodes that had since been pruned.
- **Fix:** A checkpoint below the pruned height is taken as stored. It was checked on arrival, and the sync point has a checksum.
- **Cost:** None known.
- **Test:** `TestPrunedLedgerOpensWithoutItsSourceAfterACatchUp` in `internal/storage/ledger/prune_test.go`.
