# One flipped bit in the result tree made an honest verifier sign false statements

- **Status:** fixed
- **Severity:** false proof
- **Found by:** an independent model-run test of storage.
- **Symptom:** The verifier signed wrong result roots, the other parties held evidence against it, and after its rebuild it stopped signing.
- **Cause:** Tree nodes have no checksums, and `ResultRootAt` hashed them without a check.
- **Fix:** `ResultRootAt` proves that its result is a prefix of the root that the store keeps in memory and in its checksummed manifest. A mismatch fails the store, which starts a rebuild. Every caller is covered, not only the signer.
- **Cost:** A logarithmic number of hashes per root below the newest height. Not measured separately.
- **Test:** `TestDamagedResultTreeGivesNoWrongRoot` in `internal/storage/state/scrub_test.go`.
