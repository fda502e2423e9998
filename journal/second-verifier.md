# A second verifier, from the format documents alone

## Problem

An arbitrator should not have to trust our Go code, and the formats cannot change once a ledger exists. Tests in one
language cannot show that the specification is complete, because the prover and the verifier share their encoders.

## Method

A model that had seen none of the Go code or its package documentation wrote `verifiers/javascript`. Its inputs were
`docs/reference/formats.md`, `docs/reference/proof-formats.md`, `docs/reference/row-format.md`, the genesis file, four valid vectors and
`expected.json`. It had also read a description of the architecture and the user guides, which specify no bytes.

| Step | Result |
|---|---|
| First run on the vectors (`0a640ea`) | Accepted all 9 valid receipts and row proofs, and rejected all 32 invalid ones |
| 83 structural edits of the valid vectors: an array removed or extended, a zero or empty member removed, an all-zero optional hash | Both verifiers rejected each |
| Receipts and rows from a running network, with 17 of the 23 column types, fill values and a rewritten table | Both accepted each. The printed floats and columns differed |
| Rules for those, inferred from the output of `vinterdb-audit` (`754a270`) | Equal rows for 22 proofs |

The Go code was read only after these steps, to confirm the float rule and to compare the membership rules with the
documents. The one later change to the verifier is how it rounds a FLOAT for printing.

## What the documents lacked

No hashed or signed byte was missing or wrong. These points are now in the documents.

| Gap | Consequence |
|---|---|
| "MySQL's text form" did not define floats: digits, when to use an exponent, negative zero | Wrong guess. A verifier of exports, which compares bytes, would have rejected authentic files |
| Reports include a hidden primary key, while exports omit it | Wrong guess |
| `scale`, not `precision`, holds a time type's fractional digits; FLOAT has 32 bits; a fill value has its column's representation | Correct guesses. No vector covers them, so `test/vectors` does |
| Omitted members of `abort` are still encoded; unmarked members are required even if 0; the format version starts at 1 | Correct guesses |
| A statement proof's `membership_hash` is not compared; a proof of one row needs no key encoder | Correct inferences |
| Go also validates addresses, zero keys, database names and the range of every limit | The JavaScript verifier does not. Only the genesis file and approved changes contain them |
| `max_party_node_changes` was listed but not explained | The JavaScript verifier does not enforce it |

## Design

`JSON.parse` keeps the last duplicate member, accepts `1.0` and rounds above 2^53, so it only validates the grammar, and a
tokenizer builds the values. One declaration per structure drives both JSON validation and binary encoding, so the two
cannot list different members.
