# The console and its dispute bundle

## Problem

An arbitrator reads a report, not a proof. If the two are separate files, a party can send an authentic proof with a
false report. A console also shows text that 39 competitors wrote, and needs facts that one verifier does not have:
which nodes are stale, and how long commits take.

## The bundle

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| A ZIP file with the proofs and a report | Readers disagree on duplicate entries, so the verified report need not be the displayed one |
| JSON with the report as a string | Not readable without a tool |
| One HTML file that is a function of its embedded proofs | Verification renders it again and compares bytes. It opens in any browser |

The cost is that the wording is now a format. It cannot depend on `html/template`, and a stored bundle in the tests
detects changes. One dependency remains: unusual identifiers and string bounds in the claim use Go's `%q`, whose set of
printable characters grows with Unicode. A bundle whose claim has a still unassigned code point could fail under a
later Go release.

Embedding authentic proofs is not enough. A true proof of "no change" for another key, table or starting height would
hide a change, so verification ties each history to its row.

A defect in a released rendering cannot be corrected in place, because stored files would then look edited. Accepting the
old version unchanged would let a forger choose it. So the checker compares an old file with its own rendering, prints what
the proofs establish under the newest rules, and fails by default if the old text omits a change or a gap.

### A report for clerks

Version 1 opened with heights and a quorum, and did not say who wrote the disputed row, because its histories began after
the disputed height. Version 2 starts each history at or before the row's own version, and opens with one sentence per change.

| Start of a history | Result, by reasoning |
|---|---|
| Height 1 | Unbounded for a hot price, and excluding earlier tables of that name reveals the whole catalog |
| The disputed version | Names the last writer, who may have changed only another column |
| The insertion, at most 20 versions back | Chosen. The report says when it omits older changes |

A search by an unindexed column cannot be proved without the whole table, so each found row links to its own proof.

## Node status

Continuous polling by 40 verifiers of 165 nodes every 2 s would be about 3,300 TLS handshakes per second (calculated,
not measured). A verifier therefore polls only while its page is in use, and the latency plot starts empty. Throughput
needs no samples: headers have timestamps and positions, so any period takes 61 lookups.

## Mistakes that the screenshots and browser tests showed

- Range fields for each column of a composite index looked like independent filters, but bounds compare as tuples. Now
  only the last column can have a range.
- Node heights came from the last poll and countersigned heights from the request, so parties seemed to have signed
  about 90 batches that they did not have. Both now come from one sample.
- Keys formatted from their encoding appeared in upper case under a case-insensitive collation. Decoding a weight to its
  lowest code point also turned 株式会社 into ㊑式会㊓. All keys now take their text from a stored, deleted or submitted row.
- The timeline had its own walk over a row's versions, which missed schema changes. It now reads the shared change list.
- The browser's date control has milliseconds and no UTC offset, so a copied time selected the state before its change,
  and the repeated autumn hour was ambiguous. A text field replaced it, at the cost of the calendar.
- The timeline link was the last column, outside the window for the contracts table.

## SQL on an export

A table backed by the version stream would need no copy, but has no index, and its rows are authentic only once the
stream has ended. Loading into a temporary state store keeps the indexes, and verifies before the first query. That
store's heights count load batches, so `AS OF` would have returned a partial table; the engine refuses it for an export.

Peak resident memory in MiB and CPU seconds, single runs on a heavily loaded 8-core VM, for four columns and one
secondary index with scattered keys:

| Rows | `export` | `verify` | `sql --export`, with a full scan |
|--:|--:|--:|--:|
| 100,000 | 21, 0.1 s | 20, 0.2 s | 71, 0.8 s |
| 1,000,000 | 22, 1.4 s | 22, 1.5 s | 146, 7.1 s |
| 4,000,000 | 22, 5.8 s | 22, 5.3 s | 198, 29 s |

## Success that was none

A model-run test in Chromium found a green notice above a command that then failed, and old rows under a heading without a warning.

| Fault | Options | Choice |
|---|---|---|
| The page guessed which bundles had gaps or extra rows, and knew only of index prefixes | Add each case to the page; or let the verifier report | The verifier runs the arbitrator's check on the finished file, and counts the rows of the proven range that the search excludes. That costs a second verification, and needs no list of cases |
| "Next page" and a dropped table set **As of**, and later searches inherited it | Unpin the pages; or pin them without the control | A separate parameter. Unpinned pages could repeat or skip rows |
| A bound such as 99.5 for an integer | Round it up or down by its side; or take the nearest value and filter | The nearest value. No row lies between it and the bound, so the range is a superset on either side, and the exact filter already existed |
| Stored text such as `<erased 4.0>` got the badge of an erased value | | Cells carry the mark as a flag, as do excerpts |
| Four receipts that waited for a quorum took the slots of the page that reports a missing quorum | | That page has its own slots |

The bundle's wording first stayed, because each earlier checker would reject a new version. But those checkers reject every batch of format version 4 anyway. So from that version on, a report words a change of a long text once, and proves the other key of an updated one.
It only says that the same transaction did both, which stays true if a dishonest prover pairs unrelated rows.

A transaction that its origin refuses before ordering has no page. No verifier ever learns of it, and reporting such refusals would add traffic to the hot rows that the refusal relieves. Its error names the winner, whose page explains that.

## Firefox and ten million rows

A model-run script drove Firefox 153 and Chromium 156 once over a table of 10 million rows: signing in, paging, the notice on old rows, searches by key, date and text, a timeline, two bundles and a receipt that `vinterdb-verify` accepted, and a window of 360 px.
Neither showed a fault or a script error. The suite itself runs only in Chromium, because its library speaks no other browser's protocol. Firefox was not tried over TLS.
