package txn

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxCheckedSuccessors bounds the versions of one row that FindAppliedConflict reads.
	maxCheckedSuccessors = 4
	// maxCheckedRanges bounds the ranges of one table that it compares with each new version.
	maxCheckedRanges = 8
)

// FindAppliedConflict reports whether this node has applied a write that conflicts with a read of a primary key or a range of them.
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
		if outcome, isLost := check.findRangeOverwrite(accessed); isLost {
			return outcome, true
		}
	}
	return proof.Outcome{}, false
}

// findRangeOverwrite searches the table's first new versions for one that changed what a range of the primary index read.
func (check *refresher) findRangeOverwrite(accessed *tableState) (proof.Outcome, bool) {
	transaction, id := check.transaction, accessed.schema.ID
	ranges := accessed.ranges[:min(len(accessed.ranges), maxCheckedRanges)]
	hasPrimaryRange := slices.ContainsFunc(ranges, func(read *rangeRead) bool { return read.Index == table.PrimaryIndex })
	if !hasPrimaryRange || !transaction.hasSameDefinitions(accessed, check.snapshot) {
		return proof.Outcome{}, false
	}
	begin := transaction.snapshot.VersionCount(id)
	end := min(check.snapshot.VersionCount(id), begin+uint64(check.remainingCost)*versionsPerRefreshCost)
	check.remainingCost -= int(end-begin) / versionsPerRefreshCost
	for version, err := range transaction.store.ReadVersions(id, proof.VersionIndex(begin), proof.VersionIndex(end)) {
		if err != nil {
			break
		}
		for _, read := range ranges {
			if read.Index == table.PrimaryIndex && read.containsKey(version.Key) && check.changesRead(accessed, &version, read.Columns) {
				return proof.Outcome{
					Code: proof.OutcomeConflict, Table: id, Key: bytes.Clone(version.Key), WinningPosition: version.Position,
					Detail: accessed.schema.GetIndex(table.PrimaryIndex).Name,
				}, true
			}
		}
	}
	return proof.Outcome{}, false
}

// changesRead reports whether version differs from the transaction's snapshot in the row's existence or in columns.
func (check *refresher) changesRead(accessed *tableState, version *state.Version, columns table.ColumnSet) bool {
	base, err := readCommittedRow(check.transaction.snapshot, accessed.schema.ID, version.Key)
	if err != nil || base.Data == nil && version.Row == nil {
		return false
	}
	isValid, err := check.validateRead(accessed, &rowState{base: base.Data, isRead: true, readColumns: columns}, version.Row)
	return !isValid && err == nil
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
