# Overlapping imports duplicated rows if a column changed between their starts

- **Status:** fixed
- **Severity:** wrong data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** One run stalled before its first commit, a column was widened or moved, and a second run started. Both imported all 8,000 rows.
- **Cause:** Keys hash the literals and the column order of the definition that a run read at its start. The second run found no receipt under the older definition, so it used other keys, and the first never read the definition again.
- **Fix:** An import's first transaction reads the definition after its INSERT, and fails if the file's columns have changed. Any later schema change aborts that transaction, so it commits only before a run under a newer definition starts.
- **Cost:** One statement per import. If one of the file's columns changes between a run's start and its first commit, the run writes nothing and must be repeated.
- **Test:** `TestOverlappingRunsWithDifferentDefinitionsImportEachRowOnce` in `internal/tool/importer/definition_test.go`. The original reproduction passes.
