# A node can exceed its heap limit

- **Status:** open
- **Severity:** crash
- **Found by:** the project's own memory measurements (known issue K23).
- **Symptom:** A node with 4 GiB peaked at 3,161 MiB against a heap limit of 2,988 MiB, on one core. No node was killed; that more cores could cause it is reasoned.
- **Cause:** The SQL memory pools count estimates, and the Go runtime's limit is soft, so allocation continues during a collection.
- **Fix:** Not reproduced or attempted, for lack of time. The next step is to repeat the memory loads of `docs/reference/performance.md` on many cores under a control group's limit.
- **Cost:** None known.
- **Test:** None shows the overshoot. `TestLimitHeapKeepsAnExistingLimit` in `internal/base/memorybudget/budget_test.go` covers only the limit of three quarters of the memory.
