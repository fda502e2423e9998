# An expired `--supersede` authorization can discard a countersigned branch

- **Status:** open
- **Severity:** lost data
- **Found by:** an independent model-run test of the latest fixes, on a build with a clock offset.
- **Symptom:** A party on a superseded recovery posted an approved but expired authorization to its own verifier, and the others rolled back.
- **Cause:** `checkAuthority` skips the expiry for any recovery with a quorum statement, even one older than the authorization.
- **Fix:** Not attempted, for lack of time. Check the expiry of an authorization that is later than the statement.
- **Cost:** None.
- **Test:** None yet.
