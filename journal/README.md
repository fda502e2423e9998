# Journal

Each entry records one design decision: the problem, the options, their measurements and the wrong guesses. Its figures date
from that decision. The current ones are in [performance.md](../docs/reference/performance.md) and
[capacity.md](../docs/reference/capacity.md). [bugs/](bugs) has one entry per bug, with its cause, fix, cost and test.

| Area | Entry | Subject |
|---|---|---|
| Whole system | [baseline](baseline.md) | The first working version and its cost |
| | [version-1-figures](version-1-figures.md) | All figures of release 0.2.0 |
| | [earlier-figures](earlier-figures.md) | All figures of releases 0.3.0 and 0.4.0 |
| | [release-comparison](release-comparison.md) | What became slower in release 0.3.0 than in 0.2.0, and runs beside MariaDB and MySQL |
| | [end-to-end-throughput](end-to-end-throughput.md) | What limits one party's throughput |
| | [consortium-scale](consortium-scale.md) | Running forty parties |
| | [commit-path](commit-path.md) | Early batches, two streams and slow siblings at forty parties |
| | [party-fetcher](party-fetcher.md) | One copy of each batch per party, also on a slow link |
| | [signed-heartbeats](signed-heartbeats.md) | Dating a heartbeat without trusting its source |
| | [format-versions](format-versions.md) | Running two format versions, and activating one safely |
| | [format-4](format-4.md) | Choices in the specification of format version 4 |
| | [slow-machines](slow-machines.md) | Keeping machines with steal time off the commit path |
| | [full-size-runs](full-size-runs.md) | Where the time goes on 166 machines |
| | [small-batches](small-batches.md) | What a party node spends regardless of the transaction rate |
| | [origin-cost](origin-cost.md) | A transaction's CPU time at its origin: coroutines, timed polls and the cost of a refusal |
| | [operations](operations.md) | Keys, secrets and systemd units that survive a restore |
| | [fault-suite](fault-suite.md) | Checking the guarantees from the clients' side |
| | [promise-check](promise-check.md) | Each promise, checked with all features in one network and during an upgrade |
| | [network-simulation](network-simulation.md) | All roles on a virtual clock, exact repetition, and the reverted fixes that it finds |
| | [flaky-process-tests](flaky-process-tests.md) | Pauses and a constant lag that expose missing waits; a slow S3 server |
| | [load-generator](load-generator.md) | The benchmark's own CPU cost, and checks in bounded memory |
| Ordering | [ordering-raft-log](ordering-raft-log.md) | The ledger as the Raft log, and elections |
| | [ordering-batching](ordering-batching.md) | When the leader closes a batch |
| | [admission](admission.md) | Slowing the party that replay cannot keep up with |
| | [bulk-write-window](bulk-write-window.md) | The leader's window under bulk writes of many parties |
| | [attachments](attachments.md) | How payloads travel and are stored, and the log's second sync |
| | [leader-choice](leader-choice.md) | Handing over to a faster log node |
| | [follower-checkpoints](follower-checkpoints.md) | One hop fewer, and the leader's packets |
| | [commit-stages](commit-stages.md) | Measuring links without synchronized clocks |
| | [commit-latency](commit-latency.md) | Where an isolated commit spends its time |
| | [log-fan-out](log-fan-out.md) | Sending the ledger to forty parties |
| | [ordering-restart-rule](ordering-restart-rule.md) | Restarting a log node whose disk may be old |
| | [ledger-store](ledger-store.md) | Segments, syncs and repair |
| | [freshness](freshness.md) | Detecting staleness without comparing clocks |
| Transactions | [origin-transactions](origin-transactions.md) | Read sets, deferred operations and snapshot refresh |
| | [hot-rows](hot-rows.md) | Leases or backoff for contended rows |
| | [contention](contention.md) | Write slots, column locks and retries at wide-area distances |
| | [row-locks](row-locks.md) | Leases as the only locks across nodes |
| | [range-conflicts](range-conflicts.md) | Why `oltp_read_write` aborts, and what limits it |
| | [application-sql](application-sql.md) | Where `tpcc`, `oltp_read_write` and ORMs spend their time; slots per table and busy polling |
| | [read-your-writes](read-your-writes.md) | Reads across a party's replica nodes |
| | [unknown-outcomes](unknown-outcomes.md) | Making "not committed" final |
| | [deferred-lookups](deferred-lookups.md) | Writes that read other rows at their ledger position |
| | [large-statements](large-statements.md) | `BATCH LIMIT`, and loading dumps |
| | [unvalidated-foreign-keys](unvalidated-foreign-keys.md) | Keeping a dump's foreign keys in the ledger |
| | [policies](policies.md) | Safe defaults between competitors |
| | [rules-across-rows](rules-across-rows.md) | Lookups, sums and deadlines in policies, and historical imports |
| | [confidential-cells](confidential-cells.md) | Cells, keys and disclosures: their speed, and what building them changed |
| | [confidential-sql](confidential-sql.md) | How SQL keeps values sealed, and what that costs |
| | [confidential-scans](confidential-scans.md) | The limit of a scan that decrypts, and what a fourth worker costs |
| | [erasure](erasure.md) | Deleting past values from every node and object, and the hashes that could confirm a guess |
| Replay | [replay-cost](replay-cost.md) | CPU per transaction |
| | [replay-on-real-nodes](replay-on-real-nodes.md) | Why a node needs twice the CPU time of `replaybench`, hashing in lanes, and what gained nothing |
| | [production-replay-profiles](production-replay-profiles.md) | What real profiles of `--production` show, hashing in pairs, and why a lagging verifier cost more |
| | [process-budget](process-budget.md) | A whole node's CPU time, bounds for ten ideas, and what a collection scans |
| | [early-execution](early-execution.md) | Executing a batch before its checkpoint, and undoing it |
| | [lagging-nodes](lagging-nodes.md) | What a node that is behind can save, and a verifier's heap |
| | [replay-pipeline](replay-pipeline.md) | Overlapping the stages of replay, pacing compactions, and bulk writes |
| | [conflict-window](conflict-window.md) | Finding conflicting writes |
| | [replay-work-and-schema-jobs](replay-work-and-schema-jobs.md) | Work limits, and schema changes under load |
| | [replay-with-constraints](replay-with-constraints.md) | The cost of unique keys, foreign keys and signatures |
| | [sharing-replay](sharing-replay.md) | Bounding what one party costs the others in time and disk |
| | [large-transactions](large-transactions.md) | Replaying large transactions in parallel, and pacing them by measured time |
| State | [state-layout](state-layout.md) | Versions, snapshots and bitmaps |
| | [state-indexes](state-indexes.md) | Index writes, absent keys and compaction |
| | [index-runs](index-runs.md) | Sorted runs in place of Pebble, the unsorted overlay, and scans over removed entries |
| | [overload](overload.md) | Shedding, and priorities for transactions, reports and handshakes |
| | [full-disks](full-disks.md) | Pruning, refusing and resuming as a disk fills |
| | [background-work](background-work.md) | Heap growth, collections and other bursts behind the p99 |
| | [state-transfer](state-transfer.md) | Copying and repairing state from an untrusted peer |
| | [large-values](large-values.md) | Storing an unchanged large value once |
| | [pruning](pruning.md) | Deleting history, and joining from the live rows |
| | [archive](archive.md) | Sealing history into untrusted storage |
| | [damaged-nodes](damaged-nodes.md) | A wrong state that is consistent in itself |
| | [large-state](large-state.md) | Measuring 200 million rows, and memory at 2 billion |
| | [replay-preparation](replay-preparation.md) | Deriving keys once, fewer allocations, and the loader of large states |
| | [cold-reads](cold-reads.md) | Prefetching and speculation against serial disk reads |
| | [cold-state](cold-state.md) | Witnesses, frames and index runs for state in an object store |
| | [witnesses](witnesses.md) | Cold data that travels with its transaction, and the cost of a request |
| | [cold-scans](cold-scans.md) | Schema jobs and scans in version order |
| | [join-from-a-base](join-from-a-base.md) | The inventory, and how a verifier or a new party joins without copying history |
| | [cold-versions](cold-versions.md) | Versions in shared objects, the local limit, and what 2 billion rows still need |
| | [base-runs](base-runs.md) | Index runs that every party builds alike |
| | [large-state-run](large-state-run.md) | 489 million rows on two parties: the load, joins, transactions and proofs |
| | [bulk-load](bulk-load.md) | What bounds a load, and what each change gained |
| | [change-feed](change-feed.md) | The cost of a feed event |
| | [change-lists](change-lists.md) | Proving changes across schema changes, renames and drops |
| Proofs | [receipts](receipts.md) | Authenticating outcomes, and key changes |
| | [key-index](key-index.md) | Proofs of absence and their cost |
| | [gossip](gossip.md) | Verifier gossip and detection times |
| | [recovery-authority](recovery-authority.md) | Who may make a node abandon history, and for how long |
| | [trust-anchors](trust-anchors.md) | Branch IDs, anchors and the trust period, which replaced that |
| | [second-verifier](second-verifier.md) | Testing the format documents with a JavaScript verifier |
| | [database-export](database-export.md) | Segments, the proof that there is no other table, and proofs from a backup |
| | [console](console.md) | The console, dispute bundles and SQL on exports |
| SQL | [sql-library](sql-library.md) | Defects and join planning of go-mysql-server, since removed |
| | [mysql-protocol](mysql-protocol.md) | Why the protocol server is our own |
| | [connection-dispatch](connection-dispatch.md) | A worker pool instead of a goroutine per connection |
| | [fast-path](fast-path.md) | Compiled plans beside go-mysql-server, since replaced |
| | [sql-sessions](sql-sessions.md) | Removing go-mysql-server; the plan cache; deferred writes and their thresholds |
| | [statement-cost](statement-cost.md) | Where a short statement's time goes, and the gain of each change |
| | [idempotency-without-trial-runs](idempotency-without-trial-runs.md) | Keys that committed without a request record |
| | [transaction-hints](transaction-hints.md) | The idempotency key, `BEGIN` and `COMMIT` without round trips |
| | [query-engine](query-engine.md) | Binding by slot, one join operator, plans without statistics; MySQL as an oracle |
| | [report-speed](report-speed.md) | Row decoding, iterator reuse and covered scans; cancellation and memory pools |
| | [expressions](expressions.md) | One evaluator for queries and replay; where MySQL surprised us |
| | [differential-testing](differential-testing.md) | A third server decides mismatches with MySQL; the join condition that the optimizer lost |
| | [named-locks](named-locks.md) | `GET_LOCK` across the nodes of a party |
| | [temporary-tables](temporary-tables.md) | Private rows in the ordinary operators, and what a transaction that reads them publishes |
| | [reporting-tools](reporting-tools.md) | Past states for whole connections, ODBC, the feed's snapshot, and logs without values |
| | [roles-and-read-only-nodes](roles-and-read-only-nodes.md) | Roles, client certificates and a node for reports, beside an earlier release |
| | [spilling](spilling.md) | Sorts, groupings and joins on disk, in their original order |
| | [scans](scans.md) | Aggregates, sorting, prefetching, parallel scans and large updates |
| | [client](client.md) | The Go package, and what real drivers found |
| | [import](import.md) | Resuming, reading files and speed |
