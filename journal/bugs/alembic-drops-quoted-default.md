# Alembic dropped a default that contains an apostrophe

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** SQLAlchemy did not recognize the default in SHOW CREATE TABLE, so a generated migration removed it.
- **Cause:** The default was printed from its syntax tree, with backslash escapes and introducers.
- **Fix:** The literal default of a string column is printed from its value, in MySQL's form.
- **Cost:** None known.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes.
