# A node generates IDs below `AUTO_INCREMENT = n` if its statement ended before the schema change

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions and repetitions.
- **Symptom:** `ALTER TABLE t ADD INDEX (v), AUTO_INCREMENT = 5000000` is killed or disconnected during its job, or is a vote before the last. The change applies, but that node's next IDs come from its earlier block. IDs stay unique, and a rewrite is not affected.
- **Cause:** Replay raises the ledger's counter. Only a session that sees the change complete discards its node's cached block.
- **Fix:** None yet, and none was attempted. The allocator cannot distinguish the option from another node's reservation, so a fix needs the value stored in the ledger and read by the allocator. As a workaround, run `ALTER TABLE t AUTO_INCREMENT = n` on that node afterwards.
- **Cost:** None.
- **Test:** `TestEarlierVotersNodeAppliesTheAutoIncrementOption` in `test/schema/auto_increment_test.go` is expected to fail.
