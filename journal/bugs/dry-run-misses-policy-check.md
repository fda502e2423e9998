# A dry run misses UPDATE CHECK

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** It accepts rows that the import refuses.
- **Cause:** Deferred writes are checked only at replay.
- **Fix:** Inside a transaction, the origin evaluates the policy's check on a deferred write's predicted row. On a violation it runs the statement without deferral, which fails with 1142. That covers INSERT CHECK and DELETE CHECK too, and a real import now names the line.
- **Cost:** One evaluation per deferred write to a table with such a check; not measured. A write that violates the check only on the snapshot now fails, as with a CHECK constraint.
- **Test:** `TestDryRunChecksUpdatePolicy` in `internal/tool/importer/importer_test.go`.
