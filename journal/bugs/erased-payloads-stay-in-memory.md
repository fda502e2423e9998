# Every erased payload stays in the memory of every party node

- **Status:** open
- **Severity:** other promise
- **Found by:** a model-run review of the erasure journal.
- **Symptom:** A node's heap grows by about 53 bytes for each payload that was ever erased, and no cache bounds that.
- **Cause:** The payload store loads its whole erasure journal into a map, which every read and write of a payload consults.
- **Fix:** Not attempted. The journal would have to become a sorted file behind the present bit filter.
- **Cost:** Ten million erased payloads take about 0.5 GB at each node (extrapolated from 200,000).
- **Test:** `TestMemoryOfErasedPayloads` in `internal/storage/payload/erasure_memory_test.go` is expected to fail.
