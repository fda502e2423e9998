# A recovery that a lagging node proposed dropped countersigned rows without a warning

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** Five rows were abandoned although the proposing verifier could reach two longer ledgers.
- **Cause:** `proposal create recover-fork` consulted only its own node.
- **Fix:** It asks every node for its checkpoint, and refuses if an authentic one is higher, unless `--allow-data-loss` is given.
- **Cost:** The command takes up to 6 s longer. Transactions outside the chosen branch of a real fork are still abandoned, and resubmitted by hand.
- **Test:** `TestRecoveryFromAShorterLedgerAbandonsReceiptsCursorsAndKeys` in `test/membership/recovery_test.go`. The original reproduction passes
  without a refusal, because a node without a log also catches up from other parties.
