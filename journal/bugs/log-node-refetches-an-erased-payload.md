# A log node that catches up stores an erased payload again

- **Status:** fixed
- **Severity:** other promise
- **Found by:** `TestErasedPayloadsLeaveEveryDiskAndNeverReturn`, which failed in one of 25 runs of the simulation.
- **Symptom:** A log node with an empty disk reported a payload as erased, and then kept its ciphertext until the hour of its retention ended.
- **Cause:** The node had requested the payload from its peers before the verifiers' reports arrived. The result of that request overwrote the tombstone. A party node masks such writes with its erasure journal, which a log node lacks.
  With two threads, that test failed in 8 of 60 runs before the fix and in none of 60 after it.
- **Fix:** On a log node, no write replaces a tombstone.
- **Test:** `TestLogNodeIgnoresAFetchedPayloadThatItHasErasedMeanwhile` in `internal/storage/payload/erasure_test.go`.
