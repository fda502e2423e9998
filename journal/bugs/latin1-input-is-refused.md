# A latin1 connection cannot send non-ASCII text

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run review of the documented limits.
- **Symptom:** Such a statement gets error 1235, where MySQL converts the text. Release f416a5f read it as UTF-8.
- **Cause:** The [fix of unconverted text](latin1-connection.md) refuses the input instead of converting it.
- **Fix:** Not attempted. Converting the whole statement would corrupt a quoted literal that holds the bytes of a BLOB, so literals need a character set until they are assigned. A conversion would also encode twice, without an error, the text of clients that declare latin1 and send UTF-8, which worked with f416a5f.
  Converting by the target column is not enough either: `MD5`, `LENGTH`, `HEX` and a comparison with a binary string see a literal's latin1 bytes in MySQL, also through `CONCAT` or a variable. So latin1 has to be a character set of expressions.
  Their types use the collations of the frozen row format, which has none. Every operation that such a change missed would turn a clear refusal into a wrong value.
- **Cost:** Such a client must declare utf8mb4, as the changelog says.
- **Test:** `TestLatin1ConnectionSendsLatin1` in `internal/sql/character_set_test.go` is expected to fail.
