# A result's header exceeded the statement's memory limit

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** A long table alias, repeated for 4,000 columns, took over 1 GiB.
- **Cause:** The header is buffered whole and had no limit.
- **Fix:** Planning refuses a result whose names exceed 16 MiB.
- **Cost:** None known.
- **Test:** `TestResultHeaderIsLimited` in `internal/sql/engine/memory_test.go`. The original reproduction passes.
