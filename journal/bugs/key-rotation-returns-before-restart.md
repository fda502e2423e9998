# `key rotate` could return before the node had restarted

- **Status:** fixed
- **Severity:** broken promise
- **Found by:** an intermittent failure of `TestForkIsFlaggedAfterKeyRotationsOnBothBranches` in CI.
- **Symptom:** A connection made directly after a successful `key rotate` was refused.
- **Cause:** The command waited for a ready node whose ledger names the new key. A node that had received the change from a sibling gave that answer while it was still stopping.
- **Fix:** The command also waits until the node reports the new key as its own.
- **Cost:** None.
- **Test:** `TestRotationResumesAfterEachFileStep` in `internal/tool/governance/governance_test.go`.
