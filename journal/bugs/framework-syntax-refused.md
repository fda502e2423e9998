# Statements that Django and Rails generate were syntax errors

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `x = EXISTS (...)` and `INDEX i USING btree (c)` gave 1064. The compatibility page omitted ten other refused forms.
- **Cause:** The grammar lacks them.
- **Fix:** After a syntax error, the parser encloses `EXISTS` in parentheses and removes the index type. `docs/reference/sql-compatibility.md` lists the other forms, which remain unsupported.
- **Cost:** A select item with such an `EXISTS` and no alias has the parentheses in its name.
- **Test:** `internal/sql/testdata/framework_syntax.txt`, whose results equal MySQL 8.4's.
