# An alarm hid an outage in the console's banner

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** With an active alarm, the banner did not say that writes or proofs had stopped.
- **Cause:** The alarm's notice replaced that of the outage.
- **Fix:** The banner has both.
- **Cost:** None known.
- **Test:** `TestNetworkPageShowsLoadOutagesAndAlarms` in `test/console/pages_test.go`, in Chromium.
