# Reads from the disk in replay

## Problem

Replay prefetched the keys of a list of statement forms. Four others read the disk on the serial executor, one block after another. With a disk of 1 ms they replayed at
150 to 700 per second, so 500 `INSERT ... SELECT` statements a second made another party stale. Policy checks with subqueries were about to add more forms.
