# A missing or truncated index file stopped the node instead of causing a rebuild

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of storage and retention.
- **Symptom:** The node exited at every start with Pebble's message, and raised no alarm.
- **Cause:** Only errors that Pebble marks as corruption started a rebuild. Its check of the files against the manifest, and its parsers of the manifest and options, return unmarked errors.
- **Fix:** Every failure of `pebble.Open` counts as corruption, unless a system call failed for another reason than a missing file, or the directory is locked. A list of Pebble's messages was rejected because it would miss the next one.
- **Cost:** An I/O error that Pebble passes on only as text causes a needless rebuild. The old state is kept until the new one is complete.
- **Test:** `TestOpenDistinguishesDamageFromFailedIO` in `internal/storage/state/lsm/db_test.go`. The original reproduction passes.
