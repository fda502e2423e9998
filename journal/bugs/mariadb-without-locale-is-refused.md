# A latin1 connection cannot read non-ASCII rows, and reports utf8mb4

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to expressions (report checksql/06). No release has the bug.
- **Symptom:** `mariadb` without LANG declares latin1 and gets error 1235 for non-ASCII text. `@@character_set_results` is utf8mb4 there, and assigning it to itself makes the connection receive UTF-8, as it does in the releases.
- **Cause:** `resetCharacterSets` refuses instead of converting, with flags that the session's variables do not reflect.
- **Fix:** Not attempted, for lack of time. Next: convert latin1 in the wire package, and initialize the variables from the handshake. Until then, pass `--default-character-set=utf8mb4`.
- **Cost:** none known
- **Test:** `TestLatin1ConnectionReceivesLatin1` in `internal/sql/character_set_test.go` is an expected failure.
