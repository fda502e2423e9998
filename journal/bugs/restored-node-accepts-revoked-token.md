# A restored node accepted a revoked token

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** During the catch-up after a restore, a token that was revoked after the backup opened a feed.
- **Cause:** Tokens were looked up at whatever height the state had.
- **Fix:** Issued tokens get status 503 until the node has caught up. So that an outage or a fork does not lock auditors out, the node saves the height at which it last accepted tokens, and a cut-off node with at least that state accepts them after 3 s. A restore lacks that file, and a rebuild starts below its height.
- **Cost:** Only the operator's token works during a catch-up, and on a node that is cut off at its first start after the upgrade.
- **Test:** `TestRestoredNodeAcceptsNoTokenUntilItHasCaughtUp` in `internal/role/replica/token_test.go`. The original reproduction passes.
