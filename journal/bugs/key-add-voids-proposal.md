# One party's `key add` voided an approved admission

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** The submission failed with "id=8 is or was in use".
- **Cause:** The proposal and the added node both took the lowest unused ID.
- **Fix:** Proposals skip the 1,000 lowest unused IDs, which ends accidental collisions. From format version 3, a quorum can set an administration key that a node has taken
  meanwhile, so no party can void `set-admin-key`, not even with the compromised key. A party can still void an admission or `replace-log` on
  purpose, by adding a node with one of its IDs, names or keys; it cannot void its own removal. The uniqueness of nodes is a rule of replay.
  A reserved range would protect only the IDs. If the quorum's change displaced a colliding node, a proposer could
  remove others' nodes: it would copy their rotated keys and omit those rotations from the history that approvers see. What remains is a format
  version with IDs and names per party and a signature by each added key, which ends `key add --public-key` and free node names. Tolerating
  duplicates fails too, because a node and its peers identify it by its key alone. Admitting the party without its colliding nodes would
  raise the quorum without adding a verifier, and cannot work for a log node. Signatures by the proposal's keys would make displacement safe, but need a new encoding, and further rules for IDs and names. These alternatives were analyzed, not built. The colliding change is in the ledger under the party's signature, and no party can void its
  removal or a `set-limits` that lowers `max_party_node_changes`. After either, a proposal with new keys and names succeeds.
- **Later:** Format version 4 has IDs and names per party, and a possession proof for each added key. Tag 4 stays for a change without a new key, so that each change has one encoding.
  The proof names the party, because otherwise another party could copy it from a rotation in flight.
- **Cost:** Node IDs have gaps. `key add` needs `--possession-proof` from version 4.
- **Test:** `TestPartyCannotVoidAnAdminKeyReplacementByGivingTheKeyToANode` in `proof/governance_test.go`.
  `TestAddedNodeDoesNotTakeTheIDOfAPendingProposal`, and `TestPartyCannotVoidAnAdmissionByTakingANodeName`, in
  `internal/tool/governance/actions_test.go`. `TestPartyCannotTakeTheIdentityOfAProposedNode` in `proof/node_identity_test.go`. The original reproduction passes.
