# An ascii connection received UTF-8

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** After `SET NAMES ascii` or such a handshake, `å` arrived as two bytes that the client could not decode. MySQL sends `?`.
- **Cause:** Every character set that columns can have counted as UTF-8.
- **Fix:** As on a [latin1 connection](mariadb-without-locale-is-refused.md), error 1235 refuses a value that the character set cannot represent.
- **Cost:** A client that declares ascii but decodes UTF-8 must declare utf8mb4.
- **Test:** `TestASCIIConnectionReceivesNoUTF8` in `internal/sql/character_set_test.go`.
