# A sudden, extreme flood makes other parties stale before its throttle acts

- **Status:** open
- **Severity:** refusal
- **Found by:** the project's own measurements of [admission](../admission.md).
- **Symptom:** One party starts small statements that need about ten times the others' replay capacity, on rows that they must read from a slow disk. Their commits get error 1290 for about a second, two seconds later.
- **Cause:** The leader learns a party's cost only from batches that have been replayed. What it orders in the first 150 to 250 ms is already over 2 s of work.
- **Fix:** None. Limiting how fast any party's rate may grow would slow parties while no node is late, and would not stop a flood whose cost per statement rises. In the test, 70 ms of the flood are 2 s of work, and its first batch alone takes 300 ms to yield a cost.
- **Cost:** None.
- **Test:** `TestASuddenExtremeFloodMakesNoPartyStale` in `internal/role/ordering/simulation/open_bugs_test.go` is expected to fail.
