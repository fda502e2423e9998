# A verifier skipped intervals after two key rotations and a lost disk

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The intervals of its oldest key stayed unsigned.
- **Cause:** Each rotation overwrote `KEY_FILE.previous`, the only copy of the earlier key.
- **Fix:** A rotation copies all of a verifier's earlier keys into the new key file, so a backup of that file suffices. The check that delayed a second rotation was removed.
- **Cost:** A stolen key file also gives that verifier's retired keys. A key that an earlier release has overwritten cannot be restored by this fix.
- **Test:** `TestKeyFileAloneSignsEveryIntervalAfterTwoRotations` in `test/membership/membership_test.go`. The original reproduction passes.
