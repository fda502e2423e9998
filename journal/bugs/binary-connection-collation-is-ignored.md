# A binary connection collation is accepted and ignored

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** After `SET NAMES binary`, `collation_connection = binary` or `character_set_connection = binary`, `'a' = 'A'` is 1. MySQL gives 0. Release f416a5f has this too.
- **Cause:** Literals keep a case-insensitive collation. The code path was not traced.
- **Fix:** Not attempted. Literals should be binary strings there, or the setting should be refused.
- **Cost:** None.
- **Test:** `TestBinaryConnectionComparesLiteralsAsBytes` in `internal/sql/character_set_test.go` is expected to fail.
