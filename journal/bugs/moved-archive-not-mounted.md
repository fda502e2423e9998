# A moved archive that was not mounted yet counted as lost

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage.
- **Symptom:** A start with the new URL raised `corrupt_state`, and new objects went to the empty mount point.
- **Cause:** The node wrote a marker at every new URL.
- **Fix:** It writes one only at its first URL. A later location must have received the marker with the objects.
- **Cost:** Starting an empty archive at a second URL takes the deletion of the local marker, as the error message says.
- **Test:** `TestMovedArchiveIsUnavailableUntilItIsMounted` in `internal/storage/archive/archive_test.go`.
