# A quorum could not add a column with `DEFAULT CURRENT_TIMESTAMP`

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** Every party's statement gave 1644.
- **Cause:** The value for existing rows is part of the proposal, and each voter used its own time.
- **Fix:** The origin adopts a pending proposal that differs only in such values, if its own statement would have yielded them within a minute of that vote's ledger time. So the first voter cannot choose an arbitrary value.
- **Cost:** Voters need one time zone for a `DATETIME` column, and the first one a clock within a minute of the ledger's.
- **Test:** `TestVotersAgreeOnTheTimeForExistingRows` in `internal/sql/votes_test.go`. The reproduction passes.
