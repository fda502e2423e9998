# Drivers computed wrong generated keys after a skipped row

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** Connector/J reported the IDs 2, 3 and 4 for rows with 2, 4 and 5.
- **Cause:** All IDs were bound to their rows before the first write.
- **Fix:** A row that is not inserted passes its generated value to the next, as in MySQL.
- **Cost:** None known.
- **Test:** `TestSkippedRowPassesItsGeneratedIDToTheNext` in `internal/sql/engine/write_race_test.go`.
