# A bundle omitted an update between two renames and counted its changes exactly

- **Status:** fixed
- **Severity:** false proof
- **Found by:** an independent model-run test of auditing.
- **Symptom:** A party renamed a table, updated a row and renamed the table back. The bundle listed neither the update nor its author.
- **Cause:** The embedded proof had the update, but the report selected later changes by table name.
- **Fix:** Version 3 of the bundle also follows the rows' table by ID, and is incomplete if that table leaves the name without returning. A stored version 2 bundle is compared with its own rendering but described by the rules of version 3. It counts as incomplete if its text omits such a change, so a forger gains nothing from choosing that version.
- **Cost:** Earlier checkers cannot read new bundles. The proofs of a version 2 bundle are verified twice.
- **Test:** `TestBundleFollowsItsRowsThroughRenames` in `internal/audit/auditor/bundle_test.go`, `TestVersion2BundleIsDescribedByWhatItProves` in `proof/offline/offline_test.go`. The original reproduction passes.
