# The feed never resumed from a cursor deep inside a large copy

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A restarted consumer reconnected every 5 s and received nothing.
- **Cause:** The node was silent while it skipped the height's delivered events, and did not notice a canceled request.
- **Fix:** While it skips, it sends a progress event with the consumer's own cursor every second. A failed write or a canceled request ends the scan. Those events have `more` and never `stale`; the one that ends the height has the label.
- **Cost:** One clock reading per skipped event; not measured. Resuming still takes time in proportion to the skipped events.
- **Test:** `TestStreamSendsProgressWhileSkippingToCursor` in `internal/role/replica/changefeed/handler_test.go`. The original reproduction passes.
