# A small negative decimal was stored as 0 in an UNSIGNED column

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Assigning -0.4 succeeded, where MySQL gives error 1264.
- **Cause:** The value was rounded before its sign was checked.
- **Fix:** The sign is checked first, in deferred writes too.
- **Cost:** The deferred form of such an assignment is about twice as long.
- **Test:** `TestScripts/literals`, which runs `internal/sql/testdata/literals.txt`.
