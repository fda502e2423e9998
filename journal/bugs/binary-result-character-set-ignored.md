# `character_set_results = 'binary'` had no effect

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** Drivers returned text where they return bytes with MySQL.
- **Cause:** The setting was treated as utf8mb4.
- **Fix:** Result columns are described with the binary collation.
- **Cost:** None.
- **Test:** `TestBinaryResultCharacterSetDescribesTextAsBinary` in `internal/sql/character_set_test.go`.
