# Dropping and adding a column in one statement removed its keys

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** After `DROP COLUMN c, ADD COLUMN c INT`, duplicates of a unique or primary key on `c` committed. MySQL keeps the keys.
- **Cause:** The clauses applied in turn, whereas MySQL resolves key columns by name in the final column list.
- **Fix:** `DROP COLUMN` leaves the keys if a later clause adds that name, and `transferKeys` moves them to the new column.
- **Cost:** Such a statement fails if the new values are duplicates or if it declares a second primary key, as in MySQL. A new BLOB or TEXT column is indexed by a prefix of the dropped string's length, or else of 255, where MySQL takes the dropped type's storage size. In a primary key, which has no prefixes, it gives 1170.
- **Test:** `internal/sql/testdata/replaced_columns.txt`, whose results equal MySQL 8.4's.
