# A CHECK constraint kept its compiled form after its column's type changed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** independent model-run tests of SQL results and transactions.
- **Symptom:** After MODIFY or CONVERT TO, the constraint admitted rows that violate its text, and refused valid ones.
- **Cause:** The compiled form contains scales and collations, and ALTER TABLE recompiled only policy checks.
- **Fix:** ALTER TABLE compiles each affected constraint again, and its job checks the rows. CREATE TABLE ... LIKE compiles all of them.
- **Cost:** The change fails with error 1235 if the constraint does not compile for the new type. Stale constraints remain until they are declared
  again; `ledger.suspect_checks` lists them.
- **Test:** `TestScripts/check_agreement`, which runs `internal/sql/testdata/check_agreement.txt`. Both original reproductions pass.
