# A latin1 connection cannot read non-ASCII rows, and reports utf8mb4

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** `mariadb` without LANG declares latin1 and gets error 1235 for non-ASCII text. `@@character_set_results` is utf8mb4 there, and assigning it to itself makes the connection receive UTF-8, as it does in the releases.
- **Cause:** `resetCharacterSets` refuses instead of converting, with flags that the session's variables do not reflect.
- **Fix:** Values, column names and error messages are converted to latin1. The handshake initializes `character_set_client` and `character_set_results`, which alone select the encodings, so a client can save and restore them. For another character set they have the value `unsupported`.
- **Cost:** Error 1235 still refuses non-ASCII input, because a quoted literal may hold the bytes of a BLOB, which a conversion would corrupt. It also refuses a value that latin1 cannot represent, where MySQL sends `?`.
- **Test:** `TestLatin1ConnectionReceivesLatin1` in `internal/sql/character_set_test.go`.
