# An INSERT that waited for another's reservation ignored `KILL QUERY`

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of open leads.
- **Symptom:** With a paused log, the statement ended 4 s after the `KILL`.
- **Cause:** It waited on a mutex that is held during the reservation.
- **Fix:** The wait also ends with the statement's context.
- **Cost:** None known.
- **Test:** `TestWaitForAnotherReservationCanBeCanceled` in `internal/role/replica/autoincrement/allocator_test.go`.
