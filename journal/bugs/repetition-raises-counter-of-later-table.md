# A repetition applied `AUTO_INCREMENT = n` to a later table of the same name

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions and repetitions.
- **Symptom:** After `DROP TABLE` and `CREATE TABLE`, or `TRUNCATE`, the repetition of an earlier schema statement raised the new table's counter. No release had this.
- **Cause:** The repetition found the table by name in the current catalog.
- **Fix:** It applies the option only if the name has the same table ID as when the schema change took effect, and warns otherwise.
- **Cost:** One read of an earlier catalog if the schema has changed since. Before format version 3, a repetition does not complete the option after a later rename or rewrite.
- **Test:** `TestRepetitionKeepsTheCounterOfALaterTable` in `internal/sql/engine/repetition_counter_test.go`.
