# Confidential values in SQL

The [rules for origins](../docs/reference/confidential-format.md#rules-for-origins) bind the SQL engine, and replay cannot check them. The aim was that a new fast path cannot forget them, and that other tables pay nothing.

## Where a value is decrypted

| Option | Result |
|---|---|
| In the scan | Decrypts rows that a filter then drops, and raises 1143 for rows that the statement never uses |
| A check in every column reference | Costs public tables a branch per value, and each path that reads a slot directly must repeat it |
| **The slot holds the sealed value, and the binder wraps each reference in a call** | Operators copy the value like any other. A path that forgets to decrypt has ciphertext, not plaintext |

Views, derived tables and common table expressions pass a plain reference on sealed, so `SELECT id FROM view` decrypts nothing.

## Which values are confidential

Counting the uses of confidential columns while binding cannot follow a value through a derived table or a recursive query. So `plan.Taint` is a fixed point over the bound statement, and is nil if the statement has no such input. Three places use it:

- The optimizer withholds confidential conditions until the joins are done, and then asserts that no scan has a confidential key. An equality can still be a hash join. The price is a full scan where an index would have served.
- The planner of writes refuses an assignment to a less secret column, and ends deferral.
- User variables keep the secrecy of their value.

Other state that outlives a statement is refused, not tracked: `LAST_INSERT_ID(expr)`, system variables, and the text and arguments of `PREPARE` and `EXECUTE`. Each would need its own tracking for little use.

## Tools

- A dump begins with `DROP TABLE`, and a reader's dump may lack rows. Reloading it would destroy other parties' values, so that `DROP` is refused while the table has confidential values.
- The feed decrypts only for the scope `disclose`. Otherwise every existing feed token would have gained the party's plaintext.

## Tests

**Searching for a marker misses a derived value,** such as a hash or `price + 1` as a range bound. So `TestOtherPartiesObserveTheSameForAnySecret` runs each statement form with two secrets and compares what leaves the party. `DISCLOSE` is its positive control.
`test/confidential` does search for markers, in the files, logs, metrics, backups and feeds of real processes. It does not capture network traffic.

Of 17 removed guards, the first version of the comparison noticed 13. Three of the others were the taint through common table expressions, recursion and `JSON_TABLE`, and added statements now catch them.
The fourth is the end of deferral for a confidential assignment, which the transaction layer refuses again.

`TestConfidentialColumnsBehaveLikePublicOnes` runs generated queries on a public and a confidential copy of the same rows. It found two bugs with `ROLLUP`: a correlated subquery on a grouped sealed column, and one sealed slot that was passed on twice.

## The production workload

A client must be able to read what it selects, so each party continues only the trades that it can decrypt. Loading names the pairs of parties in turn, so the 1,560 reader sets of forty parties exist before the measurement.
Forty parties with one replica node and one worker each passed all checks on one machine.

CPU time in µs per transaction, for three parties at an offered 6,000 a second. The machine had more runnable threads than cores, and consecutive runs of one workload differed by a factor of two. So each pair ran at the same time on the same ten cores.

| Pair | Replica node, `--constraints` | `--production` | Verifier, `--constraints` | `--production` |
|---|--:|--:|--:|--:|
| 1 | 88.2 | 102.3 (+16%) | 43.6 | 51.5 (+18%) |
| 2 | 82.9 | 90.5 (+9%) | 39.1 | 42.8 (+9%) |
| 3 | 86.3 | 95.0 (+10%) | 43.2 | 48.4 (+12%) |
| 4 | 86.1 | 95.2 (+11%) | 40.6 | 44.7 (+10%) |
| 5 | 92.3 | 105.6 (+14%) | 47.2 | 53.8 (+14%) |
| 6 | 86.8 | 100.6 (+16%) | 45.1 | 52.9 (+17%) |

The target was at most 20% more. Pairs 4 to 6 have AES Key Wrap. In pairs 5 and 6 neither workload kept up, and they committed 3,100 to 3,800 a second. Two consecutive pairs gave +1% and +21% for the replica node.
No single part dominates: in a profile, decryption, the rules, replay's checks of cells and the scrubbing of payloads each have 1.5 to 3.4% of their node's time.

## A reader's scan

`BenchmarkConfidentialScan` on four cores of the same busy machine, with payloads in memory, in millions of rows a second:

| Column | XAES-256-GCM | AES Key Wrap, under more load |
|---|--:|--:|
| Public | 9.7 | 5.6 to 7.6 |
| Confidential | 0.58 to 0.64 | 0.34 to 0.45 |
| Confidential, one row in twenty readable | 4.8 | 3.0 to 3.3 |

The target of a million was missed, and no idle machine was measured. The columns do not compare with each other. Nearly all of the time is in opening payloads. A second column of the same rule adds little, because one decryption fills all slots of the rule.

A real node also read each payload with its own `pread`. A scan in [version order](cold-scans.md) visits ascending slots, so each processor now keeps 32 KiB that follow such a sequence, and prefetches an archived segment 512 KiB ahead.
`SUM(price)` over a million rows on a replica node fell from 4.43 to 4.47 µs of CPU time per row to 3.70 to 3.86, in two and three runs at a load average of 65 to 70. Three workers would thus reach 0.8 million rows a second, so the target is still missed.
It needs 3 µs. The four SHA-512 compressions take 1.1 µs and the set-up of AES-GCM 0.6. Only hashing eight rows at once with AVX-512 would close the gap, and the scan would then have to unwrap the keys of rows that it has not yet filtered.
[Later measurements](confidential-scans.md) used an idle machine.
