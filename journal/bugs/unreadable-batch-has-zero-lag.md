# An unreadable batch gave a countersignature lag of 0

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console (report console/12).
- **Symptom:** With its archive unavailable, a node reported a lag of 0 instead of minutes.
- **Cause:** `GetCountersignatureLag` returned 0 on every read error.
- **Fix:** The lag is null in the status API, `+Inf` in the metric and in `vinterdb status`, and "unknown" in the console. A plot period that needs an unreadable batch still replaces the Network page with an error.
- **Cost:** `countersignature_lag_seconds` in the status API can be null, and always is on a log node.
- **Test:** None yet, and the original reproduction was not repeated.
