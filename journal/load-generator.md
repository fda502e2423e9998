# Load generator

## Problem

The generator must drive 100,000 `trade` transactions per second over 10,000 connections, often on the servers' own
machine, and check a 30-minute run in bounded memory. One transaction with its read takes 3.6 round trips.

## CPU per transaction

The first estimate was 15 µs per round trip, so about 55 µs per transaction. It was wrong: on these VMs, waking another
thread costs more than the system call that causes it. The first version, one goroutine per connection on go-sql-driver
below `database/sql`, spent 259 µs against MariaDB with 16 connections and 194 µs with 256 (8-core VM, shared). The
profile showed 69% in system calls, 19% in futex calls alone. `GOMAXPROCS=2` lowered it to 126 µs, which pointed at the scheduler.

The second version runs the same client code as coroutines on a few epoll loops. That removes the failed read before each
reply, the deadline timers and the goroutine wake-ups. A busy loop sleeps 200 µs between polls instead of blocking, so the
server's writes wake nobody. Loops with fewer than 32 connections still block, because the delay would lengthen a
locking peer's critical sections and distort the comparison. The loops and the polling were not measured apart.

32-core VM, one party with 4 cores per node, 1,536 connections, closed loop, one 6 s run each:

| Generator | tx/s | Generator µs | Replica µs |
|---|--:|--:|--:|
| Goroutines (`63208c4`) | 36,046 | 170 | 86 |
| 8 event loops (`bbebf93`) | 41,750 | 113 | 81 |
| 6 event loops | 38,372 | 104 | 84 |
| 3 event loops, saturated | 31,698 | 96 | 94 |
| 6 event loops, 10,000 connections, open loop | 30,148 | 136 | 105 |

So 100,000 tx/s needs about ten cores, more than intended. In a profile of the second version on the shared VM, 62% is
kernel time, most of it loopback TCP, and the rest is spread over the driver. Pipelining the statements of a transaction
would cut the system calls, but ordinary drivers do not pipeline, and the server would look cheaper than it is.

## Checks in bounded memory

A set of acknowledged keys would take gigabytes. The generator keeps a row count and a sum of row hashes per table, the exact
balances and stock levels, and one bit per ledger position with a hash sum per 16,384 positions. After the run it streams
the tables and the ledger and compares. The cost is that a failed `rows` check names a table, not a key.

Each new pair of batch and origin needs three or more signature checks, estimated at 0.3 ms, which at 6,000 submissions per
second is two cores that a peer's clients do not spend. So all receipts are compared with the ledger, a uniform sample is
verified after the run, and `--verify-all-receipts` is for runs in which correctness matters more than the figure.
