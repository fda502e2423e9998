# A view's definition decided the lock option of its reader

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run review of the changed fault and isolation tests.
- **Symptom:** `SELECT ... FOR UPDATE` on a view defined with `SKIP LOCKED` omitted locked rows, and two parties committed a write skew. The reader's own `SKIP LOCKED` or `NOWAIT` on a view had no effect.
- **Cause:** The binder took the option from the query block that names the table, which is the view's. An earlier refusal covered only readers without `FOR UPDATE`.
- **Fix:** The reader's option applies, and the definition's is ignored, as in MySQL. The refusal is gone.
- **Cost:** A queue that has the option in a view must move it to the query. `SKIP LOCKED` on a view with a join, grouping or `LIMIT` gives error 1235, as it does on a derived table.
- **Test:** `TestScripts/lookup_isolation` in `internal/sql/script_test.go`. The original reproduction passes.
