package state

import (
	"errors"

	"github.com/vinterhall/vinterdb/proof"
)

// ErrDiscarded says that a tentative batch is not in the ledger.
var ErrDiscarded = errors.New("the tentative batch was discarded")

// SetTentative lets the batch begin before it is known to be in the ledger. Its writes then stay in its buffers, which
// only later Writers read. Before any step that Rewind cannot undo, the writer calls waitForVerdict, which returns nil
// if this batch and all earlier ones are in the ledger, and otherwise ErrDiscarded. A discarded batch ends with Seal and Rewind.
func (writer *Writer) SetTentative(waitForVerdict func() error) {
	writer.waitForVerdict = waitForVerdict
}

// WaitForConfirmation returns nil once the batch is known to be in the ledger, or else ErrDiscarded.
func (writer *Writer) WaitForConfirmation() error {
	if writer.waitForVerdict == nil {
		return nil
	}
	return writer.waitForVerdict()
}

// Rewind drops all uncommitted batches, which must be sealed and discarded. The next one begins at Height plus 1.
func (store *Store) Rewind() {
	store.batchMutex.Lock()
	defer store.batchMutex.Unlock()
	snapshot := store.Snapshot()
	store.releaseCommittedBuffers(snapshot.height)
	for _, buffers := range store.sealedBuffers {
		for _, batch := range buffers.usedTables {
			batch.table.nextIndex = proof.VersionIndex(snapshot.VersionCount(batch.table.id))
		}
	}
	store.sealedBuffers = nil
}
