# A proof showed a renamed table's dropped values to a token for its new name

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of the console.
- **Symptom:** After `DROP COLUMN` and a rename of `payroll` to `incoming`, a bundle for a token of `incoming` printed the dropped values. Change lists also had the overwritten, deleted and truncated rows, and row proofs and exports had the dropped fields in their encoded rows.
- **Cause:** The prover compared the token only with the requested name.
- **Fix:** Each version that enters a proof is checked. One that was superseded, or lost a column, before its table first had a covered name gives status 403 with the former name. A bundle omits the earlier versions or the authors instead, if that suffices. Redaction is impossible, because a version's hash covers the whole row. Once a table has had a covered name, later names restrict nothing, or a rename could make a covered row unprovable.
- **Cost:** Such proofs need a token that also covers the former name. A proof for a token with a table limit reads the table's earlier definitions. The former definitions are still part of a proof. [Deleted keys](proof-reveals-keys-of-former-name.md) needed a further fix.
- **Test:** `TestProofsRevealNoValueLostUnderFormerName` in `test/console/former_name_test.go`.
