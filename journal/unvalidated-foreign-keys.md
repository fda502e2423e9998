# Unvalidated foreign keys

## Problem

A dump creates and fills its tables in the order of their names, and drops each one first. So a child can precede its parent, and a parent can disappear under a child.
Format version 2 could store neither state. The connection kept such keys in memory, and any fault lost them.

## Options

| Option | Verdict |
|---|---|
| Refuse the statements | No default dump with a foreign key would load |
| Keep the postponed SQL in a party's records | Durable, but other parties would neither see nor enforce the key |
| A second list of keys by name, resolved at each use | Every user of foreign keys would need both lists, renames would break them, and one party's names would cost work in another's schema changes |
| **A flag on the key, and names only while the parent is absent** | Chosen. Actions, renames, `REFERENCES BY` and the checks on the parent's side work unchanged, and the keys keep their order in a dump |

## Decisions that could have gone the other way

- **Replay exempts the table's owner, not a marked transaction.** The owner could mark any transaction, so a flag would protect nothing. The origin applies
  `foreign_key_checks` per statement, and its lookup of the parent is a validated read.
- **The connection starts the validation.** Only it knows when the load has ended: a key validated on a still empty child would refuse the next INSERT.
  It keeps only table names, and losing them leaves what MySQL always leaves, a key that binds new writes and says nothing about old rows.
- **`ENABLE KEYS` is the statement.** It needs no new syntax, and has no effect where a dump runs it, under `foreign_key_checks = 0`.
- **Validation needs no quorum.** It only makes a declared rule true. Undoing it is a loosening like any other.
- **A new table links only its owner's children.** Otherwise a party could plant thousands of keys that make another party's `CREATE TABLE` exceed its work limit.
