# A node could not return after a recovery abandoned two of its key rotations

- **Status:** fixed
- **Severity:** hang
- **Found by:** the project's own review.
- **Symptom:** Neither the key file nor `KEY_FILE.previous` started the node on the surviving branch.
- **Cause:** A replica node kept only one earlier key, and no command restored one of a verifier's retired keys.
- **Fix:** Every key file keeps its retired keys. `proposal install` of a recovery makes the one that the surviving branch names current,
  unless the key file is from after that recovery.
- **Cost:** A stolen key file of a replica node also has its retired keys. A key that an earlier release deleted stays lost, so that node
  must be revoked and added again.
- **Test:** `TestPartiesReturnAfterARecoveryAbandonedTwoRotationsAndAnAdmission` in `test/membership/recovery_test.go`.
