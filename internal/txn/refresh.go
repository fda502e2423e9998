package txn

import (
	"errors"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Refresh runs before every statement, so its work is bounded: a transaction that has accessed more stays
// on its snapshot. The unit is the check of one row by its version.
const (
	maxRefreshCost    = 128
	refreshRangeCost  = 24
	refreshLookupCost = 4
	// versionsPerRefreshCost is the number of consecutive versions that are read for one unit.
	versionsPerRefreshCost = 4
)

// rowChange is the new state of a row whose committed version differs at the newer snapshot.
type rowChange struct {
	table *tableState
	row   *rowState
	base  state.Row
	// writes are the row's writes in order, and results the rows that they produce from base.
	writes  []*bufferedWrite
	results [][]byte
}

// refresher checks a transaction against a newer snapshot without changing it.
type refresher struct {
	transaction   *Transaction
	snapshot      *state.Snapshot
	remainingCost int
	changes       []rowChange
}

// Refresh moves the transaction to the newest snapshot if all of its reads and assertions hold there.
// Rows that it reads afterwards are then current, instead of certain to conflict. It does nothing while
// an iterator is open. The error is a storage error.
func (transaction *Transaction) Refresh() error {
	if transaction.hasFailedRefresh {
		return nil
	}
	return transaction.refreshSnapshot(maxRefreshCost)
}

// refreshOldSnapshot is Refresh without a bound on its work, for a snapshot before the newer half of the conflict window.
// All tables share that window, so bulk writes to another table would otherwise abort the transaction.
func (transaction *Transaction) refreshOldSnapshot() error {
	if transaction.readCount == 0 {
		return nil
	}
	newest := transaction.store.Snapshot()
	if isOld, err := catalog.IsSnapshotOld(newest.GetData, transaction.Height(), newest.Height()); !isOld {
		return err
	}
	return transaction.refreshSnapshot(math.MaxInt)
}

func (transaction *Transaction) refreshSnapshot(maxCost int) error {
	if transaction.isPinned || transaction.openIteratorCount > 0 {
		return nil
	}
	check := refresher{transaction: transaction, snapshot: transaction.store.Snapshot(), remainingCost: maxCost}
	if check.snapshot.Height() <= transaction.Height() {
		return nil
	}
	for _, accessed := range transaction.tables {
		if isValid, err := check.validateTable(accessed); err != nil || !isValid {
			transaction.hasFailedRefresh = true
			if errors.Is(err, readthrough.ErrUnavailable) || errors.Is(err, archive.ErrUnavailable) {
				return nil // The transaction stays on its snapshot, and replay decides.
			}
			return err
		}
	}
	for _, change := range check.changes {
		transaction.rowBytes += len(change.base.Data) - len(change.row.base)
		change.row.base, change.row.baseIndex = change.base.Data, change.base.Index
		for index, write := range change.writes {
			transaction.rowBytes += len(change.results[index]) - len(write.data)
			write.data, change.table.indexes = change.results[index], nil
		}
	}
	transaction.snapshot = check.snapshot.WithContext(transaction.snapshot.GetContext())
	return nil
}

// chargeCost reports whether the refresh may continue.
func (check *refresher) chargeCost(cost int) bool {
	check.remainingCost -= cost
	return check.remainingCost >= 0
}

func (check *refresher) validateTable(accessed *tableState) (bool, error) {
	id := accessed.schema.ID
	if !check.transaction.hasSameDefinitions(accessed, check.snapshot) {
		return false, nil
	}
	if !check.chargeCost(max(len(accessed.rows), len(accessed.writes))) {
		return false, nil
	}
	if check.snapshot.VersionCount(id) == check.transaction.snapshot.VersionCount(id) {
		return true, nil
	}
	for _, read := range slices.Concat(accessed.ranges, accessed.uniqueChecks) {
		if isValid, err := check.validateRange(accessed, read); err != nil || !isValid {
			return false, err
		}
	}
	for _, row := range accessed.rows {
		if isValid, err := check.validateRow(accessed, row); err != nil || !isValid {
			return false, err
		}
	}
	return !accessed.isFullyRead, nil
}

// validateRange checks that the range has as many rows as before and that none of them is new. If
// the table has few new versions, it checks those instead.
func (check *refresher) validateRange(accessed *tableState, read *rangeRead) (bool, error) {
	id, scanCost := accessed.schema.ID, refreshRangeCost+2*read.baseRowCount
	begin, end := check.transaction.snapshot.VersionCount(id), check.snapshot.VersionCount(id)
	if logCost := refreshLookupCost + (end-begin)/versionsPerRefreshCost; read.Index == table.PrimaryIndex && logCost < uint64(scanCost) {
		if !check.chargeCost(int(logCost)) {
			return false, nil
		}
		return check.validateNewVersions(id, read, proof.VersionIndex(begin), proof.VersionIndex(end))
	}
	if read.isDelegated {
		return false, nil
	}
	if !check.chargeCost(scanCost) {
		return false, nil
	}
	iterator := check.snapshot.Scan(id, state.Range{Index: read.Index, Lower: read.Lower, Upper: read.Upper})
	defer iterator.Close()
	rowCount := 0
	for ; iterator.Next(); rowCount++ {
		if iterator.Row().Height > check.transaction.Height() {
			return false, nil
		}
	}
	return rowCount == read.baseRowCount, iterator.Err()
}

// validateNewVersions checks that no version in [begin, end) conflicts with a range of the primary index.
func (check *refresher) validateNewVersions(id table.ID, read *rangeRead, begin, end proof.VersionIndex) (bool, error) {
	for version, err := range check.transaction.store.ReadVersions(id, begin, end) {
		// An insert or a delete writes all columns, and also conflicts with a read of none.
		if err != nil || (version.Columns == table.AllColumns || version.Columns.Intersects(read.Columns)) && read.containsKey(version.Key) {
			return false, err
		}
	}
	return true, nil
}

func (check *refresher) validateRow(accessed *tableState, row *rowState) (bool, error) {
	if row.base != nil {
		// The snapshot was taken first, so a version that is live now is live in it.
		if isLive, err := check.transaction.store.IsLive(accessed.schema.ID, row.baseIndex); err != nil || isLive {
			return isLive, err
		}
	}
	if !check.chargeCost(refreshLookupCost) {
		return false, nil
	}
	base, err := readCommittedRow(check.snapshot, accessed.schema.ID, row.key)
	if err != nil || base.Data == nil && row.base == nil {
		return true, err
	}
	if isValid, err := check.validateRead(accessed, row, base.Data); err != nil || !isValid {
		return false, err
	}
	return check.reapplyWrites(rowChange{table: accessed, row: row, base: base}), nil
}

// validateRead compares values, so a column that was rewritten with the same value does not stop a refresh.
func (check *refresher) validateRead(accessed *tableState, row *rowState, newBase []byte) (bool, error) {
	if !row.isRead || row.base == nil || newBase == nil {
		return !row.isRead, nil
	}
	expected, actual, _ := check.transaction.getScratchRows(accessed.schema)
	if err := accessed.schema.DecodeColumns(expected, row.base, row.readColumns); err != nil {
		return false, err
	}
	copy(actual, expected)
	err := accessed.schema.DecodeColumns(actual, newBase, row.readColumns)
	return slices.Equal(expected, actual), err
}

// reapplyWrites reports whether the row's writes have their asserted effects on the new base row.
func (check *refresher) reapplyWrites(change rowChange) bool {
	for write := change.row.lastWrite; write != nil; write = write.previous {
		change.writes = append(change.writes, write)
	}
	slices.Reverse(change.writes)
	current := change.base.Data
	for _, write := range change.writes {
		result, effect, err := check.transaction.applyWrite(change.table.schema, &write.Write, current)
		// On another base row, a write could produce a unique key that was never checked.
		if err != nil || len(write.uniqueChecks) > 0 || effect == 0 || write.Allowed != 0 && effect&write.Allowed == 0 {
			return false
		}
		if schema := change.table.schema; result != nil && len(schema.Checks) > 0 {
			values, _, _ := check.transaction.getScratchRows(schema)
			if schema.DecodeRow(values, result) != nil || check.transaction.EvaluateChecks(schema, values) != nil {
				return false
			}
		}
		current, change.results = result, append(change.results, result)
	}
	check.changes = append(check.changes, change)
	return true
}
