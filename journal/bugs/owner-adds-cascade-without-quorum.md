# A bound owner turned `RESTRICT` into `CASCADE` without a quorum

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards.
- **Symptom:** The owner put a cascading key before the restricting one. Another party's delete of the parent then removed that party's protected rows.
- **Cause:** Replay required only that the old keys remain, although actions run in the order of the keys and can write rows.
- **Fix:** Under format version 3, reordering the keys or adding one with `CASCADE` or `SET NULL` needs a quorum. Under version 2 the origin refuses both, and the status warns that a dishonest one need not.
- **Cost:** A format change.
- **Test:** `TestBoundOwnerNeedsAQuorumForReferentialActions` in `internal/sql/policy_test.go`. The reproduction passes.
