# An expired authorization could discard countersigned batches

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the latest fixes, on a build with a clock offset.
- **Symptom:** A party on a superseded recovery posted an approved but expired `--supersede` authorization to its own verifier, and the others
  rolled back. Any expired recovery, posted with or without its authorization, could also discard up to an hour of batches.
- **Cause:** `checkAuthority` skipped the expiry for any recovery with a quorum statement, even one older than the authorization, and allowed
  an hour of batches for nodes that pass on no authorization.
- **Fix:** The statement carries its last batch's header. An expired authorization supersedes a branch only if that batch is later than both its
  issue time and the statement of the node's own recovery. A node stores no expired authorization without such a statement. The hour is gone.
- **Cost:** A recovery that an earlier release created needs `proposal renew` to discard batches. A party that returns after the expiry follows
  only once a later batch is countersigned. [Retired keys and postdated batches](forged-statement-revives-recovery.md) needed another fix.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyAPartysOperatorMovesItToARecovery` in `test/membership/recovery_test.go`.
