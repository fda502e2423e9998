# Storing large values once

## Problem

200 status updates of a row with a 1 MB attachment added about 200 MiB to every party node, because each version held the whole row.

## Options

The last was built first, and the first [later](#hashing-once).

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

A joining node stores up to 2,047 of each table's last versions in full.

## Hashing once

We first estimated hashing at a quarter of an update's cost. A profile of a running node showed half. A version now carries the SHA-256 of each large value, and its leaf omits the values.

- **A flag in the version says so**, not the batch's format version. Scrubs, repairs, segments and proofs hash a version without knowing its batch, so none of them changed.
- **The hashes are in the encoding.** A cache would miss after each restart or join. `HashVersion` trusts none of them; only the writer does, for a value that equals its predecessor's.
- **An invalid encoding is hashed behind a prefix.** Otherwise the encoding without its values would have the same leaf, and a peer could offer it as a repair.

An update still loads and copies the row in memory. Avoiding that needs rows with holes in every decoder, for a cost that the 48 MiB limit already bounds.
