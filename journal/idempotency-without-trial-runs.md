# Idempotency keys without trial runs

## Problem

A commit from before format version 3 has no request record. To answer a retry under its key, the node ran the statements again on the commit's
snapshot, up to 60 times under guessed clocks and random values, and compared the rows with the body. That took 1,000 lines, and two bugs stayed open because
they cannot be fixed: a body does not show which expression gave a value. It could confirm a request that never ran.

## Options

| Option | Result |
|---|---|
| Keep the trial runs | Wrong confirmations remain |
| Make the key belong to a transaction, and let every repetition fail with a dedicated error | Removes about 1,750 lines, but every client must handle that error. A blind retry with any driver stops working |
| Keep request records, and refuse to compare a commit without one | **Chosen.** Removes the trial runs and both bugs. Only a retry that spans the activation of version 3 is affected |

## Decision

A write under a key that committed without a readable record gets error 1180, which names the position. Error 1440 would say that the request is new,
and a client could then pay twice. `LEDGER_OUTCOME` and an empty `COMMIT` still return the receipt.

So that no new commit lacks a record, statements write only from version 3 on. That also removed the second transaction for the table option `AUTO_INCREMENT`,
and the code that completed it in a repetition. A node's own transactions, such as fences, named locks and steps of schema jobs, run under every version,
so an older network can still finish its jobs and activate a newer one.
