# Snapshot transfer and repair

A node with an old or empty disk must get the state from a peer that may lie. The digest covers versions and bitmaps, but not the
indexes, and a falsified index gives wrong query results.

| Option | Problem |
|---|---|
| Copy the files | Fastest, but checking the indexes, removed entries included, is as much work as building them. Nothing is usable or known to be right until the end, and two peers' Pebble files cannot be mixed |
| Only the live rows and the conflict window | Time follows the rows, but the node could not answer `AS OF`, prove history or rebuild the key index, so nodes would no longer be interchangeable |
| Versions and outcomes by height, applied through the ordinary writer | Time follows the versions |

The third was built first (de1923a), and replica nodes later got [the second](pruning.md). One mechanism gives transfer, resumption, a change of peer, backup and rollback after a fork.
Exporting and importing a million inserted rows with one secondary index took 4.4 s on one goroutine of a loaded 8-core VM, against
20 to 35 µs of CPU to replay a transaction. Extrapolated, 16 billion versions take about 20 hours, and so does a rollback. Undoing
the newest versions in place would make a rollback proportional to the discarded branch; we left it out because it must also undo
index backfills exactly.

The first plan compared the digest after applying a height. The writer cannot roll back, so each lie would have forced a
restart. Hashing the versions before applying them doubles the hashing but leaves the store untouched. A fuzz test checks that no
stream produces the error class that makes a node delete its state.

## Speed of a copy

A backup of two million rows, a million of which were indexed a second time by `CREATE INDEX`, on an 8-core VM at a load average of 10 to 26:

| Step | Seconds, two runs | CPU seconds |
|---|---|---|
| Before | 12.7; 12.9 | 19.8; 19.7 |
| No lookup for a key's first version; authentication on its own goroutine (6d797a6) | 9.1; 9.0 | 13.3; 13.5 |
| No secondary indexes in a backup (fb6ace1) | 4.4; 5.9 | 7.0; 6.6 |

The ordinary writer looks every key up to find its predecessor. That was 23% of the profile, and it is needless here: the version says that it
has none, and the result root has authenticated that. It also spares a large table with random keys its filter. Authentication was 6%. The two
changes were not timed apart. Heights move to the applying goroutine in groups of 256 KiB, because most heights take less time than a wake-up.

A backup is only ever read by height, so it needs no secondary index. Its directory is called `history`, not `state`, so that a node cannot be
started on it by mistake. We overlooked that the first release would add an empty `state` to such a backup, which then hid `history`; a file of that
name now makes it fail instead. Storing the raw stream would be faster still, but would be a second format with its own recovery.

A node on an empty disk needs the indexes, and gained only the first step: 12.5 and 12.4 s became 8.8 and 10.0 s. What remains is mostly
inserts into the in-memory indexes, on one goroutine per table.

## Repair

Log files depend only on their records, so they are equal on all nodes and a damaged range can be overwritten. The patch is
checked against the node's own version root, so it needs no statement. The peer is not trusted for the file offset either: it comes
from the intact record before the damage.

Result records contain row counts, which no hash covers, and Pebble files differ between nodes. Damage there rebuilds the whole state.

## Scrub

A scrub of a million rows with one secondary index took 2.3 s unthrottled. The estimate of three weeks for a pass at full size, at 2% of the
time, was far too low, because those rows were cached. At 180 million rows under a 2 GiB limit, rehashing took 0.77 µs per version, but the index
scans took 94 µs per row: 1 to 2 µs per entry where an index follows the order of insertion, and 69 to 191 µs where it does not. That is 60
hours of work at 2 billion rows, or four months at 2%, and each restart began again.

The scrub now works for the share of time that finishes in a week, up to a third, most of which is waiting for one disk read (a82f7be). It saves
a cursor every minute. The cursor holds the Merkle frontier of the checked prefix, so a resumed pass still ends by comparing the root, and for
an index the height and the entry count, so it still compares the count. A pass shorter than a minute saves nothing, so a small node still
finds an edit made while it was stopped within seconds.

Comparing an order-independent hash of the index with one of the live versions would need only sequential reads. We did not build it: the
bitmap changes during a pass of hours, and a false mismatch deletes terabytes of state.
