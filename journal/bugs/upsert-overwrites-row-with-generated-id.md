# A retried upsert with a generated ID overwrote another party's row

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** Another node inserted the origin's next ID explicitly. An upsert then changed that row, `REPLACE` deleted it, `INSERT IGNORE` skipped its own row, and a plain INSERT gave 1062.
- **Cause:** The server's retry reuses generated IDs, and the statement took the row with that ID for its duplicate.
- **Fix:** Every INSERT looks its generated IDs up in its snapshot, and generates new ones if one is used.
- **Cost:** None for a single-column primary key, whose row the insert loads anyway. Otherwise one recorded index read per generated ID.
- **Test:** `TestGeneratedIDNeverMatchesAConcurrentRow` in `internal/sql/engine/write_race_test.go`.
