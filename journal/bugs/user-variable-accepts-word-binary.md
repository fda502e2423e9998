# `SET @a := binary` assigned the text 'binary'

- **Status:** fixed
- **Severity:** invalid statement accepted
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** The statement succeeded, where MySQL gives 1064. No release had this.
- **Cause:** The rewrite that quotes `binary` as a character set applied after every `:=`, and to a user variable with the name of a character set variable.
- **Fix:** It applies only to the four system variables.
- **Cost:** None.
- **Test:** `TestBinaryIsNoValueOfAUserVariable` in `internal/sql/character_set_test.go`.
