# A repetition on a node with another memory limit can get a final error

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the transaction fixes.
- **Symptom:** A committed `WITH ... UPDATE` gets error 3170 on a node with a lower limit. A transaction that committed after error 3170 gets 1440 on a node with a higher limit. Nothing is written twice.
- **Cause:** By reading: `parse.IsWriteStatement` does not recognize `WITH`, and the request record omits a statement that is refused before it runs.
- **Fix:** None attempted.
- **Cost:** None.
- **Test:** Two expected failures in `internal/sql/engine/repetition_memory_test.go`.
