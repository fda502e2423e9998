# Every dropped or truncated table stays in the memory of every party node

- **Status:** partly fixed
- **Severity:** crash
- **Found by:** an independent model-run test of limits and access checks.
- **Symptom:** Each cycle of `INSERT` and `TRUNCATE` added 21 KiB of live heap until the next restart.
- **Cause:** No cache bounds a table's upper bitmap tiles or the last blocks of its log, and nothing freed them.
- **Fix:** Each sync point frees both for dropped tables, which leaves about 4 KiB per table. That rest is the table's descriptors and its summary, which every state digest covers. A heap profile shows 1.3 KiB for the bitmap's top tile, 1.1 KiB for the log and its three files, and 0.5 KiB for the index spaces, so no single change reaches 1 KiB. The next step, not yet attempted, is to keep only the summary and open the rest on demand. Removing the summary too needs a new format version.
- **Cost:** A read of a dropped table loads those parts again after each sync point. Not measured.
- **Test:** `TestMemoryOfDroppedTables` in `internal/storage/state/unload_test.go` requires less than 8 KiB per table, and expects to fail a bound of 1 KiB. The original reproduction passes.
