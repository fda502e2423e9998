# Pruning and joining from live rows

Every node kept every version and batch, and a replacement copied all of it. The digest covers each table's whole version log, so a node that
deletes versions must still be able to prove and hand over the ones that it keeps.

| Where the live versions of an old log go | Problem |
|---|---|
| They stay, and holes are punched around them | One live row pins a 4 KiB block, so uniform updates free almost nothing |
| Into Pebble | A second read path, compaction of every row, and no place for the Merkle nodes between them |
| Immutable segments, one per subtree, with the roots of the gaps | Segments need their own compaction |

Only the third was built (2465498). A segment verifies by itself against one subtree root, so it is also the unit of a join, of its resumption and of a
repair. A segment is rewritten when a third is obsolete, which bounds the waste at half of the live bytes. The logs became chunks, of which an older
release's single file is the first, so an upgrade converts nothing. Copying the retained suffix instead would rewrite the window in each pass.

For old reads we considered sending the whole SQL statement to the verifier. That needs a SQL server there, with the session's variables and
privileges, and covers neither receipts nor the feed. The stores instead fetch missing records and index ranges, so no reader above them changed.

[docs/reference/capacity.md](../docs/reference/capacity.md) has the measurements: the disk under updates at 32eaeaf, and the replacement at 0f68069.

## What went wrong

- The sweep of a dropped index also needs a height threshold. A test that overlaps reads with pruning found that.
- One Pebble commit per swept key space made the power loss test take 190 s.
- A join failed if a table's version count was exactly a multiple of the segment alignment.
- Unexplained: in the last seconds of the replacement with 20 million rows, commits stopped. The verifier then did not exit within 15 s, and the network did not
  restart within 144 s. It used under one core, after writing 25 GB, so the VM's disk may have stalled. No logs were kept, and 4 million rows on another VM did not reproduce it.

## Left out

- Pruning under disk pressure on the word of other parties' verifiers. A party whose verifier is down must restore it before the replica nodes' disks fill.
- A verifier that signs before it has all history. It still copies every version first.
- Pruning inside the conflict window. Replay reads those versions after a restart.
