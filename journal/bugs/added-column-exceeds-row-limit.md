# `ADD COLUMN` took rows above `max_row_bytes`

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** A row near the limit stayed readable, but an update of it and its `INSERT` in a dump failed with 1118, so a reload left the table empty.
- **Cause:** Stored rows lack an added column, and nothing counted its fill value.
- **Fix:** From format version 3, replay checks the grown rows in a job if the column types permit a row above the limit. Rows that are already too large are not repaired.
- **Cost:** With the default limit, adding a column to a table with a `JSON`, `MEDIUMTEXT`, `MEDIUMBLOB` or larger column scans the table.
- **Test:** `TestAddedColumnKeepsRowsWithinTheirLimit` in `internal/sql/row_size_test.go`.
