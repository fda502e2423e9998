# Snapshot transfer and repair

A node with an old or empty disk must get the state from a peer that may lie. The digest covers versions and bitmaps, but not the
indexes, and a falsified index gives wrong query results.

| Option | Problem |
|---|---|
| Copy the files | Fastest, but checking the indexes, removed entries included, is as much work as building them. Nothing is usable or known to be right until the end, and two peers' Pebble files cannot be mixed |
| Only the live rows and the conflict window | Time follows the rows, but the node could not answer `AS OF`, prove history or rebuild the key index, so nodes would no longer be interchangeable |
| Versions and outcomes by height, applied through the ordinary writer | Time follows the versions |

Only the third was built (de1923a). One mechanism gives transfer, resumption, a change of peer, backup and rollback after a fork.
Exporting and importing a million inserted rows with one secondary index took 4.4 s on one goroutine of a loaded 8-core VM, against
20 to 35 µs of CPU to replay a transaction. Extrapolated, 16 billion versions take about 20 hours, and so does a rollback. Undoing
the newest versions in place would make a rollback proportional to the discarded branch; we left it out because it must also undo
index backfills exactly.

The first plan compared the digest after applying a height. The writer cannot roll back, so each lie would have forced a
restart. Hashing the versions before applying them doubles the hashing but leaves the store untouched. A fuzz test checks that no
stream produces the error class that makes a node delete its state.

## Repair

Log files depend only on their records, so they are equal on all nodes and a damaged range can be overwritten. The patch is
checked against the node's own version root, so it needs no statement. The peer is not trusted for the file offset either: it comes
from the intact record before the damage.

Result records contain row counts, which no hash covers, and Pebble files differ between nodes. Damage there rebuilds the whole state.

A scrub of a million rows with one secondary index took 2.3 s unthrottled.
