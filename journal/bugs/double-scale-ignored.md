# `DOUBLE(M,D)` and `FLOAT(M,D)` neither rounded nor limited values

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A `DOUBLE(8,2)` column stored 19.999.
- **Cause:** The schema format has no precision for these types, and the declaration dropped it.
- **Fix:** The declaration fails with error 1235, which names DECIMAL and the plain type. MySQL deprecates the syntax, so it did not justify a change
  of the format.
- **Cost:** Migrations and dumps with these types must be edited.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes through the
  refusal.
