# `KILL` waited for parsing and for regular expression searches

- **Status:** fixed
- **Severity:** hang
- **Found by:** the project's own measurements.
- **Symptom:** A statement could outlast `KILL` by more than a second.
- **Cause:** Neither library call takes a context.
- **Fix:** A long call runs in its own goroutine, and a canceled statement returns without it. At most four such goroutines finish in the background, so that repeated cancellations cannot accumulate work and memory.
- **Cost:** A fifth cancellation waits for one of them. A long search copies its text; not measured.
- **Test:** `TestSearchForSeveralMatchesIsCanceled` in `internal/sql/scalar/cancellation_test.go`. `TestOnlyAFewComputationsAreAbandonedAtATime` in `internal/base/notify/abandon_test.go`. The parser's use has no test of its own, and the latency was not measured again.
