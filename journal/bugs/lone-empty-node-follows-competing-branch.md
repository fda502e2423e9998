# An empty node that reaches no node of its party can follow a competing recovery

- **Status:** open
- **Severity:** wrong answer
- **Found by:** the developer of [empty-node-contradicts-its-party](empty-node-contradicts-its-party.md).
- **Symptom:** While two recoveries compete, such a node without a current membership file follows the other parties. When its party's nodes return it raises `conflicting_recovery`, but stays ready without their commits until the split ends.
- **Cause:** Nothing that the node can reach at its start names its party's branch.
- **Fix:** None. Asking the party's nodes at the start fixed only the case in which one answers. Two more options were rejected without an implementation. Waiting for an answer would keep a party that has lost all its disks from starting. Becoming stale while a sibling follows another recovery would let one misled node stop its whole party. Start the node again with an empty `data_dir` while another node of its party runs.
- **Cost:** None.
- **Test:** `TestEmptyNodeThatStartsAloneDuringASplitAgreesWithItsParty` in `test/membership/supersession_test.go` is expected to fail.
