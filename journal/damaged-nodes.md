# Damaged nodes

A replica node that replayed an update of an edited row had a wrong state whose files were all consistent, so no scrub could find it. It now compares its roots with
each quorum statement (c182595). A mismatch does not say who is wrong. The node rebuilds only if its log is equal and its own verifier signed the statement.
Otherwise, or if the rebuilt state differs again, it keeps the state as evidence and refuses writes.

One damaged record used to delete the whole state when no peer answered, which is when that state was most needed. The node now waits for a peer, and a rebuild
keeps the old state until the new one is complete. A second corruption meanwhile stops the node, so no size threshold is needed.

After a failed `fdatasync`, Linux keeps the pages readable and marks them clean. A restarted node read them, synced successfully and counted them as durable. Recovery
now writes everything after the last known sync again. The countersignature log and the transaction hash index had the same defect. The tests need a model
of the page cache, because a file system that merely loses unsynced writes cannot show it.
