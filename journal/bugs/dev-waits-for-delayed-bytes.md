# `vinterdb dev` did not exit until its proxies had delivered all delayed bytes

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test.
- **Symptom:** With a very long `round-trip` in `--link`, SIGTERM stopped the nodes, but `vinterdb dev` kept running.
- **Cause:** A proxy slept until each chunk's delivery time and ignored the network's context.
- **Fix:** The sleep ends when the network closes.
- **Cost:** None.
- **Test:** `TestCloseDiscardsDelayedBytes` in `internal/dev/cluster/link_test.go`.
