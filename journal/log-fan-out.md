# Sending the ledger to forty parties

## Problem

The leader sent every party its own stream: 3.5 Gbit/s at 50,000 tx/s. On 88 VMs ([consortium-scale](consortium-scale.md)) one log VM
managed that, and two others saturated at 0.8 and 2.1 Gbit/s. Raft shares the link, so every commit then slowed down. A party that
had been cut off for 6 s got only its fair share, 6 MB/s of a ledger growing by 9, and never caught up.

## Options

Offered 50,000 tx/s for 6 or 7 s with 5 ms between batches, one run each. "Order" is the mean time from signing a submission to receiving its
batch, for the parties at a 20 ms round trip. Each run elected its own leader, so rows compare only where that is the same.

| Streams | Leader | Its Gbit/s | Order, ms | Committed tx/s |
|---|---|--:|--:|--:|
| From the leader | A | 3.5 | 46 | 48,636 |
| From the leader, one write per group (e9d05e7) | B | 2.1 | 144 | 28,055 |
| Also compressed, with CUBIC instead of BBR | C | 2.1 | 35 | 47,105 |
| Also compressed | D | 0.8 | 187 | 37,680 |
| Uncompressed, eight from each log node | D | 0.9 | 37 | 48,136 |

Spreading made the worst VM an adequate leader. Zstandard at its fastest level turned 203 bytes per transaction into 122, for 1% of
the receiving node's CPU. That ratio depends on the benchmark's text. Both are kept (ee9cd04).

A follower learns of a checkpoint one hop after the leader, so networks of up to eight parties stay on the leader. Followers could
instead stream batches before their checkpoint and the leader only the signatures, which would hide that hop. We did not build it: a
subscriber would have to join two streams and hold batches that Raft may still replace.

Followers send no heartbeats, so a party judges its follower by the leader's. With ten parties, the two whose follower was cut off silently
returned to the leader, and went at most 0.8 s without a commit.

## What failed

- **Sending lagging streams uncompressed**, to protect the encoder. Those are the streams that lack bandwidth. They now have their own encoder.
- **One write for all TLS records of a group** (e9d05e7, removed in c57d750). On loopback, on a loaded VM, it cut system time by a quarter and added most of that in
  copying. With ten parties the leader used 0.90 instead of 0.94 cores, which is noise.
- **CUBIC on the peer sockets.** The guess was that BBR's pacing spreads each batch over the whole gap. With ten parties and the same leader, order was 0 to 4 ms shorter, in one pair
  that also differed in the previous item. Not kept; it is a host setting. The test network's packets had 60,000 bytes, so BBR's minimum window of four packets never limited it.

## Losing a party's relay

A power loss closes no connection. The siblings noticed after 700 ms, dialed the log, waited for a first group of 2 MiB in TCP slow start, and
then 750 ms for the dead node's acknowledgement. One of them first tried the other, whose new connection delivered an old heartbeat. It received no batch for
about 2 s.

Now a node dials after 450 ms, an old heartbeat counts with its age, and groups end at 256 KiB (79f3c05). With four parties at 50,000 tx/s, the siblings' clients
went at most 0.9 s without a commit and the lost node's 1.7 s. The three changes were measured only together.

The shorter timeout may cost something on a saturated machine. With 165 processes on one VM at 1,000 tx/s, the p99 was 1,065, 774 and 408 ms with 8, 4 and 0 changes of source,
against 586 ms three times and no change at 700 ms.

## The cost at a replica node

Shares of the relaying node's CPU at 45,000 tx/s on four cores, at bca7945:

| Work | % |
|---|--:|
| Decoding and hashing batches | 1.8 |
| Appending them to the ledger | 1.9 |
| Sending them to three siblings | 1.7 |
| Decompression | 0.8 |
| Checkpoint signatures | 0.6 |
| Receiving | 0.5 |
| Building, signing and sending submissions | 1.9 |
| Acknowledgements, with waking the commits | 0.9 |
| Scrub | 0.6 |

No item is large, and about half is per batch or submission, so [longer gaps](ordering-batching.md#longer-gaps-at-the-peak) gained most. Sending the verifier one group every 10 ms
and raw system calls, measured together in one pair of profiles at 50,000 tx/s, lowered the sending from 1.9% to 1.4%.

## Negotiating compression

A subscriber first announced it in the payload of an unsubscribe frame, the only one that the first release ignores. A second service name would need a second dial, and a
starting node refuses both names. TLS already negotiates an application protocol, and a Go peer that lists none accepts any offer (bf83ca8).
Networks of a63245f and of bca7945 were upgraded one node at a time, in two orders each, with small and 100 KB commits on every replica node after each step.

## Alternating between two log nodes

An overloaded node reads its follower's stream late, blames the follower, and returns to it 3 s later. It cannot tell the two causes apart, because a goroutine
that waits for a CPU looks like one that waits for data. So the penalty doubles while the lag recurs (64a6fa0). The cause was inferred from the code, and only a unit test covers the change.
