# Removing a party changed the policies shown for past heights

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of operations.
- **Symptom:** `SHOW CREATE TABLE ... AS OF` showed `INSERT BY NONE` instead of the removed party.
- **Cause:** The names came from the newest membership.
- **Fix:** They come from the membership of that height.
- **Cost:** None known.
- **Test:** `TestPastPolicyNamesARemovedParty` in `internal/sql/engine/past_policy_test.go`.
