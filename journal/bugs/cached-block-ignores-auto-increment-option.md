# A node generates IDs below `AUTO_INCREMENT = n` if its statement ended before the schema change

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions and repetitions.
- **Symptom:** `ALTER TABLE t ADD INDEX (v), AUTO_INCREMENT = 5000000` is killed or disconnected during its job, or is a vote before the last. The change applies, but that node's next IDs come from its earlier block. IDs stay unique, and a rewrite is not affected.
- **Cause:** Replay raises the ledger's counter. Only a session that sees the change complete discards its node's cached block.
- **Fix:** In format version 3, replay stores the value as the table's minimum. Every node's allocator reads it when the schema version changes, and the session discards no block. An owner whom the policy binds gets error 1264 if that could discard values from a party's share.
- **Cost:** One system row for each table that was altered with the option, and a catalog lookup for each allocation. A vote of an earlier format version lacks the option, so its party must repeat it after the activation.
- **Test:** `TestEarlierVotersNodeAppliesTheAutoIncrementOption` in `test/schema/auto_increment_test.go`, and `TestBoundOwnerCannotDiscardBlocksFromOtherPartiesShares` in `internal/replay/auto_increment_option_test.go`.
