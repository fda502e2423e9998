# A column's default could publish another party's import progress

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test.
- **Symptom:** With `DEFAULT (IMPORT_PROGRESS('t', 'rows.csv'))`, each inserting party stored its decrypted progress, which has a hash of the file's rows, in the owner's table.
- **Cause:** Defaults refuse a list of session functions, which lacked the new ones.
- **Fix:** The list has them, and a test fails for any session function that is neither refused nor listed as harmless.
- **Cost:** None known.
- **Test:** `TestDefaultsRefuseEveryPrivateSessionFunction`.
