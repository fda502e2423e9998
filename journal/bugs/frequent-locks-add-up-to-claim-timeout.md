# Short locks add up to the claim timeout at one collision per second

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** One party holds a row for milliseconds each second, and another's `NOWAIT` collides each time. After 30 s both hold it. Validation still aborts one of two conflicting writers. Release f416a5f has this too.
- **Cause:** `removeEndedRefusals` ignores a poll that finds the row free within 2 s of the last refusal.
- **Fix:** [Leases are now the only locks across nodes](../row-locks.md). A refused party gets a reservation instead of a locked row. Earlier: The polls at random times fixed collisions that are 5 s apart. An attempt for shorter periods ended the count at any poll that found the row free. It was reverted, because it broke the bound of 30 s on what one party can do to others. Against locks of 4 to 6 s with gaps of 0.25 s, about one claim in five took over 34 s. With both parties on a one-second timer, none succeeded in 90 s. The two promises conflict: if every claim meets a lock, the leader must either grant a locked row or refuse without a bound. Reserving a free row for the refused party does not help, because `FOR SHARE`, writes and most `FOR UPDATE` locks do not ask the leader. Both could hold only if every lock did.
- **Cost:** Neither option sees a plain lock on another node.
- **Test:** `TestFrequentShortLocksDoNotAddUpToClaimTimeout` in `internal/network/lease`.
