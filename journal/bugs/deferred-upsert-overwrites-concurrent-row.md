# A deferred upsert with a generated ID overwrote another party's row

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of open leads.
- **Symptom:** As in [the retried form](upsert-overwrites-row-with-generated-id.md), but without any abort.
- **Cause:** Replay cannot tell a generated key from a given one, and matched it with the concurrent row.
- **Fix:** A statement that may be deferred records the absence of each generated ID as a read. Replay is unchanged.
- **Cost:** One more read per such row in the transaction's body.
- **Test:** `TestGeneratedIDNeverMatchesAConcurrentRow` in `internal/sql/engine/write_race_test.go`.
