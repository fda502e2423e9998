# A node could not be restored from its membership file and its rotated key

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** `restore` called the key retired.
- **Cause:** The older membership file took precedence over the copy in the key file.
- **Fix:** The node uses the newer of the two.
- **Cost:** None known.
- **Test:** `TestNodeStartsWithAMembershipFileFromBeforeItsRotation` in `test/membership/key_rotation_test.go`. The original reproduction passes.
