# Format versions

## Problem

The first release could activate a format version, but could not run two. Raising the constant made stored submissions undecodable,
no replay rule saw a batch's version, and a quorum could activate a number that no node supported.

## Options

| Option | Verdict |
|---|---|
| A copy of replay per version | Every fix that preserves outcomes would be made twice |
| Encoders take the active version | A schema would have two encodings, so votes and catalog rows would differ by when they were written. Every caller would need the membership |
| **An encoding declares the lowest version that can express it** | Chosen. Encoders need no argument, each value keeps one encoding, and the origin compares one number with the active version |

Because a decoder also requires the lowest version, it needs no check per feature: a version 1 body with a new command is not canonical.
Differences in replay are named methods of `format.Rules`.

## Pinning version 1

The generated ledgers of `TestFormatVersionsAreFrozen` missed constants, because work below a transaction's allowance leaves no trace.
The recorded ledger in `test/upgrade` makes each transaction read a 128 KiB view first, which puts its exact work into the state digest.
It has every operator and all 576 pairs of column types in 169 KB. Of 23 constants doubled one at a time, its first form caught 20, including the two
that had been missed. With index entries of many lengths and a longer job it catches all.

## Decisions that could have gone the other way

- **The FLOAT 2^-12.** Go 1.26 breaks this tie upward, and its neighbors do not. Following the specification in version 2 would have needed a version in
  every export and bundle. Both texts parse to the same value, so the recorded text became the specification. A test against exact arithmetic
  found no other exception among the powers of two.
- **Small-order signatures stay valid.** A proof omits the configuration changes that it does not need, so a receipt could be checked under
  version 1 and the evidence against it under version 2. A signature that only the first accepts would be an unprovable lie. Nodes leave such
  signatures out of what they collect instead.
- **The new collations keep their MySQL names**, so dumps stay portable. An index prefix counts characters after expansion; otherwise `ßa` and
  `ssa` would be equal but have different entries.
- **A number does not convert to an ENUM.** We expected ALTER TABLE to use the index, as an assignment does. MySQL 8.4 uses the name. Either choice
  would surprise someone silently, so the origin refuses it.

## Version 3

It collects the corrections that change outcomes; `docs/internals/replay.md` lists them. Each one's test also asserts the result of version 2 where that is cheap,
and `test/upgrade` replays a ledger that the release of version 2 recorded. A job stores no format version, so the one conversion that differs between versions
[blocks an activation](bugs/job-across-activation-restores-deleted-rows.md) instead of being pinned.
