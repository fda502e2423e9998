# Proofs grow with every admission, and a change list repeated all admissions for each change

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of thresholds.
- **Symptom:** At 40 admitted parties, a list of 700 changes had 75 MB, and a receipt about 107 kB.
- **Cause:** A document carries the approved changes that lead from the genesis file to its signers, and each submission had its own copy.
- **Fix:** From format version 3 on, a submission refers to an earlier equal list. Each document still has the chain once, because a checker that trusts only the genesis file needs every quorum's approvals.
- **Later:** A document can start at a trusted statement, with `key_changes_after`. That is the auditor's choice (`--short`, `shorten`), because such a document no longer verifies with the genesis file alone.
  Receipts are shortened by their holder, because a commit has no request that could name a hash. Bytes of JSON, from the test below with `-v`, without and with `-keep-admitted-parties`:

  | Document | 3 founders | 100 admissions and 100 removals | Short | 100 admissions | Short |
  |---|--:|--:|--:|--:|--:|
  | Row proof | 4,630 | 156,085 | 5,188 | 623,788 | 15,498 |
  | Change list of one row | 5,662 | 158,074 | 6,454 | 625,708 | 16,695 |
  | Countersigned receipt | 2,565 | 153,955 | 3,058 | 621,591 | 13,301 |

  What remains with 103 parties is the quorum's 69 signatures.
- **Cost:** A new optional member, which earlier checkers refuse. It appears [only in lists that end in a batch of version 3](version-2-list-has-new-member.md), which they cannot read either.
- **Test:** `TestListHoldsEqualKeyChangesOnce` in `internal/audit/auditor/changes_test.go`, `TestShortDocumentsDoNotGrowWithAdmissions` in `internal/audit/auditor/scaling_test.go`. The original reproduction, which checks only the list, passes.
