# A CHECK on a name with @ made the dump unloadable

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** The constraint was dumped as a string, and the load failed after it had dropped the table.
- **Cause:** The library's formatter never quotes a name for an @.
- **Fix:** Checks and policies are stored and printed with such names quoted.
- **Cost:** A text that is already stored stays invalid. `ledger.suspect_checks` lists it.
- **Test:** `TestScripts/identifiers`, which runs `internal/sql/testdata/identifiers.txt`. The original reproduction passes.
