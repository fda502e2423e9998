# A latin1 connection exchanged unconverted text

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of documented limits.
- **Symptom:** The client decoded UTF-8 results as latin1.
- **Cause:** The server ignored the character set of the handshake.
- **Fix:** On such a connection, non-ASCII text in a statement or a parameter fails with error 1235 until SET NAMES. Refusing the
  handshake would lock out clients that connect with latin1 and select utf8mb4 afterwards. [Results are converted](mariadb-without-locale-is-refused.md).
- **Cost:** A client that declares latin1 but uses UTF-8 must declare utf8mb4.
- **Test:** `TestLatin1ConnectionRefusesTextThatItCannotCarry` in `internal/sql/character_set_test.go`. The original reproduction passes through the refusal.
