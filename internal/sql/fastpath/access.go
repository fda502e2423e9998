package fastpath

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// errLimitReached ends a scan that has produced enough rows.
var errLimitReached = errors.New("row limit reached")

// cancellationInterval is the number of scanned rows between checks of the statement's context.
const cancellationInterval = 1024

// keyMatch tells how a value relates to its key encoding.
type keyMatch uint8

const (
	keyExact   keyMatch = iota
	keyRounded          // the column cannot hold the value, and the key is that of the nearest one that it can
	keyNull             // the value is NULL, which no comparison matches
)

// appendKeyValue evaluates node and appends it as the path's column at position.
func (execution *execution) appendKeyValue(key []byte, accessed *access, position int, node *expr.Node) ([]byte, keyMatch, error) {
	value, err := execution.evaluator.Evaluate(node)
	if err != nil || value.IsNull() {
		return key, keyNull, err
	}
	columnType, match := &accessed.Schema.Columns[accessed.keyOrdinals[position]].Type, keyExact
	if value.IsExactNumber() && value.Scale() != columnType.Scale {
		rounded := value.Rescale(columnType.Scale)
		if table.Compare(rounded, value, table.CollationBinary) != 0 {
			match = keyRounded
		}
		value = rounded
	}
	return columnType.AppendKeyValue(key, value), match, nil
}

// visitPrefixes calls visit with the key of each combination of the path's fixed columns, in index order.
func (execution *execution) visitPrefixes(accessed *access, isReverse bool, visit func(prefix []byte) error) error {
	const typicalKeyLength = 32
	prefix := make([]byte, 0, typicalKeyLength)
	for position, equality := range accessed.equalities {
		key, match, err := execution.appendKeyValue(prefix, accessed, position, &equality.values[0])
		if prefix = key; match != keyExact {
			return err
		}
	}
	if len(accessed.list.values) == 0 {
		return visit(prefix)
	}
	keys := make([][]byte, 0, len(accessed.list.values))
	for index := range accessed.list.values {
		key, match, err := execution.appendKeyValue(slices.Clip(prefix), accessed, len(accessed.equalities), &accessed.list.values[index])
		if err != nil {
			return err
		} else if match == keyExact {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	if keys = slices.CompactFunc(keys, bytes.Equal); isReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

// computeBounds returns the range of index entries for one prefix, and the less exact match of its bounds.
func (execution *execution) computeBounds(accessed *access, prefix []byte) (lower, upper []byte, _ keyMatch, err error) {
	prefix = slices.Clip(prefix)
	var lowerMatch, upperMatch keyMatch
	if bound := accessed.upper; bound == nil {
		upper = table.AppendPrefixEnd(prefix)
	} else if upper, upperMatch, err = execution.appendKeyValue(prefix, accessed, len(accessed.equalities), &bound.values[0]); upperMatch == keyNull {
		return nil, nil, keyNull, err
	} else if upperMatch == keyRounded || bound.operator == expr.OpLessOrEqual {
		upper = table.AppendPrefixEnd(upper)
	}
	if bound := accessed.lower; bound != nil {
		lower, lowerMatch, err = execution.appendKeyValue(prefix, accessed, len(accessed.equalities), &bound.values[0])
		if lowerMatch == keyExact && bound.operator == expr.OpGreater {
			lower = table.AppendPrefixEnd(lower)
		}
	} else if lower = prefix; accessed.upper != nil {
		lower = table.AppendNotNullStart(prefix)
	}
	return lower, upper, max(lowerMatch, upperMatch), err
}

// visitRows calls visit with the primary key of each row that satisfies the filters, after decoding the row into its slots.
func (execution *execution) visitRows(accessed *access, isReverse bool, visit func(key []byte) error) error {
	return execution.visitPrefixes(accessed, isReverse, func(prefix []byte) error {
		if !accessed.hasPrimaryKeyLookups() {
			return execution.scanPrefix(accessed, prefix, isReverse, visit)
		}
		row, err := execution.lookUpRow(accessed, prefix)
		if row == nil || err != nil {
			return err
		}
		if isMatch, err := execution.loadRow(accessed, row, accessed.filters); !isMatch {
			return err
		}
		return visit(prefix)
	})
}

func (execution *execution) scanPrefix(accessed *access, prefix []byte, isReverse bool, visit func(key []byte) error) error {
	lower, upper, match, err := execution.computeBounds(accessed, prefix)
	filters := accessed.filters
	switch match {
	case keyNull:
		return err
	case keyRounded:
		filters = slices.Concat(accessed.boundFilters, filters)
	}
	bounds, maxRowCount := state.Range{Index: accessed.index.ID, Lower: lower, Upper: upper, IsReverse: isReverse}, math.MaxInt
	switch {
	case accessed.parallelQuery == nil:
	case execution.partition != nil:
		bounds.Lower, bounds.Upper = execution.partition.lower, execution.partition.upper
	case accessed.isFullScan():
		maxRowCount = fullScanSplitRowCount
	default:
		maxRowCount = rangeSplitRowCount
	}
	for ; ; maxRowCount *= splitRetryFactor {
		if bounds.Lower, err = execution.scanRange(accessed, bounds, maxRowCount, filters, visit); bounds.Lower != nil && err == nil {
			bounds.Lower, err = accessed.parallelQuery.scanInParallel(execution, bounds, maxRowCount)
		}
		if bounds.Lower == nil || err != nil {
			return err
		}
	}
}

// scanRange reads at most maxRowCount rows. It returns the index entry of the next one, or nil if there is none.
func (execution *execution) scanRange(accessed *access, bounds state.Range, maxRowCount int, filters []expr.Node, visit func(key []byte) error) ([]byte, error) {
	iterator := execution.writer.Transaction.Scan(accessed.Schema, bounds.Index, bounds.Lower, bounds.Upper, bounds.IsReverse, accessed.columns)
	defer iterator.Close()
	for isUnique := accessed.hasUniqueLookups(); iterator.Next(); maxRowCount-- {
		if maxRowCount == 0 && bounds.Index == table.PrimaryIndex {
			return iterator.Key(), nil
		} else if maxRowCount == 0 {
			return accessed.Schema.AppendIndexEntry(nil, accessed.index, iterator.Key(), iterator.Row())
		}
		isMatch, err := execution.loadRow(accessed, iterator.Row(), filters)
		if isMatch {
			err = visit(iterator.Key())
		}
		if err != nil || isUnique {
			return nil, err
		}
	}
	return nil, iterator.Err()
}

// loadRow decodes row into its slots and evaluates filters.
func (execution *execution) loadRow(accessed *access, row []byte, filters []expr.Node) (isMatch bool, _ error) {
	if execution.scannedCount++; execution.scannedCount%cancellationInterval == 0 {
		if err := execution.ctx.Err(); err != nil {
			return false, err
		} else if execution.partition != nil && !execution.partition.isAwaited.Load() {
			pauseIfBusy()
		}
	}
	if err := accessed.Schema.DecodeColumns(execution.getSlots(accessed), row, accessed.columns); err != nil {
		return false, err
	}
	return execution.evaluateFilters(filters)
}

func (execution *execution) getSlots(accessed *access) []table.Value {
	return execution.evaluator.Row[accessed.FirstSlot:][:len(accessed.Schema.Columns)]
}

func (execution *execution) evaluateFilters(filters []expr.Node) (isMatch bool, _ error) {
	for index := range filters {
		if result, err := execution.evaluator.Evaluate(&filters[index]); !expr.IsTrue(result) {
			return false, err
		}
	}
	return true, nil
}
