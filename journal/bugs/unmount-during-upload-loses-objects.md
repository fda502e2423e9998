# An unmount during uploads sent the waiting objects to the empty mount point

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of storage.
- **Symptom:** The node deleted its local copies, and the next mount hid the uploaded ones.
- **Cause:** `Upload` checked the archive's marker once per pass.
- **Fix:** It checks the marker after each object, before it deletes the local copy.
- **Cost:** One more read per uploaded object.
- **Test:** `TestUnmountDuringUploadsLosesNoObject` in `internal/storage/archive/archive_test.go`.
