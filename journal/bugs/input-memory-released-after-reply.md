# A command's input memory was released only after its reply

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run build of a fresh clone.
- **Symptom:** `TestInputMemoryIsSharedByConnections` failed now and then with error 1637. A client that moved to another pooled connection could be refused for memory that its finished command still held.
- **Cause:** `HandleInput` flushed the reply first and released the reservation second.
- **Fix:** The reservation and a large input buffer are released before the flush.
- **Cost:** None known.
- **Test:** `TestInputMemoryIsReleasedBeforeTheReplyEnds` in `internal/sql/wire/limits_test.go` holds the server in its flush, and so fails every time without the fix.
