# A table's new collation applied only to the later clauses of ALTER TABLE

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** After `ADD token VARCHAR(9), COLLATE utf8mb4_bin`, the column ignored case.
- **Cause:** Clauses ran in their order, and one flag turned every collation clause into CONVERT TO.
- **Fix:** The default collation applies first, and the one CONVERT TO clause last.
- **Cost:** Two CONVERT TO clauses in one statement are refused.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes.
