# Versions in a shared archive

## Problem

A party node kept every live version, at 220 to 330 B per row, and may keep about 3.5 B. [The experiments](cold-state.md) had chosen frames of 32 versions under nodes of level 10. Open were the objects' boundaries and names,
who writes them, and how a node stays within a limit. [Cold storage](../docs/internals/cold-storage.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Boundaries | The ledger's bases, as first specified; a partition by content; whatever the first writer chose | The last. It works below format version 4 and for existing directories, and a node on a low disk can write a small object at once. It costs up to eight requests per object to find one |
| Names | The hash of the content, as first specified; of the subtree's root | The root. A sibling knows the name from one tree node, and a joining node from its plan, without any record |
| The writer | A lease object; messages; a delay by rank | The delay. A race costs one upload. In a load of 20 million rows the verifier wrote all 1,233 objects, and the replica node none |
| Trust in a sibling's object | Its existence; reading all of it | Reading. Otherwise one node's defect would destroy the party's only copy |
| Upload | At eviction; at once | At once. Uploads are even, a sibling has minutes to write, and an outage leaves something to evict |
| The ledger and results | Shared objects; as before | As before: replica nodes prune them and only the verifier seals them, which already is one copy per party |
| Large values | Frames split at lower levels, as first specified; objects of values | Values. Whole versions would store a 1 MB value again for each update of a counter, which the quota does not charge |
| Frame cache | On disk; in memory | Memory. The machines have about as much of it to spare as disk |
| Hot tables | All tables go cold; small ones keep their live rows | The latter. System tables need it to start during an outage, and the segments existed |

Without a limit a verifier still seals whole files. Moving it to shared objects would upload all of its history again.

## Measurements

One party of a replica node and a verifier, each with `max_local_mib = 1024` and `cache_mib = 1024`, on SeaweedFS 4.18 with its data in memory. All ran on 14 cores of a 32-core VM whose load average was 50 to 110
from other work, so CPU times are high and rates are lower bounds. All are single runs.

    vinterdb dev --parties 1 --replicas 1 --log-nodes 1 --cache-mib 1024 --max-local-mib 1024 --archive-url s3://...
    vinterdb bench --constraints --rows 20000000 --rate 5000

| Local MiB at the verifier, at million rows | 2.6 | 4.4 | 9.6 | 12.4 | 15.8 | 19.8 |
|---|--:|--:|--:|--:|--:|--:|
| Recent versions and batches, which fill the target size | 477 | 503 | 468 | 475 | 443 | 461 |
| Directories and filters of base runs | 15 | 15 | 25 | 33 | 48 | 33 |
| Local index runs, bitmaps, tree nodes and key index | 39 | 44 | 46 | 32 | 43 | 19 |

No node refused a write. The load took 23 µs of CPU time per row at the replica node, which also ran the SQL, and 20 µs at the verifier, at about 80,000 rows per second. Eight cores would give the verifier 400,000.
Its profile: replay 27%, writing version objects 20%, sealing the ledger 20%, the key index 9%. Zstandard alone had 34%.
A later load of 8 million rows, with the faster sealing below and other changes, reached about 150,000 rows per second at 18 and 14 µs. That extrapolates to 430,000 on 8 cores for the replica node, and 570,000 for the verifier.

| 5,000 tx/s on 4 cores, µs per transaction | Replica node | Verifier | p99 of 2 s windows: median; worst, in ms |
|---|--:|--:|--:|
| 100,000 rows, no limit (control, two runs) | 369; 382 | 75; 84 | 6.4; 8.5, and 9.2; 40 |
| The same with 1,024 MiB: uploads, but no eviction | 378 | 86 | 10.2; 17 |
| The same with 128 MiB, two runs | 401; 385 | 143; 131 | 15; 537, and 13; 375 |
| The same on a `file://` archive | 331 | 112 | 15; 21 |
| 20 million rows with 1,024 MiB | 395 | 142 | 16; 21 |

Batches of one or two transactions dominate these figures, so they say little about 50,000 tx/s. The archive's client had about 13% of the replica node's profile at 20 million rows, a fifth of it for signing requests. Once rows are cold, 5% of the
transactions wait for the store, so the p99 is the store's. The two long stalls did not occur on `file://`, and no batch was slow then.

A replica node with an empty disk joined that state in 9.3 s: 2.9 s for the base, and the rest for the 36,000 heights after it.

## What went wrong

- **The first limit was only measured.** A catch-up wrote 8 MiB between two measurements, and replay's pipeline held 16 MiB more. Fetching now counts its bytes, and replay reads ahead by at most a 32nd of the limit. The pause between measurements
  was first 20 times their duration, which on a busy node included the wait for a core.
- **A verifier deadlocked at its limit.** It sealed only up to its key index's last manifest, which advanced only with more batches, for which it had no space. Excess batches are now sealed regardless.
- **A scan in the order of a random key takes a request per row.** The benchmark's check of 2 million such rows had not ended after 10 minutes. Scanning in version order when the order is free would make `LIMIT` and sums of floats
  depend on where rows live, and sorting large windows of entries helps only while a window exceeds a 140th of the table. So the check reads `LEDGER_CHANGES` instead.
- **That was still slow**: 12 readers thrashed the verifier's cache of sealed frames, which the shorter passes also emptied five times a second, to fetch batches for columns that the query did not read. Without both, reading all 20 million rows fell from an estimated 6 minutes to under one.
- **The conflict window's preload had never read anything.** It skipped superseded versions, and a predecessor is always superseded.
- **Sealing the ledger used one core** at the default level, about 3.3 µs per row, which would cap a load at 300,000 rows per second. It now uses the fastest level and up to four cores once the directory exceeds its target size.

## What 2 billion rows still needed

[A later run](large-state-run.md) has what was built from this list, and what remains.

| Need | Why |
|---|---|
| Witnesses, [since built](witnesses.md) | Every node waits for the store in replay. An archive that stops answering stalls its party for 5 s, and then each cold row takes a connection to another party |
| A verifier's join from a base | A new verifier still copies and seals all history, and so does its fork rollback |
| Schema jobs in version order | `CREATE INDEX` on a randomly keyed table takes a request per row at every node |
| A faster load | 14 µs per row at the verifier allow about 280,000 rows per second on 4 cores, or 2 hours |
| Room in the store | Replaced base runs stay for the trust period. With them the leaves took 133 B per row here, of which about 55 are current |
| A short `history_retention` on log nodes | They have no limit, and wrote 180 B per row |
| Countersignatures in the archive | They stay local, at up to 80 MB a day. That matters after months, not for one run. The quorum collector reads them under its mutex at any height that a peer names, so it must change first |
| A restore within the limit | It writes a complete directory first |
