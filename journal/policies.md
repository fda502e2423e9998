# Safe defaults between competitors

## Problem

In the first release a rival could rewrite a bank's own database, take its table names, block its deletes with a foreign key, and use up
the network's tables or a table's AUTO_INCREMENT values. An owner could drop the rows that its own policy protected. Nothing could say that
two parties must agree. The options below were chosen by reasoning; none was timed.

## Policy checks

| Option | Result |
|---|---|
| New operators for the old row, the new row and the party | Changes the frozen expression format and each compiler |
| A CHECK constraint over a derived row: old columns, new columns and the party's name | Chosen. No new operator, and the same compiler |

NULL denies, because `CURRENT_PARTY() IN (buyer, seller)` would otherwise admit anyone who writes a NULL. Text compares as bytes: under
the default collation, `NEW.buyer = OLD.buyer` lets a rival change `bank` to `BANK`, which is another party.

The origin evaluates a check for ordinary writes, so that the statement fails and the row stays out of the ledger. For a deferred write only
replay can, and reading the row would bring back the conflict that deferral avoids.

## Binding the owner

Deriving "bound" from the other rules fails twice. Existing tables would change owners at activation. And an owner could tighten `INSERT BY`
to itself, after which the table seems to hold no other party's rows. It is therefore a stored flag that only a quorum clears. Replay has
a list of changes that are allowed, not of forbidden ones. A new default is not on it, because it puts values in rows that others sign.

## Votes

With drops by a quorum, whether an object needs votes depends on the voter. The hash of a proposal covered only those objects, so the owners
of two tables in one database would never have agreed on `DROP DATABASE`. It now covers all objects. Databases and views had no version,
so an old vote would have counted against a later object of the same name; their row's position now serves as one.

`ledger.votes` could show the voter's SQL text, but that would publish comments and could differ from what the commands do. It prints the
commands instead. A test completes each kind of vote with the printed statement.

## Shares

| Option | Result |
|---|---|
| Equal shares | 102 tables for each of 40 parties, and 1/40 of an INT's values even where one party does nearly all inserts |
| Let the owner reset a counter | The victim need not be the owner, and other nodes hold blocks |
| Half in common, half in equal shares | Chosen for both |

Below half of a column's range, an explicit value still advances the counter as in MySQL. Above it the allocator skips only the values that
rows have: skipping to the largest one in a block would let one hostile row per block use up a share. Raising the counter only at commit
was rejected, because another session could then generate a value that an open transaction has inserted. A dry run turns it off instead.
