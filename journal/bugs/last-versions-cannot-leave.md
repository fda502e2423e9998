# Few large rows, or many small tables, fill a local limit for good

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of large rows and of many tables under `storage.max_local_mib`.
- **Symptom:** With a limit of 64 MiB and a healthy archive, all nodes of a party refused every write with error 1290 after 43 rows of 1 MiB, and likewise after 189 tables of 200 rows. That includes `DROP TABLE`. By reading, other parties' writes have the same effect, and then stop the party's replay.
- **Cause:** An object has an aligned range of at least 2,048 versions of one table, so each table's last up to 2,047 versions stay local, whatever their size, and also if they are superseded.
- **Fix:** Near the limit, a node seals the files of those versions, largest first, until they take at most an eighth of it. Sealed chunks were readable already, so no reader changed. Objects of incomplete subtrees would be shared by the party, but need a new object format.
- **Cost:** Each node of the party stores its own objects, which nothing deletes. Replay waits for them during an outage of the archive. System tables, and tables with less than 16 KiB, stay local.
- **Test:** `TestTableWithFewLargeVersionsIsEvicted` in `internal/storage/state/cold_test.go`, and `TestFewLargeRowsAndManySmallTablesStayWithinTheLimit` in `test/retention/limit_test.go`.
