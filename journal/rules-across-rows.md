# Rules across rows

## Problem

A policy's check saw one row. In the example schema, a party credited an account with five million without a debit, settled a contract without paying, and placed a backdated
offer. An owner whom the policy bound could still add a CHECK constraint that excluded one bidder, and a column that was added later escaped the rule that a contract's terms never change.
[rules.md](../docs/guide/rules.md) describes the result. Options without a figure were compared by reasoning.

## Compiling and printing a condition

| Option | Result |
|---|---|
| Store the author's text beside the compiled form, as before | A handmade body can show voters and auditors one rule and enforce another |
| Print the text from what the SQL engine's lowering produces | Lowering inserts conversions and rewrites operators, so the text would not be what the author wrote |
| A small compiler that maps syntax to operators one to one, and a printer | Chosen. It converts only constants and refuses the rest. The printer had to be public, so the expression format moved to `proof/expr` |

Rules name the tables that they read, because a rewrite gives a table a new ID, and a dump creates tables in alphabetical order. So a source may be *absent* while `foreign_key_checks` is 0.
Until the same party creates that table, the subquery is a violation. If anyone's table could fill the name, a rival would choose what the rule reads.

## When a check runs

A check with a subquery runs after the transaction's last write, so that the order of statements does not matter and a sum includes the new rows. It still runs once for each write, not for each
row's net change: otherwise two updates in one transaction would be judged as one step that the policy never allowed. `TRANSACTION CHECK` and `UPDATE COLUMNS` use the net change, so that a delete and an insert of the same key cannot replace a frozen value.

The origin evaluates only the conjuncts without a subquery. It records its read of the old row only if it reports a violation, because each deferred update would otherwise conflict again.

## Later columns

| Option | Result |
|---|---|
| Refuse `ADD COLUMN` under an `UPDATE CHECK` | Blocks most schema changes |
| A hidden flag that freezes the column | `SHOW CREATE TABLE` would not show it, and a dump would lose it |
| Write an `UPDATE COLUMNS` list without the new column | Chosen |

## Imports

| Option | Result |
|---|---|
| Label the importing transaction, or a range of positions | A proof of a row has neither after an update or a rewrite |
| A label byte at the start of the row | Chosen. Every proof, export and history has the row, so none needed a new member |

A transaction may not write an imported row a second time. Its net change would count as an import, and so the second write would escape the transaction check.

## Tests

- The model is the SQL engine, which runs each generated rule as a query on the state after each generated transaction. 2,500 seeds found no difference in a verdict. They found a constant that printed
  differently after a reload. Dropping one staged row from a subquery fails 23 of the 40 seeds that run by default.
- The test of CPU time per unit of work found a hole. A schema change plans the rules that read the table again, and resolved the column names once per subquery. A handmade body took 82 s of CPU for 270 million units,
  or 300 ns per unit. Resolving them once per table gives 2 ns.
- `FuzzPolicy` ran 1.5 million inputs without a failure, and the fuzzers of schemas, rows, expressions and bodies about half a million each.

## Cost

The target was that a lookup or a sum adds under 1 µs to replay when its rows are in memory. `BenchmarkRules` in `internal/replay` inserts one row per transaction. These are the medians of three alternating runs
on a shared machine, in µs per transaction:

| Rule | Serial stage, at first | Now | CPU of all stages, at first | Now |
|---|--:|--:|--:|--:|
| None | 0.51 | 0.51 | 2.3 | 2.4 |
| On the row alone | 0.63 | 0.62 | 2.4 | 2.5 |
| `TRANSACTION CHECK` | 0.86 | 0.83 | 2.7 | 2.8 |
| Lookup | 1.39 | 0.85 | 3.3 | 3.3 |
| Sum of 1.5 rows | 5.0 | 2.9 | 6.9 | 5.6 |
| Sum of 15 rows | 12.7 | 3.4 | 15.6 | 6.3 |

A lookup meets the target. A sum does not. On a second machine, the serial stage took 0.67 µs without a rule, 1.3 with the lookup (2.8 at first), and 4.7 and 4.3 with the sums (8.3 and 15.6).

- **Lookups** were cache misses in the serial stage. The executor now publishes the plans of insert checks, and preparation prefetches the keys that a new row names.
- **Sums** opened an iterator. If an uncommitted batch had changed the key, they also waited for its commit. A cache of each key's rows, which follows later writes, avoids both. It keeps the index's order,
  because the work that is charged depends on it. A key's first read is still a scan. Scanning during preparation would move that time without saving it, and would be unmetered.
- **Unexpected:** a profile of `replaybench --rules` had 0.5 µs per transaction in the cache of index gaps, as much as in the rules. One scan that the scheduler delayed had created a gap, after which every write to every table searched
  that cache. It now records which indexes have gaps.

With the benchmark's four rules, replaying the `trade` ledger takes 17.6 µs of CPU per transaction, against 16.7 with constraints alone. The serial stage takes 5.0 against 4.2 (`replaybench` on 4 cores, medians of six alternating runs).
Through SQL the difference is below the noise: one replica node with 4 cores committed a median of 28,300 transactions per second with `--rules` (20,300 to 28,500 in three runs), and 27,600 without (27,100 to 27,700).

### A sum's first read

The executables shared one core at the same time, because alternating runs varied by 50%. These are medians of eight such runs of `BenchmarkRules`, in µs per transaction:

| Change, each on top of the last | Sum of 1.5 rows: serial stage | CPU | Sum of 15 rows: serial stage |
|---|--:|--:|--:|
| None | 3.14 | 5.42 | 3.43 |
| The writer reuses its iterator, and a key's successor is computed only for a gap | 2.91 | 5.10 | 3.41 |
| *Not adopted:* prefetch instructions for the first cached rows | 2.88 | 5.06 | 3.38 |

The first change won all eight runs with 1.5 rows. In `replaybench --constraints --rules` it lowers the allocations per transaction from 1.08 to 1.02, and its CPU time is within the noise.

**The target of 1 µs is still missed, and we were wrong that the scan is most of a sum's cost.** In a profile with 1.5 rows, the serial stage has 2.8 µs per transaction:

| Part | µs |
|---|--:|
| The first read: scanning 0.57, of which 0.18 checks the uncommitted batches, and filling the cache 0.10 | 0.67 |
| Finding and visiting cached rows, mostly CPU cache misses | 0.34 |
| Decoding and adding the rows | 0.24 |
| Keeping the cache current | 0.22 |
| Splitting index gaps, which slow scans had recorded although the benchmark removes no entry | 0.13 |

So a free scan would leave a sum above the target. In the `trade` ledger all rules with subqueries or totals take 0.7 µs per transaction, half of it for first reads.
[replay-preparation.md](replay-preparation.md#remaining-costs) ranks the rest.

### Packed rows

The cache now keeps a key's rows in one allocation without pointers, and changes them in place. A slow scan records a gap only if it has passed a removed entry: on the full topology, gaps from scans that had merely waited for a core
cost 0.45 µs per transaction. These are two runs of `BenchmarkRules`, in which both executables shared a core, in µs per transaction:

| Rule | Serial stage before | After | CPU before | After |
|---|---|---|---|---|
| None | 0.54; 0.57 | 0.52; 0.55 | 2.0; 2.2 | 1.9; 2.2 |
| Sum of 1.5 rows | 3.29; 3.24 | 2.62; 2.62 | 5.4; 5.3 | 4.6; 4.6 |
| Sum of 15 rows | 3.54; 3.54 | 3.03; 3.02 | 5.4; 5.4 | 4.8; 4.8 |

**A sum adds 2.1 to 2.5 µs to the serial stage instead of 2.7 to 3.0, and still misses the target.** With few rows, the first read is about 0.9 of that. With 15, decoding and adding them takes about 1.
Only a stored total would remove that, and it would have to reproduce the metered work of each row.
