# `SET CHARACTER SET` changed the collation of literals

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** After `SET CHARACTER SET binary`, `JSON_ARRAY('text')` stored base64 and `UPPER('x')` stored 'x'. No release had this regression of [an earlier fix](binary-connection-collation-is-ignored.md).
- **Cause:** The statement ran as `SET NAMES`. MySQL applies the character set only to the client and the results.
- **Fix:** It sets `collation_connection` to `@@collation_database`.
- **Cost:** None.
- **Test:** `internal/sql/testdata/set_character_set.txt`.
