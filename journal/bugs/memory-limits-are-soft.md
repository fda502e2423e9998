# A node can exceed its heap limit

- **Status:** open
- **Severity:** crash
- **Found by:** the project's own memory measurements (known issue K23).
- **Symptom:** A node with 4 GiB peaked at 3,161 MiB against a heap limit of 2,988 MiB, on one core. With `GOMEMLIMIT` at 96 MiB, 16 open transactions grew the heap to 145 MiB. No node was killed; that more cores or a small machine could cause it is reasoned.
- **Cause:** The SQL memory pools count estimates, and the Go runtime's limit is soft, so allocation continues during a collection. The pools also ignore `GOMEMLIMIT` and have at least 256 MiB each, so with the caches they admit more than the limit on a machine of 1 GiB.
- **Fix:** Not attempted. Smaller pools would refuse transactions of the documented maximum size. The next step is to repeat the memory loads of `docs/reference/performance.md` on many cores under a control group's limit, and to refuse new reservations while the live heap is near the limit.
- **Cost:** None known.
- **Test:** `TestNodeStaysWithinItsHeapLimit` in `test/limits/heap_limit_test.go` is expected to fail. It shows the pools' excess, not the overshoot during a collection.
