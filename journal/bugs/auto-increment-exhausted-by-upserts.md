# About 2,000 rows exhausted an INT `AUTO_INCREMENT` column

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** With upserts that named existing IDs on two nodes, each INSERT consumed 1,048,576 values.
- **Cause:** A value in a later block discarded the node's own block, and each quick reservation doubled the block size.
- **Fix:** The ID of an existing row discards nothing. Any other discard for another node's block resets the size.
- **Cost:** One index seek for such a value.
- **Test:** `TestNamingAnotherNodesValuesDoesNotExhaustTheColumn` in `internal/role/replica/autoincrement/allocator_test.go`.
