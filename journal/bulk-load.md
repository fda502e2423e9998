# Bulk loads

A load of the trade schema with constraints reached about 150,000 rows per second, so 2 billion rows would take four hours. The target is 500,000 on 8 cores per node.

## Compression

Zstandard took 4 of a verifier's 15 µs per row. These are one core's figures for the frames of a load, in ns per byte and as a share of the input's size.

| Encoder | Versions, 8 KiB | | Ledger, 256 KiB | |
|---|--:|--:|--:|--:|
| Zstandard, default level | 11.3 | 0.57 | 12.5 | 0.44 |
| Zstandard, fastest level | 6.9 | 0.59 | 6.9 | 0.45 |
| The same without entropy coding of literals | 3.4 | 0.75 | 5.7 | 0.52 |
| Huffman coding alone | 4.2 | 0.80 | 2.5 | 0.76 |
| S2 | 1.0 | 0.77 | 2.2 | 0.62 |
| S2, then Huffman coding | 4.7 | 0.61 | 3.9 | 0.53 |
| **Snappy's matches as Zstandard sequences**, in a second run in which the fastest level took 10.3 and 10.1 | 2.3 | 0.76 | 4.4 | 0.63 |

S2 would have been a second format, and `zstd -d` would no longer restore a sealed file. `fastzstd` keeps the format for 250 lines. Its frames of versions also decode five times as fast.
They are a third larger forever, so a node writes them only while it compresses more than 64 MiB/s, or while its replay is behind.
The rate alone was a wrong guess: a slow verifier stayed below it because of the slow encoder.
