# Figures of releases 0.3.0 and 0.4.0

The main job's figures before format version 4. "Third" is release 0.3.0, and "This" is 0.4.0. Forty parties ran on 0.3.0.

## Forty parties

| | |
|---|---|
| Nodes | One VM for each of 165 nodes, with default settings and the heap limit of a 16 GiB machine. Five log nodes have 8 cores each. Each party has a verifier and three replica nodes, each pinned to 4 cores |
| Round trips | The test network's minimum of about 4 ms between the log's three sites. Eight parties each are 20, 25, 30, 35 and 40 ms from the log; the busiest is at 30. The five groups are 25-40 ms apart, with no added delay inside a group |
| Load | `trade` over 10,000 TLS connections, from a [`bench --worker`](../docs/reference/benchmark.md#load-from-several-machines) on a fifth core of each replica node's VM, or on four more at the busiest party. 50,000 rows are loaded; 180 s at 50,000 tx/s add 9 million transactions |
| Hosts | Shared with other tenants. Of 195 VMs, the 29 that did worst in a replay test were left unused, and the fastest went to the log and the busiest party. Three more were replaced for their steal time after a first run. Traffic passes through tunnels that use the VMs' cores |

| Run | Offered tx/s | Seconds | Committed | p50 ms | p99 ms | p99.9 ms | Lag p99 ms | p99 ms by party: lowest, median, highest | busiest | CPU µs per transaction: log, replica, verifier |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|---|
| A | 50,000 | 180 | 49,979 | 70 | **165** | 262 | 401 | 131, 151, 203 | 193 | 29, 35, 28 |
| B | 50,000 | 180 | 50,018 | 60 | **171** | 371 | 381 | 65, 104, 1,450 | 264 | 31, 39, 29 |
| C | 35,000 | 180 | 34,987 | 67 | **121** | 215 | 410 | 83, 100, 274 | 97 | 39, 42, 32 |

**The network commits 50,000 tx/s, but no run of three minutes meets the p99 target of 100 ms.** No transaction timed out, and aborts stayed under 0.1%.
The median is 30 to 40 ms beyond the round trip; the target is 15. B continued on A's nodes, with the leadership moved to a faster VM and with pruning, because the disks were nearly full.
The first run had steps of 15 s, with a p99 of 82, 89 and 101 ms at 30,000, 40,000 and 50,000 tx/s. It lacked one verifier, so its checks failed.

| Stage, from `vinterdb_commit_stage_seconds`: mean / p99 ms | A | B | C |
|---|---|---|---|
| `queue`: wait for the node's submission | 3.5 / 11 | 3.5 / 11 | 2.3 / 8 |
| `order`: round trip of about 30 ms, log and relay | 58.7 / 128 | 43.3 / 91 | 57.1 / 91 |
| Of that, `replicate` between log nodes | 10.9 / 45 | 5.5 / 16 | 12.6 / 32 |
| `replay` | 3.9 / 23 | 3.2 / 23 | 2.5 / 11 |
| `siblings` | 4.2 / 23 | 4.6 / 23 | 3.4 / 23 |

Three causes set the p99, of which two belong to the test machines. Dedicated machines have not been measured.

- **The leader's tunnel appears saturated.** At 50,000 tx/s one of the VM's own processes used a whole core. In the run with constraints, a TCP handshake between the leader and a follower took 8-12 ms at the median and 17-41 ms at the p99.
- **Steal time.** In B, outside the busiest party, the median generator's p99 was 86 ms on the 68 replica VMs with under 0.1 cores stolen, 103 ms on the 43 with up to 0.5, and 148 ms on the other 6.
- **The busiest party has little headroom.** Its nodes use about three of their four cores on such VMs, so each sync point and garbage collection leaves a backlog ([traces](commit-path.md#three-runs-on-14-vms)).

| Mean per node in A | Log node | Replica node | Verifier |
|---|--:|--:|--:|
| Disk bytes written per transaction | 297 | 613 | 707 |
| Network bytes sent per transaction | 2,499 | 375 | 3 |
| Peak memory, MiB | 409 | 4,196 | 3,550 |

**`trade --constraints` overloads the slowest nodes at 50,000 tx/s.** In a run of 70 s, the generators' progress lines show about 48,600 tx/s. The median generator's p99 was 109-198 ms,
while 5 to 14 of the 120 were above a second, in the end also the busiest party's. The run was stopped before its checks. Lower rates were not measured.

## Cost of the corrections

One party in a closed loop, with the [commands below](#one-party) and then with `--constraints`, on the 32-core VM. Each range covers three runs of 7 s that alternated between the releases.

| `trade` | Release | Committed tx/s | Median | p99 ms |
|---|---|--:|--:|--:|
| Plain | This | 37,561-53,383 | 43,076 | 117-173 |
| | Third | 44,357-56,658 | 47,348 | 125-148 |
| With constraints | This | 24,155-29,358 | 26,890 | 216-283 |
| | Third | 24,890-33,295 | 32,760 | 185-243 |

The host was busy: the virtual CPUs waited for a fifth to a half as long as they ran. So compare these rates only with each other.

## One party

Three log nodes and one party without network delay, on the 32-core VM. Each range covers three runs of 7 s, alternating with release 0.2.0, with under 2% steal time.

```sh
vinterdb dev --parties 1 --cores-per-node 4 --cache-mib 4096
taskset -c 0-15 vinterdb bench --connections 3000 --duration 7s --receipt-sample 2000 --rate 50000   # then without --rate
```

| `trade` | Release | Committed tx/s | p50 ms | p99 ms | CPU µs per transaction: log | replica | verifier |
|---|---|--:|--:|--:|--:|--:|--:|
| At 50,000 tx/s | Third | 49,943-50,039 | 19-23 | 59-76 | 12-13 | 66-69 | 16-17 |
| | Second | 50,010-50,349 | 22-43 | 63-152 | 8-9 | 60-66 | 15-21 |
| Closed loop | Third | 51,811-58,845 | 37-40 | 100-117 | 11-13 | 64-71 | 16-20 |
| | Second | 54,783-67,769 | 36-44 | 80-103 | 7-10 | 52-65 | 14-21 |

At 50,000 tx/s, the median p99 is 67 ms against 70. **The median peak is 13% below release 0.2.0's**, and a replica node then uses a fifth more CPU time per transaction.
Aborts were 0.2%, and the lag's p99 0.3 s. The [journal](release-comparison.md) has each run.

A long run of this setup has **not been measured on release 0.3.0**. [Release 0.2.0](version-1-figures.md#main-job) sustained 50,000 tx/s for 520 s at a p99 of 38-56 ms, but had a p99 of 7-10 s with 7-61% steal time.
