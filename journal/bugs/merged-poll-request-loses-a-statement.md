# A statement on an idle node is never read

- **Status:** fixed
- **Severity:** hang
- **Found by:** a unit test of the importer, whose `SELECT` waited for 14 minutes on a loaded machine. Every SQL worker was idle, and the poller waited for an event.
- **Symptom:** A node does not answer a statement until another connection sends one.
- **Cause:** A worker that stops polling can find an event for which the Go runtime gets no edge, and then requests a poll. The dispatcher cleared its request flag after it had read the events. A request that arrived in between was merged with the earlier one, whose read had missed the event.
  This race is the only one that we found to fit the goroutine dump. Random requests on 40 dispatchers for about 45 s each did not reproduce it; the test forces it.
- **Fix:** The flag is cleared before the read.
- **Test:** `TestPollThatIsRequestedDuringAnotherPollReadsTheLaterEvents` in `internal/sql/dispatch/coalescer_linux_test.go`.
