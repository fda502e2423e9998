# A binary connection collation is accepted and ignored

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** After `SET NAMES binary`, `collation_connection = binary` or `character_set_connection = binary`, `'a' = 'A'` is 1. MySQL gives 0. Release f416a5f has this too.
- **Cause:** `CollationBinary` is 0, which the binder took for an unset collation. The handshake ignored that collation too.
- **Fix:** The binder's collation is a pointer, and literals and parameters are binary strings on such a connection and in its views. Defaults, `UUID()` and `CURRENT_PARTY()` remain text, and decimal strings remain exact. A binary JSON path or key gives 3144 there, as in MySQL: with only the binder changed, `JSON_SET(d, '$.a', 'x')` stored base64. A second check found four omissions, which are fixed: the mode of `JSON_SEARCH` and `JSON_CONTAINS_PATH` may be binary, `QUOTE` of a number is text, `SUBSTRING_INDEX` with a negative count searches bytes backward, and a binary literal takes precedence over a view's literal.
- **Cost:** JSON functions on such a connection need `_utf8mb4` before their literals. `N'...'` remains an ordinary literal, where MySQL makes it text.
- **Test:** `TestBinaryConnectionComparesLiteralsAsBytes` in `internal/sql/character_set_test.go`, and `internal/sql/testdata/binary_connection.txt`.
