# Overlapping transactions of one party can refuse a claim for more than 30 s

- **Status:** fixed
- **Severity:** availability
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** A party keeps rows locked with overlapping `FOR SHARE` transactions on two nodes. Another party's `NOWAIT` on two rows whose first refusals were 10 s apart failed for all 100 s of the test. So did one on a single row, after a `SKIP LOCKED` had been refused 16,384 others that stayed locked.
- **Cause:** `makeAvailable` restarts a row's count when it grants the row, although the statement then fails on the other one. `recordRefusal` starts no count while it has 16,384 for the party.
- **Fix:** [Leases are now the only locks across nodes](../row-locks.md). A refused `NOWAIT` reserves all of its rows. Earlier: two changes were rejected by reading. Keeping the count after a partial grant would let `SKIP LOCKED` take newly locked rows repeatedly, because the lease protocol does not say whether a request needs all its rows. Evicting a count at the limit would restart that of another row.
- **Cost:** The bound is about a minute instead of 30 s.
- **Test:** `TestAlternatingLocksDelayAClaimOfTwoRowsByABound` in `internal/network/lease`.
