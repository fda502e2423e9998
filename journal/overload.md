# Priorities and shedding on a replica node

## Problem

At 2eb96b3 nothing on a node had priority. Three times the capacity gave latencies of 10 s and no error 1637, 64 reports made a node stale, and
9,500 TLS handshakes delayed commits by seconds. [Overload](../docs/internals/overload.md) has the rules that replaced this.

Figures marked *quiet* are three runs of `scripts/overload.py bin/vinterdb -- --constraints` on an otherwise idle 32-core EPYC VM, with the node on two cores, at the commit
"Shed statements that are known as long while many wait for a turn". All others are single runs on a shared VM whose speed varied threefold within minutes, so compare them only with the control beside them. Latencies are in ms.

## A burst at three times the capacity

The capacity is a closed loop of 1,000 connections. The burst lasts 6 s on 6,000 connections, between steps at half the capacity.

| Quiet | Capacity, tx/s | CPU µs per transaction | Committed in the burst | Its p99 | p99 of the second second after it |
|---|---|---|---|---|---|
| 2eb96b3 | 4,460; 5,550; 7,116 | 442; 351; 276 | 87%; 84%; 72% | 11,534-11,665 | 6,029-6,357 |
| All changes | 12,879; 12,353; 13,768 | 133; 136; 130 | 42%; 54%; 43% | 395-412 | 17-34 |
| Without hints for `BEGIN` and the key | 9,976; 10,752; 10,385 | 163; 157; 158 | 61%; 80%; 57% | 565-1,221 | 19-28 |
| Without the longer submission interval | 8,433; 7,870; 7,665 | 232; 250; 256 | 46%; 54%; 62% | 381-471 | 20-109 |
| With a `ROLLBACK` after each refusal | 11,551; 11,938; 15,387 | 154; 145; 110 | 24%; 31%; 29% | 410-430 | 18-40 |
| Clients retry within 100 ms, unthrottled | 11,457; 11,432; 13,785 | 152; 149; 121 | 22%; 26%; 25% | 10,158 | 7,438-7,569 |

The first row also lacks the other work on replay and SQL of that time. The node's own write and its read are its only load, so hints save 27 µs of each transaction that it originates.

**The target of 90% is missed.** A refusal needs a read and a write on the socket, and loopback runs the client's receive path inside that write. By the table a refusal costs about 30 µs, including
statements that the 6,000 connections prepared for the first time, and a bare round trip 16. With transactions of 130 µs, 90% allows 6. Every saving per transaction makes the share worse.

| Change | Effect by itself |
|---|---|
| A refusal rolls back, and says so with SQLSTATE 40000 | From 24-31% to 42-54%. Refusing only the statement had cost a second round trip |
| The submission interval follows the queue's delay | The capacity rises by three fifths. Without network delay few commits are pending, so the node signed, replayed and attested a batch for every few transactions. With a distant log the interval is already 4 ms, so expect much less |
| Shedding starts at once if the queue doubles | The burst's p99 fell from 432 and 399 to 186 and 195, and its first second's from 460-480 to 240-290, on one core with text statements. Those runs committed 37%, 56%, 74% and 74%, which is within the VM's noise. Refusals took 100 to 122 at the p99 |
| The Go client sends 1.2 attempts per accepted one | 5,000 retrying connections on one core commit 78% of the capacity instead of 36% |

Limiting refusals to a tenth of the CPU time would keep 90% for any client. It was not built: the pool then fills with requests that wait for their refusal, and the backlog only moves into the client.

### What must not be shed

- **Stalls.** A threshold on the wait alone refuses after every pause. The detector therefore asks whether the queue drains. Pauses of 100 to 300 ms at 5,000 and 6,000 tx/s on one core gave no refusal.
  One of 500 ms gave none before the rule about doubling, and 1,384 in the one run after it, when the backlog was about as large as the pool.
- **A pool that only keeps the node busy.** With open transactions first, all of a closed loop's queueing falls on its first statement. The first version refused 6,218 and 17,710 attempts of 1,000 connections in 6 s, without any gain. Hence the 150 ms.
- **Late replay.** Shedding on it would refuse a party's commits because of another party's flood. The log's throttle names the right party.

## Reports

One node on four cores takes 500 commits and replays 2,000 more per second, while C connections aggregate a million rows in a loop.

| C | Commit p99 at 2eb96b3 | Reports in 8 s | Commit p99 with turns | Reports in 8 s |
|--:|--:|--:|--:|--:|
| 0 | 2.1 | | 4.2 | |
| 1 | 5.6 | 12 | 6.5 | 10 |
| 4 | 54 | 41 | 7.7 | 20 |
| 64 | 4,974; 84% refused as stale | 64, in 11 s | 8.7 | None within 13 s |

Reports pay for it: they get about two cores instead of three, because one stays free for the network poller, and equal shares make 64 of them all end late.

Slots that a statement holds were not built, because every wait for a client, a lock or the disk would have to release them. A turn expires instead.
The first rule started a turn only if it left a processor idle. That kept the node at 2.5 to 2.8 busy cores, against 3.0 to 3.1 when a turn may take the last idle one.

Statements of a few milliseconds then queued behind the scheduler, where the dispatcher could not see them. Three times the capacity of a range sum, on three cores, beside 200 inserts per second:

| | p99 of the sums | Inserts |
|---|---|---|
| 2eb96b3 | 9,016, and timeouts | p99 10,235, and timeouts |
| Turns | 8,695, and timeouts | p99 221; 11% refused |
| Also refusing statements that were long last time | 677, at about the capacity | p99 96; none refused |

## Handshakes

9,500 TLS connections open at once on two cores, beside 500 commits per second.

| Certificate | Highest p99 of a second at 2eb96b3 | All connected after | With turns | All connected after |
|---|---|--:|--:|--:|
| ECDSA P-256, observer's pool opened in advance | 307 | 3.9 s | 34 | 6.8 s |
| RSA 2048, observer's pool opened on demand | 6,660; the node became stale | 7.1 s | 38 | 17.0 s |

A connection that opens during the flood waits behind it, for 5.6 s in one run. A semaphore around the whole handshake would let silent clients hold it, so only the computation after each read takes a turn.

## Slow nodes

Three replica nodes on one core each serve a pool of 900 connections that is used in rotation. One node pauses for 300 ms of each second.

| p99 of each second, from the fifth after the fault began | |
|---|---|
| No fault, two runs | 8-16; 3-17 |
| 2eb96b3 | 167-334 |
| With withdrawal, two runs | 10-18; 6-9, after a second at 40 and 27. Each of the node's 300 connections got error 1290 once |

Go's `database/sql` hid the fault in our first attempt, because it reuses the connection that returned last. A node that ran 5 ms of every 10 at 15,000 inserts per second was not late enough to withdraw:
most seconds had a p99 of 28 to 42, against 22 to 37 without the fault. In a run near saturation it withdrew, and returned after 4 s because its siblings had become late. **Half speed is therefore not shown to meet 1.25 times the control.**

- **A long queue is no evidence of a slow machine.** An overloaded node with idle siblings would withdraw from clients that know only it. So the nodes compare their replay time for the same transactions.
  On a VM with much steal time that still withdrew an overloaded node once, and the margins were then widened.
- **Closing right after a reply** would spare the error, but break `LAST_RECEIPT()` after `COMMIT`. Closing a connection in use makes its next write's outcome unknown. So only idle ones are closed silently.
- The fault suite once lost an idle connection to a node whose fault had already ended. Moving clients now needs a slow last period and eight connections.

**Evicting every client lost.** At full size it refused the benchmark's checks, and it would have refused any program with one DSN, which 2eb96b3 served. A node cannot tell whether a client knows another node,
so the client now says so with a connection attribute, or reads `LEDGER_IS_SLOW()` and moves by itself. The table above predates that, and needs the attribute for a plain pool.

**Withdrawals alternated with the siblings' health.** The two [full-size runs](full-size-runs.md) logged 501 changes of state on 79 nodes, of which 235 began a withdrawal.

| The withdrawal ended because | Count | Median time since the previous change | Withdrew again | Median time until then |
|---|--:|--:|--:|--:|
| No sibling was healthy | 88 | 2.6 s, or 6.2 s while moving clients | 83 | 6.7 s, or 0.8 s to move clients |
| The node had recovered | 147 | 5.1 s, or 9.2 s while moving clients | 73 | 74 s, or 10.6 s to move clients |

So the node's own threshold has enough hysteresis, but a sibling's health had none. A withdrawal now outlasts it by 10 periods. That is not measured at full size.

[Slow machines](slow-machines.md) has the design that replaced these thresholds.

## A client that follows the accepted rate

The client refused each attempt with a probability that remembered the burst. So after it, only half of a load at half the capacity was sent for two seconds. It now limits the rate instead.

One node on one core of a shared VM, 5,000 connections, three times the capacity, one or two runs each. Each row adds to the previous ones.

| Change | Committed | p99 | Committed in the second second after the burst |
|---|--:|--:|--:|
| None | 67%; 74% | 285; 242 | 47%; 49% |
| A rate limit of 1.1 times the accepted rate | 86%; 85% | 385; 383 | All |
| The node stays overloaded for 1 s after a refusal, instead of 200 ms | 91% | 209 | All |
| Open transactions get a head start of 150 ms in a long queue | 106% | 164 | All |

The rate limit alone made the p99 worse: in its pauses the node left the overloaded state, and the queue had to reach 150 again. A whole second would shed the backlog of a stall soon after a burst, so it became 500 ms.
The shares exceed 100% because three quarters of the reads that follow the commits are refused too.

For a client that does not throttle, a refusal cost 16 µs, of which 11 were its read, write and poll in the kernel. With transactions of 92 µs, even a refusal without any other work would leave 73%.

## Cheaper and earlier refusals

A profile of the burst on one Xeon core had 47,000 requests per second, of which 35,000 were refused.

| Part of a refusal | µs |
|---|--:|
| `sendto`, including the client's receive path and its wake-up | 6.2 |
| `recvfrom` | 2.2 |
| `epoll_pwait`; delayed acknowledgments | 1.0; 0.9 |
| The dispatcher; the command | 1.4; 2.3 |

If a transaction takes *T* and a refusal *r*, three times the capacity commits (*T* − 3*r*) / (*T* − *r*) of it. So 90% needs *r* = *T* / 21, or 3.7 µs here, and the kernel alone takes 10.
We still tried both remaining ideas. These are three runs of `scripts/overload.py` with steps of 4 s. In the first of them, steal time lowered the measured capacity, which inflates the share.

| Variant | Committed, unthrottled clients | Throttling clients |
|---|---|---|
| Control | 90%; 105%; 54%, of 3,600; 9,300; 11,900 tx/s | 110%; 110%; 102% |
| "Refuse after 10 ms in a long queue of an overloaded node", which avoids the delayed acknowledgment | 75%; 64%; 69% | 90%; 100%; 91% |
| Also "Try refusing an overdue execution before its parameters are decoded" | 73%; 62%; 38% | |
| The same after 1 ms | 61%; 69%; 60% | |

Neither gains more than the noise, and the shorter wait costs throttling clients a tenth. Both were removed. **Only a client that stops sending can meet the target.**

## A busy party with a slow node

In the [last full-size run](full-size-runs.md#with-slow-nodes-judged-against-their-siblings), the busiest party had a p99 of 2.4 s and no refusal. We first took that for a fault of shedding. But a node sees only one request
per connection: its own queue stayed below 50 ms, and the seconds passed in the generators' queues for a connection. The nodes' logs showed where that backlog came from.

| Second of the step | Event | The party's commits, of 12,500 per second |
|--:|---|--:|
| 0 | One node is slow, and sends all its clients to the other two | 12,000 |
| 7 | One of those, whose clients raise its replay cost, sends all of its own to the third, where requests already wait for 12 ms. A saturated node completes about 250 logins per second | 7,400 |
| 8 | Both stop moving clients. The backlog takes 8 s to drain | Up to 17,900 |

Now a node starts to move clients only if its delay is four times a sibling's queue, and the Go client opens at most about eight connections at a time. `BenchmarkBusyParty` has the same shape.
These are three runs in which both builds ran at once, on a VM that lost a third to a half of its CPU time to steal time. The two changes were not measured apart.

| p99 | Without the fault | Its first 8 s | The next 8 s |
|---|---|---|---|
| Before | 258; 348; 10,158 | 1,679; 6,423; 7,078 | 4,522; 3,015; 9,699 |
| After | 247; 220; 864 | 496; 1,876; 1,581 | 705; 1,155; 1,729 |
| One run without steal time: before, at 17,500 tx/s | 83 | 651 | 422 |
| After, at 15,800 tx/s and with other changes to replay and SQL | 82 | 229 | 116 |

Shedding on a standing queue of 50 ms was not built. A node cannot tell such a pool from a closed loop, for which refusals gain nothing.

## Schema jobs

A job's driver asked for a step every 2 ms, so only the steps' ledger time paced it. It now pauses for up to ten times that, in proportion to replay's load. Only the load is visible to the job's party: the saturated node may be another party's.
Stopping altogether was rejected, because a flooding party could then hold every job at the 5,000 rows per second of unrequested steps.

| `BenchmarkSchemaJob`, on the same VM | A saturated node's rate beside `CREATE INDEX` | The job, of which the first 5 s are under load |
|---|---|---|
| Before | 70%; 77%; 62% | 7.5; 6.6; 9.0 s |
| After | 85%; 88%; 69% | 9.0; 9.7; 10.6 s |
