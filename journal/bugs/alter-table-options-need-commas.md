# `ALTER TABLE` refused options without commas

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run check of the fixes.
- **Symptom:** `ALTER TABLE t ENGINE=InnoDB AUTO_INCREMENT=50` and `ALTER TABLE t DEFAULT CHARSET=utf8mb4` gave 1064. MySQL accepts both.
- **Cause:** The grammar accepts spaces between options, and `CHARSET`, only in `CREATE TABLE`.
- **Fix:** `separateTableOptions` inserts the commas and spells out the option `CHARSET`, before the clauses are counted for `CONVERT TO`.
- **Cost:** None. `CONVERT TO` still needs the words `CHARACTER SET`.
- **Test:** `internal/sql/testdata/table_options.txt`.
