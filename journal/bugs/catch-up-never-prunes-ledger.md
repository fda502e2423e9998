# A replica node that is further behind than its free space never catches up

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of a restart after 250 MB of writes, with `storage.max_local_mib` at 128.
- **Symptom:** The node stayed stale with "the disk is almost full", although its verifier and its archive were healthy. It logged "pruning is suspended: height=N is not in the ledger".
- **Cause:** Pruning checked the ledger's new base against a checkpoint above it. A catch-up gets only the newest checkpoints, and the node stopped fetching before it reached one.
- **Fix:** Without such a checkpoint, the base is checked against the root of the node's last batch, which was verified against a later checkpoint on arrival.
- **Cost:** After a restart during such a catch-up, that root comes from the node's own disk. Not measured.
- **Test:** `TestLedgerIsPrunedDuringACatchUpWithoutCheckpoints` in `internal/storage/ledger/prune_test.go`.
