# `Exec` retried `LOAD DATA` with a partly consumed reader

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** After a lost connection, only the rest of the stream was committed, and the call succeeded.
- **Cause:** Every statement was retried.
- **Fix:** A `LOAD DATA` from a reader is sent once.
- **Cost:** Such a call returns an error after a conflict or a node failure.
- **Test:** `TestConsumedReaderIsNotLoadedAgain` in `client/commit_test.go`. The original reproduction passes.
