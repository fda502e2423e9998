package txn

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// maxCheckedSuccessors bounds the versions of one row that FindAppliedConflict reads.
const maxCheckedSuccessors = 4

// FindAppliedConflict reports whether this node has applied a write that conflicts with a read by primary key.
// Replay then cannot commit the transaction. The search is bounded, and a storage error ends it, so false proves nothing.
//
// Deferred operations are not checked: a later write can make a failed condition true again.
func (transaction *Transaction) FindAppliedConflict() (proof.Outcome, bool) {
	check := refresher{transaction: transaction, snapshot: transaction.store.Snapshot(), remainingCost: maxRefreshCost}
	if transaction.readCount == 0 || check.snapshot.Height() == transaction.Height() {
		return proof.Outcome{}, false
	}
	for _, accessed := range transaction.tables {
		id := accessed.schema.ID
		if id < catalog.FirstUserTableID {
			continue
		}
		if !check.chargeCost(len(accessed.rows)) {
			continue
		}
		for _, row := range accessed.rows {
			if position := check.findOverwrite(accessed, row); position != 0 {
				return proof.Outcome{Code: proof.OutcomeConflict, Table: id, Key: row.key, WinningPosition: position}, true
			}
		}
	}
	return proof.Outcome{}, false
}

// findOverwrite returns the position of the first write that changed what was read of row, or 0.
func (check *refresher) findOverwrite(accessed *tableState, row *rowState) proof.Position {
	if !row.isRead || row.base == nil {
		return 0
	}
	store, id := check.transaction.store, accessed.schema.ID
	if isLive, err := store.IsLive(id, row.baseIndex); isLive || err != nil {
		return 0
	}
	version := state.Version{Version: proof.Version{Key: row.key}, Index: row.baseIndex}
	for range maxCheckedSuccessors {
		successor, found, err := store.FindSuccessor(id, version)
		if !found || err != nil {
			return 0
		}
		if isValid, err := check.validateRead(accessed, row, successor.Row); !isValid && err == nil {
			return successor.Position
		}
		version = successor
	}
	return 0
}
