# The Go client returned a stale node's login error while the current node restarted

- **Status:** fixed
- **Severity:** availability
- **Found by:** an independent model-run check of the Go client's fixes, as a lead that a developer reproduced.
- **Symptom:** One of two nodes was cut off before the DSN's account or database was created. While the other restarted, 156 of 160 calls failed with error 1045 or 1049 instead of being retried. None failed while the current node was reachable.
- **Cause:** If no node accepted a connection, the first server error among the nodes' failures decided whether to retry.
- **Fix:** The client retries if any node's failure is transient.
- **Cost:** If all reachable nodes refuse the login and another node is down, a call reports the refusal only after `RetryTimeout`. `Open` still fails at once.
- **Test:** `TestRefusedLoginIsFinalOnlyIfNoNodeHasATransientFailure` in `client/client_test.go`. In the original reproduction, all 160 calls succeed.
