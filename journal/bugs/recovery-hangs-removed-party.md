# A recovery kept the nodes of a removed party from starting

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the fixes to fork recovery.
- **Symptom:** Once the remaining parties had recovered the log, the removed party could not read its rows, even after a restart. No release has this form.
  A party admitted on the abandoned branch waited in the same way.
- **Cause:** At start-up a node asks its peers where its ledger leaves the surviving branch. Every member refuses the key of a party that is not a member.
- **Fix:** Such a node stores the recovery and leaves the old log, but keeps its ledger and its own party's nodes as peers. It raises
  `conflicting_recovery` if it can tell that it holds abandoned batches. Ignoring the recovery would have let it write to the old log.
  A recovery that supersedes the removal still applies.
- **Cost:** A party admitted on the abandoned branch still reads that branch's rows, as stale ones.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestPartiesReturnAfterARecoveryAbandonedTwoRotationsAndAnAdmission` in `test/membership/recovery_test.go`.
