# A statement of retired verifier keys displaced a recovery's confirmation

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test, as a lead.
- **Symptom:** A node stored such a statement with its recovery and never replaced it. A node that returned after the authorization's expiry then refused that notice. Reproduced in a package test.
- **Cause:** Only `checkAuthority` checked for retired keys. The three paths that store a statement did not.
- **Fix:** `acceptRecovery` drops such a statement before any use.
- **Cost:** A node also drops a genuine statement whose signers have since rotated their keys, until a verifier attaches a newer one.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyAPartysOperatorMovesItToARecovery` in `test/membership/recovery_test.go`.
