# Overlapping calls with one key all had `WasCommittedEarlier` false

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** Eight concurrent calls wrote one row, and each reported the commit as its own.
- **Cause:** The client looked for an earlier commit only before its attempt. The server marks a later repetition with a note, which the client did not read.
- **Fix:** After a commit under a caller's key, the client reads the notes. A call that loses its connection cannot tell whose attempt committed, because attempts carry no caller's identity; the field's documentation says so.
- **Cost:** One more round trip for each write under a caller's key.
- **Test:** `TestOverlappingCallReportsThatAnotherCommittedItsKey` in `client/commit_test.go`.
