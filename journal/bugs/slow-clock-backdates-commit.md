# One slow log clock backdated commits while a third log node was down

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** A commit's timestamp was 19 s early.
- **Cause:** With two contradicting clocks the log took the earlier one, because a future timestamp cannot be taken back.
- **Fix:** Replica nodes report their clocks to every log node. The later log clock counts if more than half of the parties confirm it.
- **Cost:** A new frame, negotiated as `vinterdb/4`. While half of the parties have not reported since a log node's start, it still takes the earlier clock.
- **Test:** `TestMostPartiesDecideBetweenTwoContradictingClocks` in `internal/role/ordering/consensus/node_test.go`. The original reproduction passes, and so does a copy that accepts no refusal.
