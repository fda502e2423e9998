# Another party's nested views overflowed a node's stack

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** Eight views, each within the limits, ended the process of any node that listed their columns. Repeated expansions used unlimited memory.
- **Cause:** The limits on expression depth and query depth multiplied, and expanded views were charged to nothing.
- **Fix:** The binder limits the sum of the depths along each path, through views, common tables and aliases. Expansions have a size limit, and count toward the statement's memory and the plan cache.
- **Cost:** Statements beyond 10,000 levels or 1 MiB of view text are refused. Planning walks each tree once more, and plans with over 64 KiB of view text are not cached; not measured.
- **Test:** `TestNestingIsLimitedAfterExpansion` and `TestSizeOfExpandedViewsIsLimited` in `internal/sql/view_access_test.go`. The original reproduction passes.
