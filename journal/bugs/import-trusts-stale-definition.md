# An import that started on a stale node duplicated and rounded rows

- **Status:** fixed
- **Severity:** wrong data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A node was cut off when the import started, and returned within the minute of retries. A file of 100 rows that a sibling had imported gave 200 rows, and 1.25 was stored as 1.3 in a narrowed column. The command exited 0.
- **Cause:** The table's definition and the height for the comparison were read without a check of the stale label. The later reads waited for the node, so their checks passed.
- **Fix:** Both are read in a transaction, which the client repeats until the node is current.
- **Cost:** A few round trips. The file is not validated while the node is stale.
- **Test:** `TestStaleDefinitionIsNotUsed` in `internal/tool/importer/definition_test.go`. The original reproduction passes.
