# Four expression forms differ from MySQL

- **Status:** open
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** `(SELECT enum_column) + 0` is not the member's number. `YEAR` and `BIT` store -0.2 as 0. `/*!2*/` is read as a version. A `SET_VAR` hint is ignored.
- **Cause:** The subquery's result is text, the range is checked after rounding, and the lexer skips both kinds of comment.
- **Fix:** Commit 37009e33 fixed all four, and [the refused checks](valid-checks-are-refused.md), but was reverted. It made `CAST` of a negative fraction to `YEAR` NULL, refused `SET_VAR` outside a hint's position, and let `CHECK (amount <= 1e18)` admit 10^18 + 1. Next: apply it again with those three corrected.
- **Cost:** None.
- **Test:** None yet. That commit has tests.
