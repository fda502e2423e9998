# A refused write ended `SET TRANSACTION READ ONLY`, so its retry wrote

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** In autocommit mode the first write got error 1792 and the second committed. `SET SESSION TRANSACTION` also did not replace a pending mode. MySQL 8.4 does neither.
- **Cause:** The refused write counted as the next transaction, and the session's mode was only a default.
- **Fix:** A row write that the mode refuses keeps it. A refused schema statement ends it. Outside a transaction, setting the session's mode clears the pending one.
- **Cost:** None known.
- **Test:** `internal/sql/testdata/next_access_mode.txt`, whose errors equal those of MySQL 8.4.
