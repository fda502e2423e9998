# Authority of a fork recovery

[Anchors](trust-anchors.md) have replaced this design. Commit d03d6a3f still has it.

## Problem

A recovery reaches nodes outside the log, so the log cannot order it against other proposals. Its approvals prove only that some past membership
wanted it at some time. Yet a real fork can leave a proposal on the abandoned branch, so a node cannot simply refuse every recovery that lacks one.

## Decision

A node follows a recovery that continues its own chain of quorum changes. Anything else needs an authorization, outside the ledger, that a quorum of
the superseded branch signed. `proposal approve` signs both, so the ordinary procedure has no extra step, and no hashed format changes.

Each administration key signs the string `vinterdb/1/recovery-authorization`, a list of hashes, and the issue and expiry times in microseconds, in the
canonical encoding. The list holds the proposal hash of the recovery and of the last change of each superseded chain. The document carries those chains
whole: a node of the surviving branch could not otherwise verify their signatures, and a dishonest peer could hand it a copy without them.

Two recoveries can supersede each other, because repeating the procedure supersedes a pending recovery automatically. The later issue time then
decides. Both quorums signed that time, and every node compares the same two values.

An approved authorization may never be used. So a superseding one outlives its expiry only with a quorum statement of a batch that is later than
its issue time. An earlier statement shows only that the branch was once followed.

## Rejected

| Option | Reason |
|---|---|
| Require fork evidence | A lost log leaves none |
| Void a recovery by any later batch | The forked log, or any party, could veto it |
| Stop writes on a competing recovery | Whoever holds an unused approval could halt everyone |
| Let the countersigned one of two recoveries win | Both can be countersigned, one after the other |
| Require an unexpired authorization always | A party can be down for longer. It follows a quorum statement instead, or a bare change if it has no batch above the surviving height |
| Let a bare change discard a limited span of batches | Anyone can strip an expired authorization, which leaves a bare change |
| Supersede the branches that peers report, automatically | A founder could report a forged branch on which it alone is the quorum, and so gain a veto |
| Store "forked" whenever evidence matches the node's keys | Retired keys could stop a node for good while it catches up. It is stored only once the keys are known to have been current |
