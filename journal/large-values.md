# Storing large values once

## Problem

200 status updates of a row with a 1 MB attachment added about 200 MiB to every party node, because each version held the whole row.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Hash a large value separately, in format version 2 | The only option that avoids rehashing. It changes every proof, export and verifier, and a table's tree would have leaves of both kinds |
| A store of values by content hash | Needs garbage collection, and its own sealing, repair and transfer |
| References within one aligned block of 2,048 records | Pruning stays trivial, but an update on the next day copies the value again |
| **A reference to the key's previous version** | Chosen. Pruning already keeps the version that is live at its boundary, and that version has every value that later ones inherit |

## What shaped it

- **A repair overwrites records in place**, so it must reproduce their lengths. Sharing after a comparison of the two rows would depend on a predecessor that may itself be
  damaged. It depends on the version's own hashed set of written columns, and on the height from which the store shares.
- **A pointer to the first copy dangles after pruning**, and a periodic full copy would make lengths depend on the chain. Skip pointers have a fixed size, and any ancestor is a valid target.
- **The flag is in the record's length.** The payload's first byte was the obvious choice, but it is not authenticated and can come from a peer.
- **A reference has offsets and its own checksum.** Parsing the source record instead would let an 8 KiB row cost a read of 4 MiB.
- The last records of a dropped table lose their sources on a pruned node. The scrub skips them, and reads go to the verifier.

## Result

`TestStatusUpdatesDoNotCopyAnAttachment`: the whole state is 1,124,579 bytes on a replica node and on a verifier. The backup is 2.2 MB.

An update still reads, copies and hashes the value in memory, at about 4 ns per byte on a loaded 8-core VM (`BenchmarkUpdateOfLargeRows`). Hashing is only a quarter of that,
so a separate hash would gain little unless rows were also loaded lazily. A joining node stores up to 2,047 of each table's last versions in full.
