# Key index and proof cost

The version log proves that a row exists, but it is not sorted, so it cannot prove that a key is absent. The key index
adds sorted Merkle runs at the verifiers. All timings come from single runs on an 8-core VM with a load average of 16 to 47.

## One root in the statement

The first plan had verifiers countersign each run separately. With about 50 runs and a quorum of 27, one proof of
absence would have carried an estimated 1,350 signatures, and runs would have needed their own gossip and storage. We
put one hash over the list of runs into the ordinary statement instead.

That requires every verifier to have the same runs at the same interval, while merges run in the background at
different speeds. So a merge starts when a level has 8 runs and takes effect when it has 10. A schedule by size was
considered and rejected: after a bulk load the deadline of a large merge could arrive at once, whereas a count of
intervals gives it a quarter of the time that its inputs took to accumulate.

The price is coupling. A verifier that loses the index must rebuild it before it can sign again, and damage to a run
must never reach a signature, so every read verifies a checksum. Commits wait for neither.

## Cost per entry

`go test ./internal/audit/keyindex -bench Entry -cpu 1`:

| ns per entry | Ascending keys | Random 16-byte keys |
|---|--:|--:|
| Sort and write the first run | 159 | 373 |
| Each merge level | 127 | 159 |

A leaf is a block of up to 32 prefix-compressed entries. With a leaf per entry, each level would add two SHA-256 calls
per entry. In a 10 s profile of `trade` at 3,000 tx/s, the index took 0.12 s of the verifier's 2.44 s, or about 4 µs per
transaction; that is only 12 samples.

Cases found while specifying the entries, each of which would have proved a false absence:

- Comparing the catalogs at both ends of an interval misses an index or table that is dropped inside it. The index now
  reads each catalog version.
- A new index on an old table has no entries for old rows until its backfill ends. A list of unfinished backfills would
  have grown with each abandoned one, so a section instead carries a positive `completes_index` flag that a proof must show.

## Time of a row proof

The guess was that 27 signature checks would dominate. They did not: a proof of a *live* row at a million versions took
182 ms, against 6 ms for a superseded one. Almost all of it was opening the live bitmap at the statement's height, which
reads the table's versions since the last sync point. Keeping opened bitmaps for 10 s and moving them forward (commit
975476e) gave a mean of 9 ms over 20 proofs, of which the first still took 121 ms.

On a running network, a proof at the newest height took 0.2 to 0.3 s from the command line, which is the wait for the
next countersigned interval.

The first test against real processes found what the in-process tests had missed: the proof of a time includes the
*next* header, so it must wait for a quorum one height later than the state that it proves.
