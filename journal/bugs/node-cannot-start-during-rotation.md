# A node could not start while its key was being rotated

- **Status:** fixed
- **Severity:** outage of one node
- **Found by:** the fault suite, in 3 of 83 rotations with a kill.
- **Symptom:** A node that restarted during `key rotate` exited with "no node has the public key", and stayed down.
- **Cause:** The command wrote the membership file, which lacks the old key, before it replaced the key file. Between its two renames there was also no key file.
- **Fix:** The new membership goes into a separate file and into the new key file. One rename then switches the key, and the membership file follows. A node reads the two in the opposite order, each once.
- **Cost:** None. The key's directory must support hard links.
- **Test:** `TestNodeStartsAfterAnInterruptedRotation` in `test/membership/key_rotation_test.go`.
