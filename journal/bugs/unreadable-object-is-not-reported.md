# An archive that refused objects but returned its marker was reported as healthy

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage.
- **Symptom:** Reads of sealed history failed while `vinterdb_archive_failing` stayed 0 and nothing was logged.
- **Cause:** Only uploads and the marker set the metric.
- **Fix:** Each maintenance pass repeats the last failed read, and fails until that object is readable.
- **Cost:** One more read per pass during such an outage.
- **Test:** `TestArchiveIsFailingWhileItRefusesAnObject` in `internal/storage/archive/archive_test.go`.
