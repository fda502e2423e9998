# Bounding replay work, and schema changes under load

## Work limits

Problem: a 20-byte update of a 4 MiB row writes a 4 MiB version. A batch of 16,384 such transactions would exhaust the memory of every node at once.

| Option | Result |
|---|---|
| A limit per transaction | Not built: many small transactions each stay under it |
| A limit per batch | Not built: one party would use it up for all |
| An allowance per body byte, plus a budget per party that is read only once the allowance is gone (2e119c4) | Wrong. The cost of a row or an expression is known only after it is paid, so a party with an empty budget still got one expensive operation per transaction |
| The same, but the budget can be overdrawn and a party in debt is refused up front (02605b8) | Chosen. It costs one map lookup per transaction |

Reading the code for unmetered work found five more cases: prefetching and wrong hints on large rows, deleted keys under a foreign-key check, decoded CHECK
expressions (about 100 times their encoding), schemas with a high column ID (32 KiB each), and the last step of a job. Each is now metered or bounded.

Replay does not recover from a panic. Turning one into an abort would make the bug part of the format, and a panic that depends on a cache would split the digests.
For the same reason an outcome's detail is never the text of an error.

Referential actions run at the origin. In replay, one short delete could cascade through a whole table.

## Schema changes

The usual design makes a half-built index part of the schema, in a write-only state. Every reader of schemas must then know the states, and a failed change
must be undone. Here the old schema stays in force, a job row holds the target and a cursor, and the last step swaps them. A type or key change uses the same job
to fill a table with a new ID. A shadow column would have kept the ID, but cannot change a primary key. The cost is that a concurrent write which violates the target fails the `ALTER TABLE`, as in MySQL.

A step in every batch would outrun replay, because the log does not wait for it. Steps are requested by empty submissions and also last in ledger time.
`BenchmarkJob`, 200,000 rows, on an 8-core VM at load 13, when an index search still counted 1,024 units:

| Job | Replay µs per row | Ledger µs per row |
|---|--:|--:|
| CHECK constraint | 0.66 | 2.4 |
| Index | 1.4 | 2.8 |
| Unique index | 2.6 | 12.0 |
| Rewrite | 2.5 | 3.2 |

A search thus took about 1.2 µs, less than guessed, and now counts 512 units.

## Do the tests detect bugs?

Of 14 bugs planted one at a time in the window, key checks and jobs, the tests caught 12. The other two (no validation of the target when a job completes, and
making an existing index unique without a check) now have tests. One of these runs hung: Pebble's in-memory file system deadlocks when `CrashClone` overlaps `Link`. `internal/base/durable/crashfs` avoids that.
