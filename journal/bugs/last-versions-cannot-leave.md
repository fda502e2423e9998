# Few large rows, or many small tables, fill a local limit for good

- **Status:** open
- **Severity:** hang
- **Found by:** an independent model-run test of large rows and of many tables under `storage.max_local_mib`.
- **Symptom:** With a limit of 64 MiB and a healthy archive, all nodes of a party refused every write with error 1290 after 43 rows of 1 MiB, and likewise after 189 tables of 200 rows. That includes `DROP TABLE`. By reading, other parties' writes have the same effect, and then stop the party's replay.
- **Cause:** An object has an aligned range of at least 2,048 versions of one table, so each table's last up to 2,047 versions stay local, whatever their size, and also if they are superseded.
- **Fix:** None. It needs objects of incomplete subtrees, or large values that leave before their versions. Raise the limit and restart the node.
- **Cost:** None.
- **Test:** `TestTableWithFewLargeVersionsIsEvicted` in `internal/storage/state/cold_test.go` is expected to fail.
