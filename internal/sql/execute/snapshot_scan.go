package execute

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A read-only transaction has no writes to merge and no reads to record, so its scans use the snapshot directly.

// maxOpenIteratorCount bounds the iterators that one goroutine keeps for later ranges.
const maxOpenIteratorCount = 64

// isCoveredByIndex reports whether the entries of the scanned index determine columns. A key loses the case of a string
// and the sign of a floating-point zero.
func isCoveredByIndex(node *plan.Scan, columns table.ColumnSet) bool {
	for ordinal := range node.Table.Schema.Columns {
		column := &node.Table.Schema.Columns[ordinal]
		isLossy := slices.Contains([]table.Kind{table.KindString, table.KindFloat32, table.KindFloat64}, column.Type.ValueKind())
		if columns.MayContain(column.ID) && (isLossy || !slices.Contains(node.Paths[0].Ordinals, ordinal)) {
			return false
		}
	}
	return node.HasOneIndex() && !node.Table.HasLock()
}

// scanSnapshot is scanRange for a read-only reader.
func (scan *scanOperator) scanSnapshot(bounds state.Range, maxRowCount int, isUnique bool) ([]byte, error) {
	iterator, isReused := scan.iterator, false
	if iterator != nil {
		isReused = iterator.SetRange(bounds.Lower, bounds.Upper)
	}
	if !isReused {
		iterator = scan.reader.Snapshot().Scan(scan.schema.ID, bounds)
		if isKept := scan.keepIterator(iterator); !isKept {
			defer iterator.Close()
		}
	}
	if scan.filter.isCovered {
		return scan.processEntries(iterator, maxRowCount, isUnique)
	}
	for initialRowCount := scan.rowCount; iterator.Next(); {
		if scan.rowCount-initialRowCount >= uint(maxRowCount) {
			return iterator.Key(), nil
		} else if err := scan.processRow(iterator.GetKeyAndData()); err != nil || isUnique {
			return nil, err
		}
	}
	return nil, iterator.Err()
}

func (scan *scanOperator) processEntries(iterator *state.Iterator, maxRowCount int, isUnique bool) ([]byte, error) {
	initialRowCount := scan.rowCount
	for entry := iterator.NextEntry(); entry != nil; entry = iterator.NextEntry() {
		if scan.rowCount-initialRowCount >= uint(maxRowCount) {
			return bytes.Clone(entry), nil
		} else if err := scan.decodeEntry(entry); err != nil {
			return nil, err
		} else if err := scan.filterRow(nil); err != nil || isUnique {
			return nil, err
		}
	}
	return nil, iterator.Err()
}

// decodeEntry writes the columns of a covered scan to their slots.
func (scan *scanOperator) decodeEntry(entry []byte) error {
	for _, ordinal := range scan.node.Paths[0].Ordinals {
		encoded, suffix, err := table.SplitKey(entry, 1)
		if err != nil {
			return err
		}
		entry = suffix
		if column := &scan.schema.Columns[ordinal]; scan.filter.columns.MayContain(column.ID) {
			value, isValid := column.Type.DecodeKeyValue(encoded)
			if !isValid {
				return fmt.Errorf("%w: index %q of table %s has the value %x for column %q", state.ErrCorrupt, scan.index.Name, scan.schema.QualifiedName(), encoded, column.Name)
			}
			scan.ctx.Row[scan.node.Table.FirstSlot+ordinal] = value
		}
	}
	return nil
}

// keepIterator returns false if the caller remains responsible for closing iterator.
func (scan *scanOperator) keepIterator(iterator *state.Iterator) bool {
	switch {
	case scan.iterator != nil:
		scan.iterator.Close()
	case !scan.hasOneIndex || len(scan.openScans) == maxOpenIteratorCount:
		return false
	default:
		scan.openScans = append(scan.openScans, scan)
	}
	scan.iterator = iterator
	return true
}

// closeIterators must also run after a panic, because an open iterator keeps the store from closing.
func (executor *executor) closeIterators() {
	for _, scan := range executor.openScans {
		scan.iterator.Close()
		scan.iterator = nil
	}
	executor.openScans = executor.openScans[:0]
}
