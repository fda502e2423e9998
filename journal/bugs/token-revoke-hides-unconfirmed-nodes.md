# `token revoke` did not name the nodes that could still accept the token

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test, as a lead.
- **Symptom:** With a paused verifier, the command printed only "Revoked".
- **Cause:** A node that did not confirm the [announcement](verifier-accepts-revoked-token.md) appeared only in the replica node's log.
- **Fix:** The response lists those nodes as `unconfirmed_nodes`, and the command warns of each. It still exits with 0, because the revocation has committed and cannot be repeated. Such a node still learns of it only when it resumes or reconnects, as documented: refusing tokens while cut off would lock auditors out during an outage or a fork.
- **Cost:** None.
- **Test:** `TestTokenRevocationNamesTheNodesThatDidNotConfirmIt` in `test/replica/token_test.go`.
