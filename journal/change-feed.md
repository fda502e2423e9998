# Cost of a feed event

`vinterdb feed` delivered a million events in about 10 s. We expected the row's JSON to be the cost. It was already written by hand; the time went
to `encoding/json` around it. The node validated and compacted both rows again inside the event, and the command decoded each event only to
encode it a second time.

The node now appends the line directly and reuses the fields that consecutive events share. The command copies the line and reads only the cursor
and operation at its start; progress events are still decoded in full (496e941). A fuzz test compares the lines with those of `encoding/json`.

| 1.05 million events, two runs on a loaded 8-core VM | Seconds | Node CPU, s | Command CPU, s |
|---|---|---|---|
| Before | 10.4; 10.8 | 7.9; 8.0 | 11.5; 11.8 |
| After | 1.8; 1.7 | 1.9; 1.8 | 1.8; 1.8 |

The output had the same checksum. These events came from large transactions. With small ones, reading and hashing each batch for its
transaction hashes adds to the cost.

The feed, the auditor and `LEDGER_HISTORY` now take a row's fields from `internal/base/rowjson`. Only the feed uses its encoder: the other two need a map.
