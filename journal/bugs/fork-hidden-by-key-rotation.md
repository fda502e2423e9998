# A fork was not flagged if one branch had changed a party's node keys

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** Two parties returned different rows for one key, without an alarm or a stale label, 30 s after they were reconnected. The same held for a verifier added, or a party admitted or removed, on one branch.
- **Cause:** The transport accepted only the keys of the node's own ledger, so the gossip handshake failed and no checkpoints were compared.
- **Fix:** A handshake that fails over a key starts a [comparison](../gossip.md#nodes-with-different-memberships), which is open to the keys of every branch and gives each side the means to prove the fork.
- **Cost:** A new peer service; a pair of nodes has it once both are upgraded. A retired key can learn the newest checkpoint, the key changes that it needs and the recoveries, but no batch or evidence. Clients at eight IP addresses can occupy all sessions for keys outside the membership.
- **Test:** `TestForkIsFlaggedAfterKeyRotationsOnBothBranches` in `test/tamper/key_change_test.go`, and `TestComparisonProvesAForkDespiteDifferentNodeKeys` in `internal/network/integrity/comparison_test.go`. The original reproduction cuts only the links between verifiers, so the replica nodes prove the fork during its set-up and the set-up fails. A copy that also cuts the replica nodes' links passes.
