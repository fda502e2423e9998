# `IS_USED_LOCK() = CONNECTION_ID()` was true on two nodes

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A connection took a sibling's lock for its own.
- **Cause:** Every node numbered its connections from 1.
- **Fix:** Each process starts at a random ID below 2^30, so a collision is improbable but possible.
- **Cost:** Connection IDs are large numbers.
- **Test:** The last case of `internal/sql/testdata/contention.txt`. The original reproduction passes.
