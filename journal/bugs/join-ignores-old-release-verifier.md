# A joining replica node omitted history that its verifier's release could not supply

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** During an upgrade from f674e1a, a replica node with a replaced disk gave error 1290 for receipts, outcomes and histories that were seconds old, and could not be backed up.
- **Cause:** The node took a join point from any party's verifier, without asking whether its own serves pruned history.
- **Fix:** If the party's verifier is running and refuses that service, the node copies the whole ledger and state.
- **Cost:** Such a node needs the disk space and time of a full copy. A verifier that is down cannot be asked, so the node then joins from the live rows, and reads older history once that verifier is upgraded.
- **Test:** None remains. Nodes no longer interoperate with that release, so the check and its test were removed.
