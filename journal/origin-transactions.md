# Read sets, deferred operations and snapshot refresh

Forty parties update one price table. With plain optimistic validation, `quantity = quantity - 1` reads the row, so only
one such statement commits per round trip. The goal was to record the smallest read set that is still serializable.

## Design

One invariant carries it: whatever the client has observed holds on the current snapshot, and replay aborts unless it
holds at the ledger position.

- **No conversion step.** A deferred operation always stays an expression in the body. Each written row tracks which
  committed columns its values derive from, and a later read records those. Rewriting the operation into a plain update
  was the first plan; it needs undo logic for savepoints and gains nothing.
- **Absolute updates are deferred too.** A blind delta cannot give MySQL's changed-row count without reading the column.
- **The write index only grows.** Scans merge a B-tree of written entries that is built on first use, and skip entries that
  do not match the row version they see. That one rule serves rollback and hides writes made after a scan opened.
- **Refresh is eager and bounded.** Refreshing only on meeting a superseded row would be cheaper, but the height is sent in
  the result's header before the first row is read.
- **Column sets are 64 bits**, by ID modulo 64, to keep replay's conflict window free of pointers.

Inserting into a table with two secondary indexes, one unique, took 3.5, 4.0 and 4.0 µs per row in transactions of 100,
2,000 and 40,000 rows (`BenchmarkLargeTransaction`, a loaded 8-core VM).

## What was wrong

| Guess | What happened |
|---|---|
| Refresh need not look up inserted keys, because replay checks them (3c9ee87) | Rolling such an insert back then needed a validation height per row. One lookup is simpler (58f120b) |
| A range on a secondary index covers the transaction's own updated rows | Two deferred `a = a + 3` move a row to 16 while no committed entry is ever there. Scans now read the index columns of such rows |
| Reading the aliased columns in an ordinary update is enough for wide tables | A change of the primary key took another branch and lost a concurrent update. 2 of 100 seeds found it and the first 12 did not (277c571) |
| A unique check that passes is no read, because replay checks uniqueness | Replay checks the final keys. A key that was taken and given up again was checked nowhere, and refresh could show two rows with one key. The serial model had been written to tolerate exactly this, so only an independent history checker found it. The first fix tracked keys per row and still failed 1 of 40 seeds of the strict model: the transaction can also delete the concurrent holder's row (50ac30d) |
| A view is not data | Its definition could change within a transaction. Checking it at the origin (7b81385) left a race, so it is now a read that replay validates |

## Does the random test detect anything?

Five faults were planted one at a time. Failing seeds out of six:

| Removed | Seeds |
|---|--:|
| Reads of index columns for updated rows | 2 |
| Inputs of a deferred operation when its result is read | 1 |
| Reads on rollback to a savepoint | 6 |
| Reads of aliased columns | 2 |
| The row count in the range check of refresh | 6 |

The rare ones are why the default is 12 seeds, and why a change to this package deserves `-seeds 200`.
