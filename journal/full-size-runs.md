# Where the time goes at full size

The main job's topology: 40 parties with three replica nodes and a verifier on 4 cores each, five log nodes in three sites, and 10,000 connections, on 166 shared VMs that
were not screened. Their traffic passes through tunnels that use the VMs' cores. [benchmark.md](../docs/reference/benchmark.md#where-the-time-goes) has the commands. Times are ms.

## At 2eb96b3

One run each, on 50,000 loaded rows.

| Offered tx/s | `trade`: committed | p50 | p99 | `--constraints`: committed | p50 | p99 |
|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 9,998 | 55 | 97 | 10,010 | 58 | 169 |
| 30,000 | 29,945 | 70 | 344 | 29,928 | 72 | 309 |
| 50,000 | 49,972 | 70-78 | 209-251 | 46,620 | 119 | 7,078 |

At 50,000 tx/s of `trade`, the floor's p50 was 39. Ordering took 30.6 beyond the round trip at the median machine, and only 15.1 of that were in a measured stage.
With one real party and 39 emulated ones it took 9 to 21. A replica node of the busiest party needed an extrapolated 48 µs per transaction at 100,000 tx/s with constraints, against an estimated limit of 14.5.

## With every stage measured

**Question.** Which hop has the unmeasured 15 ms, and why do emulated parties not show them? Only 160 real nodes produce their heartbeats, reports, tunnels and relays.
