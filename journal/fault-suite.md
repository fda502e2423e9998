# Fault suite

## Problem

The ledger already claims a serial order, but a check that trusts it would accept a server that reports wrong positions or
heights. The suite needs evidence that comes from clients alone.

## Choice

A search for a linearization is exponential in concurrent unknown outcomes, and reads at another party are not meant to be
linearizable. A bank invariant is cheap but misses write skew. Append-only lists give each key's write order and each read's
version, so dependency cycles are found in linear time. Only that design was built. Ledger positions and height labels are then
checked against the lists, not assumed. Transfers and reservations cover what lists cannot: guarded deferred updates and deletes.

A partition holds bytes and delivers them on healing, instead of resetting connections. A reset would tell both sides at once,
and would never deliver an old heartbeat late.

## Does it find defects?

Five defects were compiled into a server, one at a time, with `go build -overlay`, and run for 20 faults or fewer.

| Defect | Reported as |
|---|---|
| Replay ignores range reads | A dependency cycle of three transactions; 5 reservations with a limit of 3 |
| Reads never wait and are never labeled | Read-your-writes, bounded staleness and cut-off violations |
| The origin replies without waiting for its siblings | Read-your-writes violation |
| An unknown outcome is reported as error 1290 | A refused transaction's element in a final list |
| Replay ignores a repeated idempotency key | **Not found at first** |

Clients retried only after a failure, and no such retry applied twice in that run; the likely reason is that the origin answers
a known duplicate itself. Now one in eight autocommit writes is sent on two connections at once, and the defect shows within six faults.

## What it found

- A replica node with an empty disk accepted connections before it had caught up, and answered "Unknown database".
  Fixed in `a176183`.
- A leader that could send but not receive stopped commits for 2.4 s, above the 2 s target. It now resigns sooner.

Failures that were the suite's own: it ran DDL from a party that did not own the table; it did not expect the documented
refusal of a second concurrent schema change; it counted a true alarm about a file that it had damaged as false; and on a
machine whose ephemeral ports start at 16384, its proxies took the nodes' ports.

## Review of the checker

The alarm in that failed run was true: the suite had truncated the verifier's `table-4.offsets`, of 800 bytes, 1.7 s before
the alarm that named that file and length. But the new rule was too loose. A damaged file excused every corruption alarm from or about
that node, even before the damage or after the repair, and one skewed clock excused every clock alarm. Both rules now match the fault.

The review also found a product defect that the random faults had missed. A retry with a committed idempotency key, and
`LEDGER_OUTCOME`, answered from local state without waiting for a checkpoint or for the siblings. A cut-off sibling could then serve
an unlabeled read without the commit. `test/replica` reproduces it, and the checker now counts those answers as acknowledgements.

## Slow links

One node's clients went 37 s without a commit. The first guess, contention on rows, was not the main cause. On a loaded 8-core VM, a
600 ms round trip to the leader reproduced gaps of 20 to 27 s. Confirmations are then older than the 750 ms sibling window, so every
statement waits 1.2 s for a new one. A transaction takes 4 to 7 s, and the suite's index changes abort it. One of a node's two
clients times out after 1 s, and the other spends much of its time on reads.

A client that inserted into another table meanwhile committed at least every 3.1 s on every node, without an error. With the delay on a
follower it took at most 0.12 s. Because the log did not stall, this was first documented as a limit. That was wrong: in the next long run (seed 2),
two of 20 networks had a healthy node that committed nothing for 60 s, and one of those nodes was refusing writes as stale.

Log nodes now measure their round trips with the clock samples that they already exchange, and a slow leader hands over (`cc8fe6a`).
The rule compares nodes, because a fixed limit would move the leadership forever on a network whose links are all slow. The inserting
client went from 12-17 to 366-400 commits in 30 s; two of six nodes still refused some of its writes as stale. The same long run then
passed, and a slow leader cost at most 4.5 s.

Most of that was waiting for three samples, one second apart. The leader now uses its heartbeat rounds, five a second (7d925f8). Alone, that
would compare its new round trip with the followers' old ones, and move the leadership whenever the whole network slows down. So a leader that
seems slow samples at every tick, its followers do the same, and it decides after five rounds. At a 600 ms round trip the simulation has a
new leader within 2 s, and the one such round in a run of 120 faults took 1.5 s.

That run also failed twice on true alarms: the stricter rule did not expect the suffix that a replica node adds to a relayed subject.

## Heavy load

The suite committed a few hundred transactions per second, and a missing receipt had appeared only at 25,000. Pipelined replay,
the lock-free overlay, paced sync points and streams from followers then added paths that such a load hardly reaches.

More list clients would mostly add aborts, and lists cannot express deletes or sums. So a second test keeps those clients and adds a table
with a serial model. Every transaction on it has an idempotency key, so each outcome becomes known, and the checker can execute all
statements in ledger order. This check trusts the receipts' positions; the lists beside it do not.

Five more defects were planted, and each ran once against the default size of both tests.

| Defect | Light, 15 faults | Heavy, 3 faults |
|---|---|---|
| A batch sees only the newest of its uncommitted predecessors | Found | Found |
| A snapshot refresh ignores deletes in a range | Found | Found |
| A bulk write's last segment gets no index entries | Missed | Found |
| A scan skips the previous overlay while its sync point is incomplete | Missed | Found |
| Delete, insert and delete of a stored key leave no tombstone | Missed | Found |

The first version of the last defect was missed by the heavy test too, because it only wrote needless tombstones. In the first workload, 47 of 59 bulk writes
aborted against single-row upserts, so the two now overlap in few keys and bulk upserts use autocommit.

The clock rule had still been one flag for a whole run. It had a second gap: an active alarm suppresses later ones with the same subject, so
the checker could not even have seen a false alarm after a true one. It now derives the real time from the alarm's clock reading, and
acknowledges each alarm. The light run's 1,000 faults raised no clock alarm at all, so a new fault skews every verifier.

### A restart that lost its port

The long run failed in one of 20 networks: after installing a snapshot, a replica node exited with "address already in use". A separate goroutine closed the peer
listener. `Accept` fails, and a second `Close` returns, before the first has closed the descriptor, so the restart could bind
too early. The race predates the changes above; it needs that goroutine to be descheduled inside `Close`. Fixed in `8dfde85`, after which the same seed passed.

Failover times depend on the VM. An hour earlier, with seed 3, an instance that ran the networks faster had at most 0.6 s after a killed leader, 1.3 s after a pause, 2.1 s
after a partition and 3.0 s with slow links.

### Race detector

No run with race-detector builds of the nodes reported a data race. Those builds replay so slowly that not every run finished:

| Run | Result |
|---|---|
| Light, 2 networks of 30 faults, 32-core VM | Passed |
| Heavy, 3 networks of 18 faults, 32-core VM | The suite itself panicked after 35 faults, drawing two verifiers from one party. Fixed |
| The same on a loaded 8-core VM | All three failed, after 41 faults in total: a restarted node was still catching up after 60 s. Ordinary builds passed that seed on 32 cores |
| Light, 2 networks of 50 faults, loaded 8-core VM | One passed. The other reached the run's 400 s limit while reading its final state |
| Heavy, 3 networks of 6 faults, another seed, loaded 8-core VM | Passed |

The likely cause of the third is that replay is the bottleneck of those builds. Clients without think time then use all of it, and the log paces itself
only to the faster half of the parties. The guarantees now state that limit.

## Worker pool, early acknowledgements and parallel scans

The suite reached none of three paths: TLS connections on the SQL worker pool, scans of 12,288 rows or more, and the general path, whose
one query had moved to the fast path. It now has all three. Five more defects were planted, and each ran against the default heavy test.

| Defect | Result |
|---|---|
| A read does not wait for a batch that its node acknowledged on arrival | Found: a read 3 ms after the reply missed the commit |
| A parallel scan records no read | Found |
| A parallel scan skips its last partition | Found |
| A cached hint is used without its live bit | Missed. The tests of `internal/storage/state` find it |
| A range counts as empty before the last sync point if only its start was | The same |

Both scan defects were missed at first. The filter `id + 0 BETWEEN`, meant to prevent an index range, had sent the query to the general path.

A one-off test ran 32 connections, half with TLS, with fragmented writes, `LOAD DATA`, slow readers and `KILL`, and compared every echoed value.
It then exhausted the node's descriptors, and stopped the node while clients were blocked. It found nothing, also with the race detector.

### A flood before the first progress report

With race-detector builds, all of `test/` reported no data race, but the flood test failed: the log was 40,000 transactions ahead of replay,
with a limit of 22,945. A leader without any progress report does not limit ordering, and a node sent its first report with its next ping, up to 600 ms after
an election, or after replaying 256 KiB. Ordinary builds reached that size soon enough to hide the gap. A node now reports to a new
leader at once (`dcd6fc1`). All of `test/` then passed with those builds, and the long runs were repeated.

### Failover times on two VMs

The first light run (`510dcfc`) took 242 s, and two rounds with a killed leader took 12.0 and 7.4 s. They were in different networks and ended within 0.2 s of each
other. Just before them, the suite itself had needed 4 and 7 s to start a round. All five rounds above 4 s fell into the same 25 s. That suggests a stall of
the whole VM, but no host statistics were recorded, so the cause is unproven. The repetition, on another instance, took 181 s with at least
40 GiB of free memory, and a killed leader cost at most 0.7 s. The guarantees give both results.

## Upgrade

A network of commit `a63245f` ran `trade`, built an index, and lost all nodes to SIGKILL under load. Commit `b306206` opened its directories with
the same digests at 4,805 heights and the same 61,355 rows at a past height, on all four replica nodes. The old backup could be verified and extended. Each
release verified the old receipt and both releases' proofs, and replayed the whole ledger to the same digests. A network with nodes of both passed the benchmark's checks.

Of 6,193 statements on boundary values of 25 column types, two differed. `MIN` and `MAX` by group now print a `TIME(1)` with its fraction and the year 0 as
`0000`. A one-off script did all this, because a test would have to build the old commit. `test/upgrade` now opens recorded directories of each release instead.

The same script passed from `bca7945` to `a05a6a1`, with equal digests at 5,942 heights. Of 6,415 statements, 110 of them on a table large enough for parallel
scans, 26 differed. 25 were corrections of functions and types. The other was a new defect: `SHOW COLUMNS` printed the default `CURRENT_TIMESTAMP(3)` as
`current_timestamp3(NOW(6))`. It is fixed.

For a rolling upgrade under faults, `VINTERDB_TEST_BINARIES` named a wrapper that ran each node as `bca7945` until a fault restarted it, and as `dcd6fc1` afterwards.
Eight light and three heavy networks of ten faults each had no violation.

## After the last SQL fixes

The three long runs were repeated at `baa722f` with the same seed, and passed with 619,155, 833,705 and 1,672,043 transactions. A killed leader cost at most 0.7 s, and several faults at once 3.0 s.

## An independent check of format version 2

The suite passed on code with the defects below. Reading the source found all of them; each has a regression test.

| Defect | Why the tests missed it |
|---|---|
| An index scan did not record the lookup behind a value that had replaced a constant | It needs three statements on one column, and a rival write to the looked-up row |
| `SKIP LOCKED` in a view or a write recorded no range; with `OFFSET` it skipped rows twice | The generators have no locking clause but `FOR UPDATE` |
| `FOR UPDATE` moved to a snapshot in which its view had been replaced | The simulated node granted every lock at once |
| The refresh of an old snapshot compared a parallel scan's row count with a placeholder of 128 | The placeholder was safe until a later change removed the bound on the refresh's cost |
| A literal in a lookup's key expression entered the ledger | Only conditions and assignments were searched for thresholds |
| A read that waited for over 750 ms accepted the report of a sibling that had restarted meanwhile | The sibling simulation has no restarts, and its reads do not wait. This one was not reproduced on real processes |

A party node of the first release that was down during the activation never exited: it could not decode a group with batches of both versions, and
changed sources forever. The test of that exit had been replaced by one of the refused activation. Streams now end a group at a change of version.

No default network had three replica nodes per party, so the rule that skips one sibling never ran under faults. The activation scenario now has three.
A holder of a named lock is rarely paused for its whole lease there. In a separate run, a sibling took the lock 15.0 s after SIGKILL and 15.8 s after SIGSTOP,
and the resumed holder got error 3058 for COMMIT, an autocommit write and `ALTER TABLE`.

At cea4b5b, `go test ./test/fault -v -seed 9 -activation-faults 19` injected 42 faults and checked 45,717 transactions without a violation.

## A second independent check

It covers the changes from 1bad7f4 to bfee24c: parallel constraint checks, value hashes, covered scans, reused iterators and buffers, the packed ledger index,
archived results, late joins, acknowledgements after replay, and a client that moves its connections. Reading them found one defect, and no violation of a guarantee.
If `KILL QUERY` interrupted the parsing of a prepared statement of over 64 KiB, later executions repeated error 1317 (fixed in 1217419).

No limit, timing, workload or seed of a fault, upgrade or tamper test became less strict, and the frozen roots of version 1 are unchanged. One unit test had: it reopened
the store after an outage of the archive, which skipped the new retry delay. It again requires the open store to recover (f7af638).

The suite has no unique or foreign keys, no large values, no node of the first release and no Go client. One-off scripts covered those on real processes, at 8f638cc and 1217419:

| Experiment | Result |
|---|---|
| Version 1: one party on f674e1a and one on the new code. 460 random statements, most on ranges of 2,100 to 5,000 keys, with three unique keys, two foreign keys, two checks and values of about 8 KiB | Equal digests and outcomes at 425 heights |
| The same in version 2, with 407 statements, and replica nodes with 1 and 8 threads | Equal at 374 heights |
| Meanwhile, 144 covered, reverse and correlated queries in snapshots up to 6 s old | Equal to results computed from a full scan |
| 16 writers with the Go client, each reading after every commit, while three siblings were killed, paused or slowed 19 times | 42,384 commits, each applied once and seen by the next read |
| The same while two of three f674e1a siblings were upgraded | 73,120 commits, likewise |

Every run of the suite passed at its first attempt.

| Commit | Cores | Arguments | Faults | Transactions | Most receipts in a second |
|---|--:|---|--:|--:|--:|
| fde098b | 8, shared | `-seed 21 -activation-faults 19` | 45 | 41,999 | |
| 1217419 | 8, shared | `-seed 22 -run 'PowerLosses\|ShortRetention' -power-faults 6 -pruning-faults 3 -faults-per-network 3` | 9 | 15,398 | |
| f2a87d6 | 32 | Peak, `-seed 23` | 18 | 814,119 | 23,909 |
| 3d14f33 | 8 | `-seed 24 -run 'UnderFaults\|Activation' -faults 100 -activation-faults 75` | 175 | 92,187 | |
| bfee24c | 8 | Light: `-seed 25 -activation-faults 19` | 45 | 35,169 | |
| bfee24c | 32 | Heavy: `-seed 25 -run HeavyLoad -load-faults 54 -faults-per-network 18 -load-clients 100` | 54 | 406,343 | 6,394 |
| bfee24c | 32 | Peak: `-seed 25 -run HeavyLoad/network01 -load-faults 36 -faults-per-network 18 -load-clients 1000` | 18 | 647,095 | 23,328 |

The suite's output had not shown whether early streaming, deferred lookups and pruning took place, so it now counts them. A node's metrics restart with it, which makes
the first six rows lower bounds.

| Count at bfee24c | Light | Heavy | Peak |
|---|--:|--:|--:|
| Statements planned by the engine | 36,306 | 221,052 | 14,439 |
| Server retries | 782 | 1,396 | 188 |
| Early aborts | 78 | 305 | 5 |
| Commits in write slots | 1,575 | 46,966 | 55,362 |
| Lease requests | 873 | 3,860 | 2,372 |
| Batches prepared before their checkpoint | 42,964 | 121,965 | 4,991 |
| Commits with a lookup, which is deferred in version 2 | 641 | 1,655 | 460 |
| Replica nodes that pruned or joined without history | 7 | not recorded | not recorded |
| Kills and power losses during pruning, sealing or a join | 7 | 0 | 0 |
| Activations of version 2 with a killed leader | 1 | 0 | 0 |

So pruning and activation ran under faults only at light load. The peak run has one party, and reaches about half of the target rate.

### After the scrub and join fixes

Two fixes followed: 9120e9f for the scrub of a discarded table, and 7e02be0 for late joins. The last three runs were repeated once at b41aed5 with `-seed 26`,
on a 32-core VM, and all passed. Peak rates and the table of counts were not recorded.

| Run | Cores | Faults | Transactions |
|---|--:|--:|--:|
| Light | 8 | 45 | 35,725 in the power loss and activation scenarios; not recorded for the other three |
| Heavy | 32 | 54 | 473,479 |
| Peak | 32 | 18 | 805,085, of which 201,633 were refused |
