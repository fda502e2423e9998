# An import of rows without a key needs one more connection than before

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run check of the importer's fixes.
- **Symptom:** With exactly six free connections it fails with error 1040 after 61 s. Seven suffice. No release has the bug.
- **Cause:** By reading, four open chunks hold their connections while their fences need another.
- **Fix:** Not attempted. The importer should open fewer chunks when the node refuses a connection. The fences stay, because rows were stored twice without them.
- **Cost:** None.
- **Test:** `TestFencesNeedNoAdditionalConnection` in `internal/tool/importer/connection_limit_test.go` is expected to fail.
