# A node did not stop during an outage of its archive

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run review of the synchronization. No running node has shown it.
- **Symptom:** A node that switches to a new base run would not stop until its archive answered again.
- **Cause:** Background loads of filters keep their four slots through an outage, until the state closes. The switch waited for a slot without watching its context, and the state closes only after the switch has returned.
- **Fix:** The wait for a slot ends with the context.
- **Test:** `TestCanceledLoadOfFiltersDoesNotWaitForOtherLoads` in `internal/storage/state/baserun/run_test.go`.
