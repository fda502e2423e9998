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

One run of 30 s of `trade` and one of 25 s with `--constraints`, at 50,000 tx/s, at bbebee49. That commit has the stages and the first index runs, and no change of the protocols.
The coordinator's report, with the overall percentiles and the checks, exceeded a limit when the files were collected and was lost. These figures are the machines' own.

| Phase, mean per machine | `trade`: half of the machines | 90% | Last | `--constraints`: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| `queue` | 2.9 | 3.2 | 3.4 | 2.6 | 2.9 | 3.8 |
| `submit`: to the leader, and into a batch | 7.1 | 8.8 | 10.6 | 14.6 | 17.2 | 30.8 |
| `replicate` | 12.5 | 13.2 | 14.0 | 34.0 | 36.2 | 53.3 |
| `announce`: the checkpoint, to a follower | 3.3 | 4.1 | 5.8 | 13.9 | 17.1 | 20.2 |
| `send` and `deliver`: to the party | 2.4 | 5.5 | 23.3 | 8.4 | 14.1 | 47.8 |
| `propagate`: the round trip | 30.8 | 40.9 | 42.3 | 31.9 | 42.1 | 69.0 |
| `replay` | 3.3 | 13.5 | 318 | 18.5 | 101 | 1,822 |
| `siblings` | 5.2 | 11.8 | 30.3 | 8.8 | 26.7 | 75.9 |
| Whole transaction, p50 | 71 | 95 | 5,014 | 186 | 4,391 | 9,830 |
| Whole transaction, p99 | 141 | 807 | 5,603 | 746 | 5,931 | 10,420 |
| The floor, p50 and p99 over all machines | 37, 70 | | | 43, 136 | | |

The machines committed 50,196 and 46,723 tx/s.

| `trade`, median machine | Cores computing | In the kernel | Other processes, mostly the tunnel | Steal | Share of time with a task waiting for a core | For the disk | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Log leader | 0.74 | 0.65 | 1.88 | 1.70 | 33% | 5% | 45 |
| Log follower | 0.65 | 0.49 | 1.08 | 1.24 | 11% | 3% | 148 |
| Busiest party's replica node | 1.47 | 0.77 | 1.23 | 1.80 | 23% | 2% | 23 |
| Other replica node | 1.00 | 0.48 | 0.56 | 0.43 | 23% | 1% | 22 |
| Verifier | 0.83 | 0.35 | 0.19 | 0.26 | 13% | 2% | 0.2 |

- **The stages now add up**: 67.5 of a p50 of 71. The missing time was on the leader's links. The three stages that cross them take 22.9, against about 7 for the floor's whole replication.
- **The leader's cost is in packets, not bytes.** It sent a third of a follower's bytes, but its tunnel used 1.9 cores against 1.1. It exchanges small messages with 160 nodes. Emulated parties
  send no heartbeat polls or reports and share a few tunnels, which is the likely reason why they did not show it. No run isolated that.
- **The leader was the most starved log node**, with 1.7 and 2.9 cores of steal time. A follower with 0.03 and 0.3 never took over.
- **The last machines were slow ones that kept their clients.** Seven of the last eight had 1.4 to 2.6 cores of steal time in the `trade` run. The last had a p50 of 5 s beside two healthier siblings.

## With admission, one fetcher per party and checkpoints at the followers

**Question.** What do the choice of the leader, the removed hop, one copy per party and moving a slow node's work gain with 160 real nodes? Do 13 parties that are cut off for 25 s affect the others, and how soon do they commit again?

At bcaaa366, on other VMs with more steal time at the log: 30 s with `--constraints`, then 81 s of `trade`, of which the table has the first 27. **Neither run has checks or overall percentiles.** A slow node refused
the coordinator's connection in the first run and a worker's in the second, because the benchmark did not expect error 1290 from a current node.

| Phase, mean per machine | `trade`: half of the machines | 90% | Last | `--constraints`: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| `queue` | 2.6 | 3.0 | 3.7 | 2.4 | 2.8 | 3.2 |
| `submit` | 5.6 | 7.9 | 23.2 | 8.1 | 10.0 | 12.5 |
| `distribute` and `replicate`, until a serving log node has the checkpoint | 9.6 | 13.4 | 45.8 | 13.5 | 16.4 | 32.3 |
| `send`, `deliver` and `relay` | 7.2 | 16.0 | 45.0 | 10.2 | 19.5 | 42.5 |
| `replay` | 3.5 | 12.6 | 70 | 10.0 | 32.5 | 1,802 |
| `siblings` | 5.0 | 11.6 | 47.3 | 5.8 | 15.6 | 86.8 |
| Whole transaction, p50 | 64 | 92 | 4,391 | 79 | 262 | 6,652 |
| Whole transaction, p99 | 225 | 1,278 | 5,734 | 440 | 2,703 | 8,651 |
| The floor, p50 and p99 over all machines | 39, 67 | | | 41, 145 | | |

The machines committed 49,789 and 49,919 tx/s. Rows that join stages add their quantiles.

- **Until a follower has the checkpoint** took 9.6 instead of 15.8, and 13.5 instead of 48. The leadership moved three times. The last move, 2 s into the `trade` run, accounts for that run's p99:
  from second 12 on, the median machine's p99 of a second was 83 to 99.
- **The way to the party became slower**, from 2.4 to 7.2. With one copy, nothing takes the faster of two paths. Part of the rise is a correction: the earlier run omitted nodes behind a second relay.
- **Slow nodes withdrew 235 times in all, often for a few seconds only.** Parties with two slow nodes kept a p50 of 4 to 6 s and refused nothing.
- **Thirteen parties were cut off for 25 s.** The others kept their rate and a p99 of 78 to 103, which rose to 165 for 6 s of the catch-up. The first of the thirteen committed 9 s after the network returned,
  and 32 of their 38 reporting nodes after 17 s, when the run ended. The target was 11 s.

## With rules, and with slow nodes that keep single-address clients

**Question.** Do the checks pass at 50,000 tx/s on the production schema, with constraints and rules, and what are the overall percentiles? Does ranking sources by their timers' lateness
win back the time on the way to the party? Do the thirteen parties now commit within 11 s?

At b176bf6d, on new VMs: one run of `--constraints --rules` with three steps of 25 s. All checks passed.
At 10,000, 30,000 and 50,000 tx/s, the p50 was 52, 58 and 81, and the p99 167, 729 and 4,391. The last step committed 48,497 tx/s, and its slowest verifier lagged by 15.8 s.

| Phase, mean per machine | 10,000 tx/s: half of the machines | 90% | Last | 50,000 tx/s: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| `queue` | 0.1 | 0.2 | 3.5 | 2.5 | 3.0 | 4.3 |
| `submit` | 4.5 | 5.8 | 7.9 | 6.6 | 7.5 | 8.0 |
| `distribute` | 1.4 | 2.2 | 2.3 | 3.8 | 4.2 | 14.0 |
| `replicate` | 3.0 | 3.3 | 3.9 | 5.5 | 6.9 | 12.8 |
| `send` and `deliver` | 1.4 | 2.7 | 4.5 | 4.1 | 7.6 | 15.2 |
| `relay` | 1.4 | 6.0 | 10.0 | 3.0 | 8.1 | 30.8 |
| `propagate` | 30.4 | 40.4 | 42.4 | 30.2 | 40.5 | 42.6 |
| `replay` | 1.7 | 5.2 | 17.5 | 9.1 | 50.2 | 2,851 |
| `siblings` | 4.1 | 10.5 | 22.0 | 5.0 | 13.1 | 90.0 |
| Whole transaction, p50 | 53 | 70 | 106 | 72 | 113 | 5,440 |
| Whole transaction, p99 | 91 | 229 | 868 | 244 | 1,909 | 8,585 |
| The floor, p50 and p99 over all machines | 37, 62 | | | 38, 74 | | |

| 50,000 tx/s, median machine | Cores computing | In the kernel | Other processes | Steal (highest) | Share of time with a task waiting for a core | For the disk | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Log follower | 0.81 | 0.58 | 1.36 | 0.89 (1.70) | 19% | 3% | 124 |
| Busiest party's replica node | 2.31 | 0.66 | 1.47 | 0.59 (2.52) | 18% | 2% | 24 |
| Other replica node | 1.48 | 0.43 | 0.55 | 0.42 (3.04) | 26% | 2% | 0.2 |
| Verifier | 1.29 | 0.31 | 0.21 | 0.20 (1.79) | 16% | 2% | 0.2 |

- **The way to the party** took 7.1 instead of 10.2 with constraints, and the median machine's p99 fell from 440 to 244. The VMs differ, so this does not isolate the ranking of sources.
- **The tail is CPU time on starved machines.** The three last machines were one party, all with 1.3 to 2.2 cores of steal time, so no sibling could take their work. The fourth was a node of the busiest party with 2.5,
  one of whose siblings already used 3.2 cores. That party sends a quarter of the load, so it sets the overall p99. Moving work cannot fix either; a replica node needs 40 µs per transaction, and 51 to 66 at that party.
- **A small batch is expensive.** At 10,000 tx/s a replica node already uses 0.9 cores and a verifier 0.7, against 2.0 and 1.7 at 50,000. A straight line leaves about 0.6 and 0.45 cores that do not depend on the rate.
- **Even at 10,000 tx/s the p99 is 167.** `siblings` and `relay` make each commit wait for the slowest machine of its party: 5.5 at the median machine and 16.5 at the 90th percentile.
- **Thirteen parties were cut off for 25 s** in a second run, of plain `trade`. They were connected to the log within 2 s in the party that we traced. The first committed 10 s after the network returned, and all 36 reporting nodes after 17.
  The gap had about 940,000 transactions, so the target was 10 s. They catch up at roughly 90,000 to 130,000 tx/s including the new ones, on machines that they share with their retrying clients.
- **That run has no checks.** Afterwards the 120 workers wrote their results at once, 65 MB that do not compress. The log nodes sent over 2 GB within 5 s, and one party was stale for a moment. Its workers did not retry
  error 1290, which they now do. The window admits 16 MiB for all parties, which takes the log's links about a second to send forty times. No run has shown whether that is the cause.

## Six factors in one run

**Question.** The VMs differ more between runs than most changes do. What does each of these gain on the same 165 VMs: one write per frame, half the submission budget, a batch gap of 6 instead of 3,
siblings' promises, execution before the checkpoint, and no wait for the siblings' commits after a transaction's first statement? Does TCP's congestion control cause the tail of `deliver`, and which delays are common to all parties?

At c1af7021, with switches that all nodes derived from their clocks: 33 slots of 5 s, in a fractional factorial design in which each factor is on in half of the slots. The load was 40,000 tx/s with constraints and rules.
All checks passed. These VMs had half the steal time of the previous ones. Over the whole run, the p50 was 60 and the p99 140, beside a floor of 36 and 65.

| Mean effect of | p50 | p99 of a second, % | Replica node's CPU, % of a core | Log machine's, with its tunnel | Stage that changed | Decision |
|---|--:|--:|--:|--:|---|---|
| One write per frame instead of one per 16 KiB | +1.0 | -5 | -2 | **-14** | None | Kept |
| 9,000 submissions a second instead of 18,000 | +1.4 | -16 | **-8** | **-13** | `queue` +3.3, `submit` -1.2 | Adopted after the next run |
| A batch gap of 6 instead of 3 | **+4.2** | +19 | **-13** | **-38** | `submit` +1.5, `replay` +1.6 | Rejected |
| Only a transaction's first statement waits | -0.8 | -11 | +4 | -4 | None | Rejected after the next run |
| [Promises](read-your-writes.md#siblings-that-lag) | +0.2 | +10 | -1 | -1 | `siblings` -0.2 | Removed after the next run |
| Execution before the checkpoint | -1.1 | -3 | -2 | -2 | `replay` -0.5 | Kept |
| Standard error | 1.1 | 10 | 3 | 2.4 | 0.1 to 0.3 | |

Only the bold figures exceed two standard errors. The mean replica node used 161% of a core, and the mean log machine 233%.

- **BBR caused the tail of the distant parties.** The VMs default to it, and the connections between the log and the even parties were switched to CUBIC. Most odd parties at 30 ms or more had a `deliver` of 80 to 150
  every 10 to 15 s, which is the period of BBR's probe of the round trip. It limits a connection to four packets for 200 ms. The 99th percentile of a half second's highest `deliver` was 99 with BBR and 39 with CUBIC.
  At 40 ms, the odd parties' p99 was 135 to 164, and that of the even ones 97 to 112, apart from one with three slow VMs. An [earlier test](commit-path.md#changes) had compared only medians, in runs of 10 s, and dropped CUBIC.
- **Execution before the checkpoint gains little**, against an expected 3. The checkpoint travels behind its batch, whose compression, transfer and decoding use up most of the 3.5 that replication takes.
- **Delays common to all parties were rare**: four half seconds in 170 s had a stage of 28 or more at most machines, all in the log. The leadership did not move.
- **One verifier fell 68 s behind.** Its VM had 2 cores of steal time, and it used 1.6 of the others. No other verifier was behind at the end.
- **A replay lag of 100 to 300 became a p99 of 1 to 3 s** at three machines, for a few seconds each. Every statement waits for the lag, so the generator runs out of connections.

## With confidential columns and bases

**Question.** Does `--production` work with 120 workers at 50,000 tx/s, and through the first boundaries and base runs? Is BBR's tail gone? The same design as above decides the two undecided factors, and tries a batch gap of 2.

At 220343ee: 170 s of `--production` at 50,000 tx/s, through three boundaries. All checks passed. It committed 50,048 tx/s, at a p50 of 78 and a p99 of 2,638, beside a floor of 37 and 61.
These VMs had almost no steal time but slower cores, some without AVX-512: a replica node needed 46 µs per transaction, and a verifier 43.

| Mean effect of | p50 | p99 of the median machine's second | Share of machines' seconds with a p99 over 100, points | Replica node's CPU, % of a core | Decision |
|---|--:|--:|--:|--:|---|
| 9,000 submissions a second | -3.0 | **-15** | **-13** | **-7** | Adopted. `queue` grew by 2.9, and the later stages shrank by 5.5 |
| A batch gap of 2 instead of 3 | +1.4 | +5 | +7 | +4 | Rejected |
| Only a transaction's first statement waits | -2.2 | +1 | -1 | -2 | Rejected: it would change what later statements see, for no clear gain |
| Promises | +1.9 | +2 | +4 | +6 | Removed |
| Two factors that changed nothing, as a control | -3.0; +1.9 | -2; +5 | -6; +3 | -1; -2 | |
| Standard error | 2.3 | 6.4 | 4.3 | 3.1 | |

- **The busiest party set the p99.** Its nodes used 3.0 to 3.6 of their four cores, about 260 µs for each transaction of their own clients on top of 2.3 cores for everyone's. Its p50 was 144 although `replay` took only 10 to 20,
  so its time went into the queue of SQL requests and then into the generator's queue for a connection. The median party's p99 was 342.
- **Some VMs cannot replay 50,000 tx/s.** One verifier fell 158 s behind, on 2.4 cores and without steal time, and another verifier and three replica nodes were also well behind at the end. Execution is serial and has 28 to 30% of a node's CPU time.
- **A boundary stalled a verifier's replay** for up to 0.55 s.
- This run does not show what avoiding BBR gains, because the slower machines hide it.

## The highest rate within the targets

**Question.** Without switches, with 9,000 submissions a second and cheaper replay, which rate of `--production` has a p99 within 100, and what does 50,000 tx/s have over three minutes?

At 3add8b5d, on VMs with much steal time again: four steps of 20 s, whose checks all passed, and then 40 s at 50,000 tx/s. [Performance](../docs/reference/performance.md#forty-parties) has the overall figures.
**No rate met the target**, so the run of three minutes was not made.

| Phase, mean per machine | 20,000 tx/s: half of the machines | 90% | Last | 40,000 tx/s: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| `queue` | 4.5 | 5.7 | 6.2 | 5.5 | 5.7 | 5.7 |
| `submit` | 4.1 | 6.1 | 9.8 | 4.6 | 5.9 | 17.0 |
| `distribute` and `replicate` | 5.9 | 10.0 | 12.0 | 6.8 | 8.8 | 14.5 |
| `send`, `deliver` and `relay` | 4.2 | 10.4 | 34.0 | 5.6 | 14.2 | 36.2 |
| `propagate` | 29.5 | 39.2 | 44.9 | 29.5 | 39.5 | 43.3 |
| `replay` | 1.7 | 4.6 | 38.4 | 4.0 | 15.0 | 93.0 |
| `siblings` | 3.3 | 7.9 | 15.4 | 4.5 | 11.1 | 26.3 |
| Whole transaction, p50 | 57 | 76 | 115 | 68 | 87 | 137 |
| Whole transaction, p99 | 110 | 255 | 778 | 174 | 758 | 1,983 |
| The floor, p50 and p99 over all machines | 37, 62 | | | 38, 64 | | |

| 40,000 tx/s, median machine | Cores computing | In the kernel | Other processes | Steal (highest) | Share of time with a task waiting for a core | For the disk | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Log leader | 0.86 | 0.64 | 1.63 | 1.25 | 26% | 7% | 70 |
| Log follower | 0.76 | 0.56 | 1.08 | 1.32 (1.99) | 13% | 8% | 150 |
| Busiest party's replica node | 1.74 | 0.51 | 0.97 | 0.29 (0.89) | 9% | 1% | 1.3 |
| Other replica node | 1.24 | 0.36 | 0.48 | 0.42 (3.24) | 20% | 2% | 0.2 |
| Verifier | 1.11 | 0.28 | 0.23 | 0.16 (1.89) | 13% | 2% | 0.2 |

- **Up to 20,000 tx/s the p99 does not depend on the rate**, so CPU time per transaction does not explain it. At 10,000 and 20,000, each of the eight last machines had over 1.1 cores of steal time, or a sibling that had.
  A commit passes through its generator, its node, the fetcher and a sibling, and through three log machines, which had 1.3 to 2.3 cores of steal time at the median. The floor's probe passes through one party machine.
- **The run at 50,000 tx/s has no report.** One replica VM had 3.3 cores of steal time and replayed at under a third of the rate. It had not caught up two minutes after the load, and the benchmark then ended without its figures.
  All 120 workers waited for every replica node, and their TLS handshakes took some of that VM's time. They now wait for a majority, and only the check `convergence` for all. By the workers' progress lines, they committed about 49,000 tx/s, and the median machine's typical second had a p99 of 151.

## With slow nodes judged against their siblings

**Questions.** Do leaving a slow follower, and comparing a node's delay with its siblings', bring the p99 of `--production` within 100 at any rate? The first run, at 19178210, showed
[three defects](slow-machines.md). Without them, are the p99s of seconds gone at 35,000 and 50,000 tx/s? The second run was at 0fabfc1b.

Each had four steps of 25 s, and all checks passed. **No rate met the target.** The second run's VMs had a quarter to a tenth of the steal time, so the difference does not isolate the fixes.

| Offered tx/s | First: committed | p50 | p99 | Floor | Median replica VM's steal | Second: committed | p50 | p99 | Floor | Steal |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 10,007 | 57 | 195 | 38, 71 | 0.66 | 9,993 | 48 | 109 | 34, 53 | 0.15 |
| 20,000 | 19,969 | 60 | 216 | 40, 73 | 0.67 | 19,991 | 57 | 181 | 39, 88 | 0.18 |
| 35,000 | 34,741 | 68 | 2,376 | 42, 81 | 0.73 | 34,917 | 59 | 203 | 34, 55 | 0.08 |
| 50,000 | 45,524 | 126 | 10,158 | 47, 107 | 0.87 | 49,967 | 74 | 2,130 | 36, 67 | 0.07 |

| Second run: phase, mean per machine | 10,000 tx/s: half of the machines | 90% | Last | 50,000 tx/s: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| `queue` | 0.7 | 2.8 | 6.2 | 5.3 | 5.5 | 6.2 |
| `submit` | 3.0 | 3.4 | 6.4 | 3.9 | 5.0 | 6.7 |
| `distribute` and `replicate` | 3.7 | 4.0 | 5.0 | 6.3 | 7.5 | 11.1 |
| `send`, `deliver` and `relay` | 2.1 | 3.4 | 9.3 | 5.0 | 8.6 | 17.8 |
| `propagate` | 30.6 | 40.4 | 43.7 | 31.0 | 40.2 | 42.2 |
| `replay` | 1.0 | 1.4 | 5.6 | 7.3 | 21.2 | 235 |
| `siblings` | 1.7 | 4.9 | 6.9 | 4.4 | 11.3 | 19.8 |
| Whole transaction, p50 | 46 | 59 | 80 | 68 | 89 | 412 |
| Whole transaction, p99 | 70 | 174 | 1,311 | 150 | 436 | 2,556 |

| Second run at 50,000 tx/s, median machine | Cores computing | In the kernel | Other processes | Steal (highest) | Share of time with a task waiting for a core | For the disk | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Log leader | 1.17 | 0.71 | 1.78 | 0.38 | 27% | 5% | 97 |
| Log follower | 0.91 | 0.60 | 1.29 | 0.22 (0.23) | 13% | 5% | 156 |
| Busiest party's replica node | 2.51 | 0.78 | 1.90 | 0.06 (1.93) | 20% | 1% | 12 |
| Other replica node | 1.60 | 0.49 | 0.61 | 0.07 (2.95) | 26% | 2% | 0.2 |
| Verifier | 1.49 | 0.41 | 0.26 | 0.03 (1.43) | 18% | 2% | 0.2 |

- **At 10,000 tx/s, 26 of the 40 parties had a p99 within 100**, and the busiest had 73. Five of the eight last machines had 0.95 cores of steal time or more, and two more had such a sibling.
- **At 20,000 tx/s the log's followers had 2.1 cores of steal time**, and the floor's p99 rose to 88 with it. That raised the p99 of every party.
- **At 50,000 tx/s the busiest party had a p99 of 2,408, and the median party 172.** One of its three VMs had 1.9 cores of steal time. The other two nodes took its clients, at 3.3 to 3.5 of their 4 cores.
  So that party has no spare node at this rate.
- **In the first run, whole parties had slow VMs**, probably because VMs that start together share a host. Three nodes with over 2 cores of steal time could not replay 35,000 tx/s.

## With COMMIT in the last write, and slower moves of clients

**Question.** The p99 of 2 s at 50,000 tx/s came from two nodes that moved all their clients to a third at once. With that fixed and a tenth less CPU time at the origin, does the busiest party sustain
50,000 tx/s of `--production` for minutes, and at which p99? One machine cannot hold 160 party nodes at that rate.

At 3adff564: 180 s at 50,000 tx/s after 20 s of warm-up, through three boundaries. It committed 8,988,304 writes, or 49,935 a second, and refused 7,524, all at the busiest party. None timed out or had an unknown outcome.

**The run has no result for its checks, by our own error.** The coordinator was at 87% of its last read, where earlier runs had ended within seconds, and we shut the machines down without looking for its report.
The workers' own check, `answers`, passed, all 165 nodes reached the same height, and none logged an error. The checks of 9 million transactions had taken four minutes. The coordinator now prints each group of checks as soon as it has it.

**The overall percentiles are therefore estimates.** We interpolated between the p50, p99, p99.9 and maximum of each worker's seconds, and weighted those by their commits. That gives 54 and 192.
On the five steps of the two previous runs whose true p99 was under 220, the same method was 5 to 9% too low for the p50 and 9 to 14% for the p99. Hence about 57 and 220, beside a floor of 35 and 76.
Where the true p99 was seconds, it was up to 61% too low. The figures per machine below are exact.

| Phase, mean per machine | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| `queue` | 5.4 | 5.4 | 5.6 |
| `submit` | 2.6 | 3.1 | 5.0 |
| `distribute` and `replicate` | 4.4 | 4.9 | 7.5 |
| `send`, `deliver` and `relay` | 3.6 | 6.5 | 318 |
| `propagate` | 30.2 | 40.3 | 61.5 |
| `replay` | 3.9 | 10.1 | 882 |
| `siblings` | 2.4 | 6.2 | 30.3 |
| Whole transaction, p50 | 55 | 69 | 97 |
| Whole transaction, p99 | 119 | 365 | 2,638 |

| Median machine | Cores computing | In the kernel | Other processes | Steal (highest) | Share of time with a task waiting for a core | For the disk | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Log leader | 0.93 | 0.66 | 1.61 | 0.07 | 18% | 4% | 81 |
| Log follower | 0.91 | 0.59 | 1.27 | 0.23 (1.00) | 12% | 6% | 26, 59, 241 and 297 |
| Busiest party's replica node | 2.17 | 0.60 | 1.61 | 0.39 (0.55) | 19% | 1% | 6 |
| Other replica node | 1.42 | 0.38 | 0.52 | 0.06 (2.40) | 17% | 1% | 0.2 |
| Verifier | 1.34 | 0.29 | 0.23 | 0.04 (1.26) | 16% | 2% | 0.2 |

- **The busiest party's p99 fell from 2,408 to between 283 and 391** at its three machines. None of its VMs had as much steal time as one did in the previous run, so this does not isolate the changes.
- **The last machines are not all short of CPU time.** Party 40's second node had up to 1.0 core of steal time and had moved its clients before the measurement, but its generator, on the same VM, still saw a p99 over 400 in many seconds. Party 37's VMs had almost none, and one stall of 3 s, whose cause we did not find.
- **Two verifiers lagged by 68 and 103 s.** One had 1.1 cores of steal time. The other had none, but needed 58 µs for each offered transaction without keeping up, where the mean verifier needed 34. Both were current within about 100 s after the load.
- **Two of the four followers sent 86% of the followers' bytes.** One of the other two had a core of steal time.
- **A boundary still stalls a verifier's replay**, for up to 0.9 s.

## What stands in the way

| Obstacle | Measurement | Next idea |
|---|---|---|
| The median machine | Its p50 is 55 and its p99 119 at 50,000 tx/s. `propagate` takes 30; the next are `queue` with 5.4, the log with 7.0 and `replay` with 3.9 | Cheaper submissions, so that `queue` can shrink |
| The busiest party's cores | A node needs 57 µs per transaction of the network, against 37 at the others. The [whole budget](process-budget.md) has no part above about 5% that we can remove | Faster logins on a busy node, which get a fifth of a core |
| Load generators on VMs with steal time | In one run, their median p99 at 10,000 tx/s was 216, against 76 on the others, also after their clients had moved | None in the database |
| The slowest verifiers | Two of 40 VMs cannot replay 50,000 tx/s. [Sharing work between batches](lagging-nodes.md) could save only 4.5% | None |
| The floor | Its own p99 was 53 to 107 in these runs | None in the database |
