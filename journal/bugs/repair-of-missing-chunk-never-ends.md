# The repair of a version log with a missing chunk never ended

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After the loss of an earlier chunk or stub of a version log, the node repaired the same group 12 times a second without end. Proofs of those versions failed, and the scrub checked nothing else.
- **Cause:** The scrub reads 64 KiB ahead, so it blamed the short file on a group that was already repaired. Nothing noticed that the repairs made no progress.
- **Fix:** After three consecutive repairs of one location, the node rebuilds its state, as it does for a truncated last chunk.
- **Cost:** A lost chunk takes a rebuild. A repair in place would have to pad the file with zeros, which readers of tree nodes cannot tell from hashes.
- **Test:** `TestScrubEndsIfARepairHasNoEffect` in `internal/storage/state/scrub_test.go`.
