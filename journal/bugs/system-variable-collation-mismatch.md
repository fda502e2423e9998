# A system variable could not be compared with a literal

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a developer's test of another fix.
- **Symptom:** On a `utf8mb4_general_ci` connection, `@@sql_mode LIKE '%ANSI%'` failed with error 1267.
- **Cause:** The variable had the coercibility of a literal.
- **Fix:** It has that of a system constant, as in MySQL.
- **Cost:** None known.
- **Test:** `TestScripts/identifiers`, which runs `internal/sql/testdata/identifiers.txt`.
