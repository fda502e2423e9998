# An idle ledger grew while two siblings could not reach each other

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of faults.
- **Symptom:** The height rose by three per second without any client.
- **Cause:** A node's `Attached` mark is a commit, which the sibling did not acknowledge. The node detached it, and it attached itself in the same way.
- **Fix:** An attachment alone makes no sibling late, and only commits after a sibling's attachment count against it.
- **Cost:** After an idle period, the first commit waits up to 750 ms for the unreachable sibling.
- **Test:** `TestAttachmentsAloneDetachNoUnreachableSibling` in `internal/role/replica/sibling/group_test.go`. The original reproduction passes.
