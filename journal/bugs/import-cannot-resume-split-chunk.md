# A split chunk could not resume after its rejected row was corrected

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of imports.
- **Symptom:** The import was refused. Without the SELECT privilege, the committed part was stored twice.
- **Cause:** The key of a part covered the whole chunk, including the rejected row.
- **Fix:** A part's key covers only the rows up to its last one. Parts have aligned sizes that are powers of two, so a resumed run finds them by key and splits the remainder in the same way.
- **Cost:** Up to 15 key lookups for each part.
- **Test:** `TestSplitChunkResumesAfterCorrection` in `internal/tool/importer/scenario_test.go`.
