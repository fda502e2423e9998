# `ExecLater` dropped a write, or sent it with later arguments

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of [the commit hint](../transaction-hints.md#commit-as-a-third-hint).
- **Symptom:** A loop that reused one argument slice stored 12, 23, 23 instead of 1, 12, 23. A function that ignored the refusal of `ExecLater` during an open result committed its other writes.
- **Cause:** The queued write aliased the caller's arguments until the next statement, which only a comment mentioned. The refusal was the one error of `ExecLater` that did not end the transaction.
- **Fix:** `ExecLater` converts and copies its arguments at once, and each of its errors ends the transaction.
- **Test:** `TestQueuedWriteKeepsItsArguments` and `TestRefusedQueuedWriteEndsTheTransaction` in `client/hints_test.go`.
