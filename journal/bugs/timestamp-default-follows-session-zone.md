# A literal TIMESTAMP default was another instant in each time zone

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Sessions in three zones stored three instants for one default.
- **Cause:** The schema stores a default as text, which each INSERT evaluated in its own zone.
- **Fix:** The text is stored with an offset, which earlier releases also read. SHOW and `information_schema` print it in the session's zone.
- **Cost:** A default that an earlier release stored does not record its zone, so it follows the session until it is set again.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes.
