# A repetition warned that an applied `AUTO_INCREMENT = n` "was not applied"

- **Status:** fixed
- **Severity:** wrong warning
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** After an `ALTER TABLE` with the option and an insert, a repetition under the same idempotency key gave that warning.
- **Cause:** It compared n with the present counter, which later inserts had advanced.
- **Fix:** A repetition's warning says only that the statement has committed, and names the next value.
- **Cost:** None.
- **Test:** `internal/sql/testdata/auto_increment.txt`.
