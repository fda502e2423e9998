# A version 1 bundle attributed a write under an imposed key without a warning

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The checker named the party as the author, although a quorum had replaced its administration key.
- **Cause:** The warnings were collected before the bundle's changes were added.
- **Fix:** They are collected afterwards too. The readable text of that version is frozen, so only the checker prints the warning.
- **Cost:** None known.
- **Test:** `TestVersion1BundleWarnsOfImposedKey` in `proof/offline/offline_test.go`. The original reproduction passes.
