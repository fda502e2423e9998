# One change list, with the schema of each moment

## Problem

A review made `vinterdb-audit verify` print that a party had inserted 0.01, although it had inserted 18.50. The owner had
dropped the column and added it again, and the proof decoded every version with the last schema. The same proof could
hide a table's changes behind a DROP and a RENAME, lost rows when its range began during a rewrite, and could not be built
after two TRUNCATEs in one transaction. The proof, the feed, the SQL functions and the console each had their own rules
for which tables and schemas to use, and none listed schema changes.

## Decision

`proof/history` takes catalog versions and row versions, and returns the list. It reads them through two small interfaces,
which a verified document and the stores both implement. Versions of all tables are ordered by height and position. That
also orders a job step correctly, because it has the older position of its ALTER. Nothing hashed changed, so ledgers of
format version 1 get the new proofs too.

| Question | Rejected | Chosen |
|---|---|---|
| What does a list follow? | One table ID: a dropped and recreated table then shows no change. Only the name: a rename then cuts off a row's history, which the SQL functions had promised to keep | The name, and the earlier history of each table that takes it |
| How is it proved that no other table had the name? | An index by name in the state: it would not cover existing ledgers. All catalog versions of the range: the proof would grow with every other table's schema changes | Names are unique, so only the periods *without* a table need all catalog versions |
| When do a rewrite's rows appear? | As the job copies them: the list then depends on where the range starts, and shows each concurrent write twice, once converted and under the writer's name | All at the job's end, without an author |
| What if those rows or catalog versions are too large, or outside the token? | A refusal: a height cannot be split, so the author of a large rewrite would be unprovable | Omit them. The verifier notices that, and prints the gap |

## Numbers

In one process with in-memory stores, on a loaded 8-core VM; the best of nine runs. The proof is one row's whole history.

| Schema changes of another table | Proof bytes | Time, decoding each schema | Time, decoding only names |
|--:|--:|--:|--:|
| 0 | 9,281 | 0.06 ms | 0.05 ms |
| 1,000 | 12,846 | 6.0 ms | 0.31 ms |
| 20,000 | 14,605 | 169 ms | 5.2 ms |

The scan of the catalog log is still linear, at about 0.26 µs a version. A cache of names per node would remove it.
The test vector for a row's changes grew from 6,100 to 6,143 bytes, and that for a table's from 7,809 to 8,236, which now
includes the replaced rows.

## Wrong guesses

- We expected to reject a version 1 proof whose `from_height` was moved back across a DROP and RENAME. It has the same
  members as an honest proof of a plain rename, so it can only be described more narrowly.
- The second TRUNCATE seemed to need a change in replay, because its predecessor has no catalog row. That would not have
  repaired existing ledgers. Linking the two tables by name and position needs no change.
- The first property test passed when we removed the check that a vacancy's versions reach its start, and the check that
  replaced rows are present. Exchanging random members between documents almost always fails on a hash or a count. The
  dishonest prover now also builds consistent documents from an edited timeline, and each of seven removed checks has
  failed the test.
- Version 1 bundles quote text with the Unicode tables of the toolchain that built them, so no fixed table verifies them
  all. The verifier reads from the file whether each character was escaped; both forms denote the same text.
