# Cells, keys and disclosures

The [specification](../docs/reference/confidential-format.md) was reviewed on paper. Building it changed these parts.

## Opening a payload

The target is a million confidential rows a second on 4 cores, which leaves 4 µs of CPU time per row. `BenchmarkPayload` on one idle core of a Xeon with SHA-NI and VAES, for 128 bytes of plaintext:

| Step | First version | Now | Change |
|---|--:|--:|---|
| Derive the message's keys | 1,725 ns, 11 allocations | 1,056 ns, none | Two calls of `sha512.Sum512` on the stack instead of package `hkdf` |
| Unwrap the payload key | 499 ns, 1,280 bytes allocated | about 300 ns, none | AES Key Wrap instead of XAES-256-GCM |
| AES-GCM, with its key schedule | about 700 ns, 1,424 bytes | The same | The standard library cannot rekey an instance |
| Decode and validate the values | 95 ns | The same | |

The context lost its label, so that HKDF's input fits one block of SHA-512: four compressions instead of five. A payload's key is random and used once, so the label separated nothing.

XAES-256-GCM is in the commit "Add the encryption of payloads, payload keys and set keys". It builds an AES-GCM instance per key, which was half of a scan's garbage. It also needed a rule that one nonce never meets two keys.
AES Key Wrap has no nonce, and makes each cell 8 bytes shorter. Its 64-bit integrity check is enough, because the payload's commitment decides whether a key is right.

On a replica node with a million rows, `SELECT SUM(price)` took 6.1 to 6.5 µs of CPU time per row with XAES-256-GCM, 4.7 to 5.9 µs with AES Key Wrap, and 0.36 µs for a public column, in three alternating runs on a busy machine.

**The target is missed:** the final code scanned 0.40 to 0.47 million rows a second in four runs, at 5.5 to 6.0 µs per row, with `GOMAXPROCS=4` and a load average of 80 on 32 cores. No idle machine was measured.
The steps above add up to 2.2 µs on an idle core before the payload is read, and a scan uses only three of four cores, so an idle machine will probably miss it too.

What remains, from a profile of that scan: SHA-512 28%, AES-GCM 15%, the payload's `pread` 10%, its SHA-256 5%, unwrapping 10%, and the scan itself 10%.

Not done:

- **HKDF with SHA-256** needs eleven compressions. It would save perhaps 0.4 µs with SHA-NI, cost more without, and has no published vectors.
- **Wrapping the derived AES key** would skip the derivation, and with it the commitment. A writer could then show two readers different values.
- **A cache of plaintexts** helps only a repeated scan, and erasure would have to find its entries.

Chunked encryption passed the 33 Wycheproof vectors of Cobblestone-128 that have a key of 16 bytes, and reproduced the ciphertext of the 10 valid ones. AES Key Wrap passed the 16 with a 256-bit key and 24 bytes of ciphertext.
XAES-256-GCM passed its specification's 10,000 accumulated iterations. The vectors are not in the repository.

## Sealed values

A confidential column has no field, so the row decoder would give it its fill value, which any caller that forgot to decrypt would show as NULL. It gives a value of a kind of its own that holds the cell.
Proofs, the console and conflict checks then needed almost no change, and the encoder cannot write the column at all.

## Changes to the specification

| It said | Problem | Now |
|---|---|---|
| A cell in a body has two forms, and a third is stored | An origin reapplies its writes after a refresh, and needs the payload's identity in its own rows | One form, in which position 0 means this transaction |
| A changed reader column needs an assigned cell | Swapping buyer and seller gives the same set and the same bytes, so a test's honest write aborted | The cell's set must equal the readers, assigned or not |
| The private key commits in a party record before the public one | Two commits, and orphans when siblings race | One command has both |
| A set's row has its wrapped keys | Each write would read and be charged 1.2 KB per member twice, with the public keys | The long keys are in tables that only readers read |
| A set key is random | Nodes that a quorum adds in a party's name could create a set with a key of their own, which the party's honest nodes would find and reuse | It derives from the creator's private key, and a node checks that before it reuses a set |
| Keys are at least 60 s apart | A party that published under a wrong secret had to wait, for no gain | Only a third key waits for the overlap |
| Confidential columns keep their order among the others | Dropping a public column before one and adding another after it keeps that order, and moves a positional `INSERT`'s price into a public column | A column list is required whenever such a column is not at its first position |
| The policy lists dropped confidential names | It ends with the table, so voters could drop and recreate it with public columns | One history per table name covers drops, renames and moves. It also lets a migration be replayed |
| An export has an array of disclosures | Its verification would no longer need constant memory | They follow each row in the stream |

A wrong guess in the history's first version: a table that only its owner writes needs none. A quorum can drop any table, and another party can then create one of that name that the owner's application writes to.

## An abort reveals

The review missed that the ledger keeps aborted bodies. A bidder who opened a sealed bid before the deadline got error 1142, and the buyer could unwrap the key from the aborted transaction.
No cryptography on public, deterministic replay can prevent that in one commit. A second commit for the key would let a writer commit and never send it.
So the origin stages such a transaction with replay's own speculative executor, and withholds it if it would abort. Races and conflicts remain, and the guide says so.
Predicting by the origin's clock alone [was not enough](bugs/fast-clock-opens-sealed-bid.md).

## The cost of writes

In a profile of `bench --production` with three parties, that prediction took 5% of a replica node's CPU time. It falls only on the origin, so its share shrinks with more parties. It now skips the checks of readers, which the origin has just made.
The lookups of sets and key numbers took a quarter of replay's execution of transactions, so the serial executor caches them. Neither gain was timed by itself.

Pairs of runs at the same time on the same ten cores, three parties, 3,000 writes a second offered, in µs of CPU time per transaction:

| Load average | Replica node, `--constraints` | `--production` | Verifier, `--constraints` | `--production` |
|--:|--:|--:|--:|--:|
| 58 | 189.2 | 202.3 (+7%) | 78.3 | 84.1 (+7%) |
| 92 | 104.7 | 125.6 (+20%) | 48.0 | 57.3 (+19%) |
| 109 | 92.5 | 109.6 (+18%) | 46.3 | 51.6 (+11%) |

The target is at most 20% more. Only the first pair kept up with the offered rate. Before the caches, three saturated pairs gave +16%, +27% and +18% for the replica node.
