# A binary default made a table's description invalid UTF-8

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** Django failed with a decoding error in every later migration of the table.
- **Cause:** The literal's bytes were copied into a text result.
- **Fix:** Such a literal is stored and printed in hexadecimal, in defaults and CHECK constraints.
- **Cost:** None known.
- **Test:** `TestSchemaWithBinaryLiteralsIsDescribedInUTF8` in `internal/sql/character_set_test.go`. The original reproduction passes.
