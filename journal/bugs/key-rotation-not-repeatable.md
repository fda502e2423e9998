# An interrupted `key rotate` could not always be repeated

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** After a kill between the replacement of the key file and the restart, the repetition failed with "another change was recorded first".
- **Cause:** It began a second rotation from the membership of a node that the first had disconnected.
- **Fix:** The node reports the key with which it runs. If the key file holds another, the command only restarts the node.
- **Cost:** None known.
- **Test:** `TestRepeatedRotationRestartsANodeThatStillRunsWithItsRetiredKey` in `test/membership/key_rotation_test.go`. The original reproduction
  passes.
