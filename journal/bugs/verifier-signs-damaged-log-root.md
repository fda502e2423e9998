# One flipped bit in the log tree made a lagging verifier sign false log roots

- **Status:** fixed
- **Severity:** false proof
- **Found by:** an independent model-run test of open leads.
- **Symptom:** The scrub repaired the tree, but the false signatures stayed.
- **Cause:** `RootAt` hashed stored tree nodes without a check.
- **Fix:** `RootAt` proves that its result is a prefix of the signed checkpoint, or of the frontier in memory above it. A mismatch is reported as damage, and signing waits for the repair.
- **Cost:** A logarithmic number of hashes per root below the checkpoint. Not measured separately.
- **Test:** `TestDamagedTreeNodeGivesNoWrongRoot` in `internal/storage/ledger/fault_test.go`.
