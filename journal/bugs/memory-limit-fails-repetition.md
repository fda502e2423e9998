# A repetition on a node with another memory limit can get a final error

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the transaction fixes.
- **Symptom:** A committed `WITH ... UPDATE` gets error 3170 on a node with a lower limit. A transaction that committed after error 3170 gets 1440 on a node with a higher limit. Nothing is written twice.
- **Cause:** `parse.IsWriteStatement` did not recognize `WITH`, and the request record omitted a statement that was refused before it ran. With `autocommit = 0`, such a statement or a syntax error also started no transaction and cleared the key, so the following writes applied on every retry.
- **Fix:** The keyword after a `WITH` clause classifies the statement. The record has a refused statement with a fingerprint of its tokens, so a repetition gets the same error. A refused prepare has no parameters to compare, and a transient error such as 1637 must not be repeated, so these only mark the record, and a mismatch then gets error 1180. So does, for a commit without a record, the mismatch of a statement in a transaction that needs over 64 KiB of memory. Under a key, a rejected first write starts the transaction.
- **Cost:** The encoding of the record is unchanged. In those two cases, another request under the key also gets error 1180 instead of 1440.
- **Test:** `internal/sql/engine/repetition_memory_test.go`.
