# Proofs grow with every admission, and a change list repeated all admissions for each change

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of thresholds (report thresholds/04).
- **Symptom:** At 40 admitted parties, a list of 700 changes had 75 MB, and a receipt about 107 kB.
- **Cause:** A document carries the approved changes that lead from the genesis file to its signers, and each submission had its own copy.
- **Fix:** From format version 3 on, a submission refers to an earlier equal list. Each document still has the chain once, because a checker that trusts only the genesis file needs every quorum's approvals. Next: documents that start from a trusted statement.
- **Cost:** A new optional member, which earlier checkers refuse. It appears [only in lists that end in a batch of version 3](version-2-list-has-new-member.md), which they cannot read either.
- **Test:** `TestListHoldsEqualKeyChangesOnce` in `internal/audit/auditor/changes_test.go`, `TestRowProofDoesNotGrowWithAdmissions` in `internal/audit/auditor/scaling_test.go`. The latter is marked as expected to fail. The original reproduction, which checks only the list, passes.
