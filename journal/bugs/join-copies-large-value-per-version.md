# A join stored an unchanged large value once per version

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of old and large networks.
- **Symptom:** One row of 256 KiB with 2,000 counter updates took 500 MiB on a joined node and 1 MiB on its sibling.
- **Cause:** The last versions of each table, up to 2,047, arrive with the join plan, and were appended without references to earlier ones.
- **Fix:** They share values with each other. A repair must reproduce each record's length, so the join stores the first index of each table in which it did so. States that an earlier release joined lack that entry and are repaired as before.
- **Cost:** The plan still carries whole versions over the network. An earlier release reads such a state, but cannot repair those records in place.
- **Test:** `TestJoinStoresAnUnchangedLargeValueOnceAndRepairsIt` in `internal/storage/state/shared_values_test.go`. The original reproduction passes.
