# Application SQL beside MariaDB

The target is twice one MariaDB server at SERIALIZABLE, with a p99 no higher. At 1bad7f4, `oltp_read_write` had fallen to 0.65 times f674e1a
([release-comparison](release-comparison.md)), and `tpcc` reached the throughput only at five times the p99: 994, 1,865, 3,074 and 3,985 tx/s at 33, 39, 59 and 159 ms with 12, 24, 48 and 96 connections.
MariaDB had 1,514, 1,841, 1,398 and 1,303 at 21, 31, 67 and 141 ms.

A temporary build timed every wait and had a switch for each mechanism. Unless noted, figures are single runs of 2 to 4 s on a 32-core VM, and `tpcc` has
6 warehouses with 300 customers per district. Instances differ by 50%, so compare only within a table.

## The regression

| Per commit of `oltp_read_write`, 64 connections, 1.53 attempts | ms |
|---|--:|
| Waiting for the end of a write slot, and for its replay | 11.5 |
| Ordering and replay | 8.0 |
| The client, and waking its threads and ours for 31 statements | 6.0 |
| Executing statements, retries included | 2.8 |
| Waiting for batches that the node had acknowledged before their replay | 2.0 |
| Waiting for the node's pending commits | 0.4 |
| Locks and leases | 0 |

We had suspected leases and pending commits. No lease is taken, and the waits for pending commits gain 4 to 5%: 4,501 and 4,424 tx/s against 4,309 and 4,195.

The cause was that only 3% of the commits used a slot. All others had read a contended row themselves, and so bypassed it. But those 3% kept the slots running, and two thirds of all attempts waited for one.

| Option | Result |
|---|---|
| No slots and no waits | 2,479 tx/s against 1,549 and 2,080. It would give up the targets for hot prices |
| Wait only on rows that a slot's write has aborted | Not built. Every new hot row would abort its readers twice, and sysbench's hottest rows would qualify anyway |
| Slots for a table while a quarter of its contended writes can use them | One write from a slot aborts several readers, and each abort counted in favor of slots. A commit still waited 0.2 to 0.7 times in a run's first seconds |
| The same while most can | Chosen: 0.03 times, and then never |

Siblings now acknowledge replay instead of arrival ([commit-path](commit-path.md)). Switching those waits off gave 2,711 tx/s against 2,479, and in `tpcc` with 48 connections 2,746 against 1,827.

## A statement's round trip

A statement of `tpcc` took about 250 µs, on MariaDB too. The server's share is 70 µs: 42 in the engine and storage, and 24 in socket calls.
The engine's profile is flat. Most of the rest is the time to wake an idle virtual CPU, on both sides.

| While a connection is between statements | 12 connections, instance A | 36, instance B | 36, instance C |
|---|--:|--:|--:|
| The worker sleeps | 871 | 2,629 | 2,635; 2,568 |
| Its thread blocks in `ppoll` on that socket, as with a thread per connection | 897 | | |
| Up to 4 or 5 workers poll their last socket | 1,428 | | 3,058; 2,857 |
| Up to 2 workers poll the shared epoll set. Chosen | | 2,781 | 3,054 |
| Up to 4 do | | 2,890 | 2,817; 2,710 |

More pollers shorten statements but lengthen commits, from 4.5 to 5.7 ms, because replay and the messages between nodes then wait for a thread. So a node with four threads
never polls. Polling the shared set serves any number of connections, and used 2.4 cores less than polling sockets. Instance A had 20% steal time, and on B the system calls were still under the dispatcher's mutex.

Polling may cost throughput on an oversubscribed host: with 10 to 50% steal time, `oltp_read_write` was about 15% below f674e1a, and without it 5%. We did not run that with polling off.

The first version lost requests. Enabling an inner epoll set again gives no edge to the outer one if the set is still on its ready list, so the last poller now checks for pending events.

## A commit

| Stage, `tpcc` with 36 connections | ms |
|---|--:|
| The oldest submission waits for the previous batch's checkpoint | 1.3 |
| Replication and sync, with three log nodes on one disk | 1.4 |
| Other hops | 0.5 |
| Replay | 0.9 |
| Siblings | 0.45 |

Submission pacing and the batch gap take none of it. Not waiting for the previous checkpoint made replication take 2.75 ms instead of 1.6, and lowered `oltp_read_write` from 1,939 to 1,644 tx/s.

## TPC-C at a 30 ms round trip

| Change | Writes/s before | After |
|---|--:|--:|
| One warehouse on three nodes: lease a `LIMIT` query by its parameters, because the head of a queue is another row after each holder | 160, on an 8-core VM | 231; 252 |
| The node's next waiter requests the lease while the holder's commit travels, and the holder of an awaited lock bypasses slots | 231; 252 | 310 |
| Eight warehouses: all of the above, and 12 threads instead of 4 in the load generator | 2,026 | 2,339 |

Deliveries of one warehouse run one at a time, so their 72 statements bound the rate. With 80 connections per thread, the generator coalesced its polls and a statement took 0.8 ms.
So part of the last row's gain is the generator's, and we did not measure that part alone.

`overload` showed 7.5 and 9.5% aborts, after 0 to 2.4% in earlier runs, which looked like a regression. On an 8-core VM, the ledger had exactly 95 aborts with and without these changes, all from the first attempts of the 96 clients.
The benchmark counts an abort when its transaction ends, which for some of them is after the warm-up.

## ORMs

`test/orm` replays what Django, SQLAlchemy and ActiveRecord send. On one connection, on an 8-core VM without polling, no query took more than 1.3 times MariaDB's time, and counts and joins took 0.4 to 0.8 times.
The gaps, by total time, were the commit, at 2.1 ms against 0.4, and 40 µs for every statement, pings included. Polling removed the second. The first is the table above.

The traffic has to be captured on VinterDB: Django sends `INSERT ... RETURNING` to a server that says it is MariaDB.

## What bounds the rest

MariaDB's `tpcc` waits for the warehouse row, which deferred updates avoid. The other two workloads give us no such advantage.
The shop is 70% reads, whose cost on both servers is mostly socket calls and wake-ups. In `oltp_read_write`, the [model](range-conflicts.md#the-bound) gives 49% aborts for twice MariaDB's rate
with 5 ms from a read to its position. One transaction in a hundred then needs seven attempts, and MariaDB's p99 has time for three. Meeting that target takes a commit well under a millisecond, or reads that are not validated.

## After the cheaper statement path

Statements became 24 to 47% [cheaper in the process](statement-cost.md), and these workloads gained nothing that exceeds the noise.
Three alternating runs of 5 s on the 32-core VM, with about 1% steal time or less. `tpcc` has 6 warehouses, and sysbench 200,000 rows. MariaDB ran beside each, six times.

| Workload, connections | 2eb96b3: tx/s | 86b47b33: tx/s | p99 ms | MariaDB on 24 connections: tx/s | p99 ms |
|---|--:|--:|--:|--:|--:|
| `tpcc`, 24 | 2,380; 2,272; 2,603 | 2,418; 2,602; 2,645 | 28-30 | 1,690-1,873 | 30-35 |
| `tpcc`, 36 | 2,869; 3,220; 3,359 | 3,199; 3,315; 3,495 | 34-38 | | |
| `oltp_read_write`, 48 | 2,965; 3,144; 3,183 | 2,904; 3,377; 3,327 | 52-60 | 2,516-2,893 | 28-32 |

`oltp_read_write` still aborts 43% of its attempts, against MariaDB's 8 to 9%.

## On sixteen cores

On ten cores, the seven nodes took 3.2 ms of CPU time per attempt of `oltp_read_write`, and sysbench 0.7. Statements were 29% of the nodes' time and their socket calls 12%. The rest was ordering, four replays and
the threads that 700 small batches a second wake. So even free statements would give 1.3 times the rate. [Timed polls](origin-cost.md) do not apply, because these requests wait too little for commits.

Only a sixth of the aborts were known at `COMMIT`, because the origin checks only reads by key. The commit "Report an applied conflict with a primary key range at COMMIT, without waiting for the ledger" also checked ranges.
With 24 connections it gave 1,968 and 1,972 tx/s against 1,748 to 1,899, but MariaDB beside it was 4% faster too. It was removed, also because such an error cannot name its position.
Waits within a party were not built: their [simulation](range-conflicts.md#scheduling-at-the-origin) gains 5%.

## Workers that block for the next request

On 16 cores a node has four threads, so no worker spins. Each request then woke the thread in Go's poller, which woke another to take its worker or its place. That was a fifth of a replica node's CPU time in `tpcc`,
against 38% for the statements. Now up to two idle workers block in `epoll_pwait` for 1 ms and keep their processors, provided that another processor is idle.

[An earlier attempt](origin-cost.md#tried-without-gain) had seen no gain in whole alternating runs. This time one network per variant stayed up on the same eight cores, and sysbench took turns among them.
Cells are medians of four turns of 1 s, on a busy Xeon VM. Each block of rows is one such comparison.

| tx/s, and the replica nodes' CPU µs per transaction | Control | One worker | Two | Three |
|---|--:|--:|--:|--:|
| Point reads, 1 connection | 10,808; 67 | 15,780; 39 | 16,674; 38 | |
| `oltp_read_write`, 3 connections | 384; 4,958 | 468; 4,269 | 462; 4,307 | |
| 12 connections | 701; 3,495 | 788; 3,617 | 783; 3,577 | |
| *Except after a handler has parked, which was chosen* | | | | |
| Serial commits | 602; 2,025 | 613; 1,971 | 541; 2,084 | 579; 1,977 |
| `oltp_read_write`, 6 connections | 744; 4,112 | 857; 3,598 | 864; 3,541 | 820; 3,578 |
| 18 connections | 1,053; 3,182 | 1,074; 3,228 | 1,154; 3,101 | 1,145; 3,109 |

Turns of one variant differed by up to 50%, so these do not rank the variants. The exception is a precaution: a parked commit has just woken the submitter, which another thread would have to steal, and that takes long on a host with steal time.
With 300 tx/s of its own clients beside many-origin replay, a node used 1.5% less CPU time than its sibling without the change, in two runs with swapped builds. A saturated node has no idle processor, so its workers do not block. No run on the full topology has isolated the change.

Whole runs of 3 s then alternated between the two builds. **The gain is 7% with four connections per node on a quiet machine, and none with more.** At 48 connections the change may cost 2%. Whole runs on the busy machine did not confirm the gain of the turns, and were lower in four of the six pairs below.

| tx/s | Connections | Before | After |
|---|--:|--:|--:|
| `tpcc`, 16 quiet EPYC cores | 12 | 1,078; 1,144; 1,132 | 1,209; 1,159; 1,251 |
| | 36 | 2,169; 2,244; 2,361 | 2,243; 2,324; 2,357 |
| `oltp_read_write`, the same | 12 | 1,193; 1,161; 1,201 | 1,329; 1,235; 1,280 |
| | 24 | 1,881; 1,876; 1,986 | 1,959; 1,947; 1,907 |
| | 48 | 2,244; 2,253; 2,337 | 2,232; 2,221; 2,197 |
| `oltp_read_write`, 8 busy Xeon cores | 6 | 753; 1,023; 954 | 1,021; 797; 789 |
| | 24 | 1,559; 1,698; 1,652 | 1,562; 1,541; 1,252 |

A later comparison on a quiet EPYC VM kept the change. Two networks ran side by side on 16 cores each and swapped them, five times. These are the medians of `oltp_read_write` on 100,000 rows, and the change won all fifteen pairs with up to 12 connections.

| Connections | 3 | 6 | 12 | 24 | 48 |
|---|--:|--:|--:|--:|--:|
| Without blocking workers, tx/s | 399 | 709 | 1,135 | 1,562 | 1,591 |
| With them | 421 | 743 | 1,182 | 1,565 | 1,509 |

On the earlier instance with under 1% steal time, MariaDB had 1,035 to 1,101 tx/s of `tpcc` on 12 connections, and 1,965 to 2,008 of `oltp_read_write` on 24. That made our ratios 1.2 and 1.1; with 2 to 14% they [are](../docs/reference/performance.md#beside-mariadb) 1.1 and 1.0.

A profile of all seven nodes at 24 connections had no safe change above 2%: statements took 28%, their sockets 12%, Go's scheduler and monitor thread 16%, and ordering, relaying and four replays most of the rest.

The commit is what remains. A trace of system calls shows no step of a lone commit's 1,550 µs above 200, except the sync with 380, and [none can be removed for much](process-budget.md#bounds).
A hot row's lock passes on once per commit, at the rate of serial commits: 464 per second with 12 connections on three nodes, against 445.

## Lock queues

With 768 connections that lock and update one of 1,000 Zipf rows, 6% of the transactions got error 1637. The hottest row commits once per commit latency, so nearly all connections queue for it, for about 2 s.
That was the limit, and the estimate gave the last holder half of the weight. With a limit of 5 s and a mean over 16 holders, none was refused, and the p99 stayed at 2 s.
The rate fell from 4,485 to 3,113 tx/s in single runs on a busy machine. A refused transaction was not repeated, so the first run did less of the hot row's work.
Passing a lock on before its holder's outcome would raise the rate, but would show a client a write that has no height yet.
