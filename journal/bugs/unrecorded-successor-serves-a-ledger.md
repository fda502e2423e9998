# The approved successor of a single log node can serve another ledger

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test, when `TestUnrecordedSuccessorOfASingleLogNodeHaltsNoNode` failed on a loaded machine.
- **Symptom:** A quorum approves the replacement of a network's only log node, which the log refuses to record. The holder of the new key signs a ledger with that change, and a dishonest party node serves it. A node whose ledger is a prefix of it copies it if that peer answers before the log does, and then takes nothing from the real log. The product's programs forge no such ledger.
- **Cause:** A checkpoint needs a majority of the log nodes at its own height. With three or more, that includes a current key. With one, the approved key suffices, as it did for [the successor's proof](unrecorded-successor-of-single-log-node.md). The test of that bug started its node with an empty ledger, so it passed only if the log answered first.
- **Fix:** Not attempted. Only the leader refuses this replacement, and earlier releases recorded it. The membership would have to refuse it from format version 4 on, in both verifiers.
- **Cost:** Approve no `replace-log` for a single log node. Recording any other proposal voids the approval.
- **Test:** `TestUnrecordedSuccessorOfASingleLogNodeServesNoLedger` in `internal/network/relay/successor_test.go` is expected to fail.
