# The statement cache retained whole multi-statement packets

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** A cache of 1 MiB held 300 MiB.
- **Cause:** The last statement's text was a substring of its packet. The names of `PREPARE` were not counted either.
- **Fix:** The rest of a packet is copied whenever it falls below half of its allocation. Names count toward the size of prepared statements.
- **Cost:** At most one more copy of a packet.
- **Test:** `TestStatementCacheDoesNotRetainPackets` in `internal/sql/engine/memory_test.go`. The original reproduction passes.
