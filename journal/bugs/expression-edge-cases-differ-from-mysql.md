# Four expression forms differed from MySQL

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** [`(SELECT enum_column) + 0`](subquery-loses-enum-number.md) was not the member's number. `YEAR` and `BIT` [stored -0.2 as 0](negative-fraction-stored-as-zero.md). [`/*!2*/` and `SET_VAR`](comments-with-an-effect-are-ignored.md) were ignored.
- **Cause:** The subquery's result was text, the range was checked after rounding, and the lexer skipped both kinds of comment.
- **Fix:** Each entry has its fix. The first attempt, commit 37009e33, was reverted. It made `CAST` of a negative fraction to `YEAR` NULL, refused `SET_VAR` outside a hint's position, and let `CHECK (amount <= 1e18)` admit 10^18 + 1.
- **Cost:** None.
- **Test:** The tests in `internal/sql/expression_test.go`.
