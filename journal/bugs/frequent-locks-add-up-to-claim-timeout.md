# Short locks added up to the claim timeout at one collision per second

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** One party held a row for milliseconds each second, and another's `NOWAIT` collided each time. After 30 s both held it. Validation still aborted one of two conflicting writers. Release f416a5f has this too.
- **Cause:** `removeEndedRefusals` ignored a poll that found the row free within 2 s of the last refusal.
- **Fix:** A random poll ends the count whenever the row is free from its start to its last answer. A node that locks the row for every poll still loses it after 30 s.
- **Cost:** A party that predicts the time of each claim and locks the row only then can refuse them all, now also if they are less than 2 s apart. The leader cannot tell it from the party in the symptom. Retries at random intervals find the row free.
- **Test:** `TestFrequentShortLocksDoNotAddUpToClaimTimeout` in `internal/network/lease/frequent_locks_test.go`. The original reproduction passes.
