# An erasure deleted the abandoned value of another table

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of erasure after a recovery.
- **Symptom:** `ERASE HISTORY` for one table deleted the value that an abandoned branch had under the same key in another table. That table had had the name before, or was created at the same position of the other branch.
  A value could also stay out of reach: if its table was renamed on the abandoned branch, or if it awaited a party that only that branch had admitted.
- **Cause:** A request matched if either the rule's ID or the table's name was equal. Above the common height IDs repeat across branches, and below it names can move.
- **Fix:** A rule that both branches have matches by its ID alone, and any other by its table's last name alone. The index omits the parties that were admitted above the common height.
- **Cost:** None known.
- **Test:** `TestRequestSparesAbandonedPayloadOfTheTableThatHadItsName`, `TestRuleOfAnAbandonedBranchIsFoundByItsLastNameAndNotByItsID` and `TestAbandonedPayloadAwaitsNoPartyThatOnlyItsBranchAdmitted` in `internal/storage/erasure/abandoned_test.go`.
