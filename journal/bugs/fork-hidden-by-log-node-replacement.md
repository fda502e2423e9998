# A fork was not flagged if its shorter branch had replaced a log node

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** Gossip worked, yet two parties served different rows without any alarm.
- **Cause:** The node with the longer ledger could not verify a checkpoint of the new log node and discarded the error. The other node dropped the longer checkpoint because a replaced key had signed it.
- **Fix:** Both cases start a [comparison](../gossip.md#nodes-with-different-memberships), in which checkpoints carry their key changes. The branch without the replacement stops its writes, because its own quorum approved the new key and one of its log nodes signed beside it. A posted receipt is also compared with its own key changes.
- **Cost:** The branch with the replacement raises `retired_key_fork` and keeps accepting writes. Stopping there would let one current log node and a retired key halt the network.
- **Test:** `TestCheckpointOfUnknownLogKeysStartsAComparison` and `TestUnrecordedLogKeyAloneStopsNoWrites` in `internal/network/integrity/comparison_test.go`. The original reproduction cuts only the links between verifiers, so the replica nodes prove the fork during its set-up and the set-up fails. A copy that also cuts the replica nodes' links passes.
