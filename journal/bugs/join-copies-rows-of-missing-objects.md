# A join with a local limit never ended if an object was missing

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test that replaced a replica node while its archive had lost objects.
- **Symptom:** The node filled its limit and waited for space, also after its verifier had repaired the archive. By reading, a plan from another party had the same effect, because its subtrees are not the party's objects.
- **Cause:** The join used a table's objects only up to the first missing one, and copied the live versions of all later subtrees into local segments.
- **Fix:** It writes each missing object from its peers, as it did for a damaged one.
- **Cost:** Such a join also copies the past versions of those subtrees, which the node would offload afterward anyway.
- **Test:** `TestJoinWritesTheObjectsThatTheArchiveLacks` in `internal/storage/state/cold_test.go`.
