# The console reported success for a bundle that failed its check, and showed old rows as current

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** A bundle for a renamed table got a green notice and a command that failed. One for a range of an ENUM held the whole table. After "Next page", searches stayed at a past height. A stale verifier showed a lag of 0 ms, and stored text could pass for an erased value.
- **Cause:** The page inferred those states from its own controls and from the text of values.
- **Fix:** The verifier checks each bundle and reports its claim, gaps and extra rows. Pages are pinned without the control, and past rows have a warning. A stale verifier's figures are unknown, and marks are flags. See [console.md](../console.md#success-that-was-none).
- **Cost:** A bundle is verified once more, and its key range is read again.
- **Test:** `TestBundleNoticeStatesWhatTheCheckWillReport`, `TestOldRowsAreNeverShownAsCurrent` and `TestStaleVerifierReportsUnknownFigures` in `test/console/notices_test.go`.
