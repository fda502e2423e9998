# The approved successor of a single log node can keep restarting nodes stale

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, as a lead.
- **Symptom:** A quorum approves the replacement of a network's only log node, and nobody records it. The holder of the new key signs a log with that change, and one party's verifier serves it. A node that restarts then accepts it as a successor, and so refuses the current log. The accepted proof was reproduced in a package test; the product's programs do not forge one.
- **Cause:** A [successor's proof](late-node-takes-retired-keys-branch.md) needs a majority of the new log nodes. With three or more, that includes a current key. With one, the approved key suffices.
- **Fix:** At first none. Only the old key's checkpoint of the change would distinguish a recorded replacement, and a ledger serves only its newest checkpoint; sealing erases the others. Accepting no proof for a single log node was rejected, because late nodes would again lose writes on the retired key's branch. Recording any other proposal voids the approval.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: a successor's proof no longer restricts a party node, and only a recovery replaces a single log node.
- **Test:** `TestUnrecordedSuccessorOfASingleLogNodeHaltsNoNode` in `internal/network/relay/successor_test.go`.
