# A resumed import duplicated rows after a column was widened

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors (report clients/04).
- **Symptom:** Committed rows were sent again.
- **Cause:** Keys hashed column names and typed literals.
- **Fix:** Version 2 keys hash canonical values. An import with version 1 keys continues with them.
- **Cost:** The first chunk is read up to twice more; not measured.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer/resume_test.go`. The original reproduction passes.
