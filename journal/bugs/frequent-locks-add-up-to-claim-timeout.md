# Short locks add up to the claim timeout at one collision per second

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** One party holds a row for milliseconds each second, and another's `NOWAIT` collides each time. After 30 s both hold it. Validation still aborts one of two conflicting writers. Release f416a5f has this too.
- **Cause:** `removeEndedRefusals` ignores a poll that finds the row free within 2 s of the last refusal.
- **Fix:** The polls at random times fixed collisions that are 5 s apart. Nothing was attempted for shorter periods.
- **Cost:** None.
- **Test:** `TestFrequentShortLocksDoNotAddUpToClaimTimeout` in `internal/network/lease/frequent_locks_test.go` is expected to fail.
