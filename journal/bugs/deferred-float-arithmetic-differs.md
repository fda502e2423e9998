# Deferred arithmetic with a DOUBLE had another result beyond 15 digits

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** the seeded comparison of replay with the origin, once it covered every column type.
- **Symptom:** `amount + 0.5e0` on a 21-digit decimal kept all digits in a deferred write, and 17 in an ordinary one.
- **Cause:** Replay has no floating-point arithmetic, so `lower` substituted exact arithmetic for operands of any size.
- **Fix:** Each operand and result is limited to 15 digits. An overflow on the snapshot makes the statement run without deferral.
- **Cost:** Beyond 15 digits the result is rounded, as in MySQL. A value that crosses the limit only at the ledger position aborts the write, and in a
  check it gives error 1690.
- **Test:** `TestReplayAssignsWhatTheOriginWould` in `internal/sql/lower/lower_test.go`.
