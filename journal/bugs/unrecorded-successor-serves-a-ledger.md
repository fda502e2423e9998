# The approved successor of a single log node can serve another ledger

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test, when `TestUnrecordedSuccessorOfASingleLogNodeHaltsNoNode` failed on a loaded machine.
- **Symptom:** A quorum approves the replacement of a network's only log node, which the log refuses to record. The holder of the new key signs a ledger with that change, and a dishonest party node serves it. A node whose ledger is a prefix of it copies it if that peer answers before the log does, and then takes nothing from the real log. The product's programs forge no such ledger.
- **Cause:** A checkpoint needs a majority of the log nodes at its own height. With three or more, that includes a current key. With one, the approved key suffices, as it did for [the successor's proof](unrecorded-successor-of-single-log-node.md). The test of that bug started its node with an empty ledger, so it passed only if the log answered first.
- **Fix:** From format version 4, the membership refuses to replace a single log node, in both verifiers. So no such proposal can be created, and no ledger or proof can carry one. Before, only the leader refused it.
- **Cost:** Earlier versions keep the action, because earlier releases recorded it. An approval that was given under one of them stays usable against a node whose ledger ends before the next change of the quorum, such as the activation.
- **Test:** `TestUnrecordedSuccessorOfASingleLogNodeServesNoLedger` in `internal/network/relay/successor_test.go`.
