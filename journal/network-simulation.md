# Simulating the whole network

## Problem

Of 504 bugs, 62 were in fork recovery and membership, and only the log's consensus ran in a simulator. The fault suite has no dishonest node, admission or recovery.
It needs minutes of real time on many cores, a kill loses no write, and a failure cannot be repeated.

## Options

| Option | Result |
|---|---|
| Rewrite the protocols as state machines without I/O, for the log's simulator | Not tried. It repeats exactly, but covers only what has been rewritten, and most bugs lay between components |
| The production code under `testing/synctest` | Chosen. The product needed about 200 changed lines: `nodeconfig.Machine`, a MySQL server without epoll, and the mutexes below |
| A workload and checks of its own | Rejected. The fault suite now reaches its nodes through `fault.Backend`, and both share clients, rounds and checks |
| All seeds in one process | Rejected on reading the code: the shared zstd encoders own channels, which belong to the first clock that uses them. A process per seed also survives a panic or a stopped clock |
| Pebble's `MemFS` as the disk | Rejected on reading its source. Its crash image counts all surviving data as synced, so a kill cannot be followed by a power loss, and each sync copies the whole file |
| Disk operations that take virtual time | Not built. The stores hold mutexes across their syncs, rightly, and a waiter would stop the clock. Faults strike at a chosen disk operation instead |

A goroutine cannot be killed. A killed node loses its sockets, its machine continues on a copy of the disk, and the old goroutines shut down unobserved.

## Cost

A virtual second took about 0.2 s of one core, at 50 transactions a second. In a profile of one seed, TLS handshakes took 20% and checking signatures about 20%; nothing else stood out.
The clients think 300 ms longer than in the fault suite, because each batch is signed, verified and replayed up to 17 times in one thread.

## Mutexes that stopped the clock

`synctest` advances time only while every goroutine waits for a channel, a timer or a condition. The watchdog's dumps showed:

| Mutex | Held across | Change |
|---|---|---|
| `Subscriber.recordContact` | A survey of the peers | `notify.Mutex`, whose waiters honor their context |
| `transport.Conn.writeMutex` | A write to a full socket | `notify.Mutex` |
| `state.Store.pruneMutex` | A repair from a peer | `notify.Mutex`; pruning has to wait |
| `verifierclient.Client.mutex` | A read of pruned history, in the path of every receipt | [A bug](bugs/old-statement-reads-pruned-history.md), fixed |
| Pebble's, after a failed manifest write | Forever, on purpose | None; Pebble has since left the write path |

## Repeating a seed

The plan was to pass seeded random sources to the nodes. They would not have sufficed: the runtime draws the order of `select` cases, of map iteration and of simultaneous timers from a source
that no program can seed. So only `crypto/rand` is seeded, by `testing/cryptotest`, and a script builds the test with an overlay on the runtime, which also seeds `math/rand/v2`.

| Step | Seeds whose two runs had identical logs |
|---|---|
| One thread, seeded network, disks, faults and `crypto/rand` | 0 of 3; the times differed within the first seconds |
| The runtime's random source is a counter, nothing preempts, and the collector runs only while all goroutines wait | 2 of 6 |
| Also equal addresses, by a collector that stops the world and no other allocation | 1 of 3. A wrong guess: a trace showed that addresses can differ before the test starts. It was not committed |
| Instead, a pointer is hashed as the order in which it was first hashed | 4 of 4 |

Maps with pointer keys, such as a node's connections, were the last source of differences.

`go test` keeps the unmodified runtime, because the script edits the runtime's source by pattern, and a Go release can break that. It then stops with the pattern's name.
