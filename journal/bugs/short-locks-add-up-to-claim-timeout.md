# `NOWAIT` took a row that another party had just locked

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** One party locked a row for milliseconds every 10.5 s, and another party's `NOWAIT` met each lock. The fourth attempt succeeded.
- **Cause:** The 30 s for which a party can hold a row counted from the first refusal, or from the first of a series of leases, and no release reset them.
- **Fix:** A lease's age counts from its own grant. While refusals are recorded, the leader also polls at random times and forgets those whose row is free, 2 s or more after the last one. A reported release alone cannot reset the count, because a dishonest node could then lock the row only for each poll.
- **Cost:** About one poll per second while a row that was refused to another party stays locked. Claims that are a few seconds apart and all meet a lock for 30 s still take the row, as the bound requires.
- **Test:** `TestFrequentShortLocksDoNotAddUpToClaimTimeout` in `internal/network/lease`. The lock reports are [deleted](../row-locks.md).
