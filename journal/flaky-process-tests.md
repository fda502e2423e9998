# Finding rare failures of process tests

## Problem

A test under `test/` that fails once in 200 runs fails a build now and then, but one round of all packages takes nine minutes. Repetition alone cannot find it.

## Options

Each ran on 12 shared cores, at a load average of 20 to 300. The injections were local patches of a copy of the tree.

| Method | Found |
|---|---|
| Plain repetition | A receipt check that expected an archive outage to matter at height 16, whose log root stays local |
| Each node pauses at random, for up to 100 to 800 ms | The same failure. A commit stage that is 0 on a new connection. An S3 server that answered 30 requests a second. A schema job whose origin became stale. A write at another party before the table had arrived |
| Verifiers and other parties replay each batch 150 or 700 ms late | That write again, and another of its kind, each in the first run of its package |
| Logging every wait over 8 s | A wait of 59 s, of 60 allowed, for 1,100 serial commits |
| Data in memory and a higher priority, for races that need a fast machine | Nothing |

A constant lag finds a missing wait much sooner than pauses do. It does not suit `test/fault`: a node that is always slower than its sibling rightly stays unready.

## Wrong guess

The first failure of the receipt check was put down to a kill between sealing and packing. That race exists and is closed, but the test failed again.
Its receipt's height varies with the probes of an idle ledger, and the root at a multiple of 16 needs no batch. The test now takes an odd height.
That cause follows from the code; neither failed run had logged the height.

## rclone

With `--dir-cache-time=0s`, rclone lists its directory for every request. Side by side on the loaded machine, `TestIndexesMoveToBaseRuns` took 62 s at a mean of 121 ms per request,
and 16 s at 8 ms with the cache. Process tests now use the cache, and damage objects through the S3 API.
