# Read-your-writes across a party's three nodes

A client that commits on one node and reads on another must see its write unless the read is labeled stale. The client
carries no token, and the three nodes have no consensus among them. The options below were reasoned about; only the last was built.

| Option | Normal cost | With a sibling down |
|---|---|---|
| Each read asks the log leader for its height | One wide-area round trip per transaction start, doubling a 30 ms commit | The same |
| Majority: a commit waits for one sibling, a read asks one sibling | A local round trip per read | Fine with one down; a lone survivor cannot answer |
| Pairwise leases | Idle renewal traffic | A missing lease cannot tell dead from cut off, so all reads go to the log |
| Commits wait for all siblings, bounded by the 2 s staleness limit | One small frame per batch and sibling | Every commit takes 2 s |
| **The same with a 750 ms window, and a mark in the ledger for a late sibling** | The same; reads pay two atomic loads | Commits wait up to 750 ms for about a second, then run at full speed |

The ledger is the arbiter that the three nodes otherwise lack. A node that is fresh has seen its own mark, and removing the
mark takes effect at one height for everyone. `internal/replica/sibling` has the argument.

A sibling acknowledges when it has *applied* a batch, not when it has received it. Receiving would answer commits sooner, but
every read under load would then wait for the batch being applied.

The window is three and a half heartbeats. A shorter one would block reads on every late heartbeat at a 40 ms round trip.
The cost of the design: during a log failover, reads wait from 750 ms until the new leader's heartbeat or the 2 s stale label.

A seeded simulation of the rule finds no missed write in 100 seeds, and finds them at once if the reader ignores its mark.
