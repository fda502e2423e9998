# A repeated `ExecWithKey` had an unknown outcome once its file was gone

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run check of the Go client's fixes.
- **Symptom:** An application that removed a loaded file and repeated the call got `*UnknownOutcomeError` forever.
- **Cause:** The [comparison of files](keyed-load-data-is-not-compared.md) needs the file again.
- **Fix:** If the file does not exist, the call returns the first result.
- **Cost:** A key that is reused with a path that does not exist is confirmed.
- **Test:** `TestRepeatedLoadDataSucceedsAfterItsFileWasRemoved` in `client/commit_test.go`.
