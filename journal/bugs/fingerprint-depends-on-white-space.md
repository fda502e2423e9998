# A retry with other white space in `VALUES` got error 1440

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a lead of an independent model-run test of transactions.
- **Symptom:** `(- 1)` after `(-1)`, or `(5 ,1), (6,1 )` after `(5,1),(6,1)`, counted as another request. No release has the bug.
- **Cause:** The fingerprint covers the statement's template, which folded a sign and equal rows only without white space.
- **Fix:** The template scanner skips white space and comments after a cell's sign and after its literal.
- **Cost:** None known.
- **Test:** `TestWhiteSpaceInRowsIsNotPartOfTheRequest` in `internal/sql/engine/request_test.go`.
