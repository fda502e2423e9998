package fastpath

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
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

// computeBounds returns the range of index entries for one prefix.
func (execution *execution) computeBounds(accessed *access, prefix []byte) (lower, upper []byte, isEmpty bool, err error) {
	prefix = slices.Clip(prefix)
	lower, upper = prefix, table.AppendPrefixEnd(prefix)
	var match keyMatch
	if bound := accessed.upper; bound != nil {
		if upper, match, err = execution.appendKeyValue(prefix, accessed, len(accessed.equalities), &bound.values[0]); match == keyNull {
			return nil, nil, true, err
		} else if match == keyRounded || bound.operator == expr.OpLessOrEqual {
			upper = table.AppendPrefixEnd(upper)
		}
		lower = table.AppendNotNullStart(prefix)
	}
	if bound := accessed.lower; bound != nil {
		if lower, match, err = execution.appendKeyValue(prefix, accessed, len(accessed.equalities), &bound.values[0]); match == keyExact && bound.operator == expr.OpGreater {
			lower = table.AppendPrefixEnd(lower)
		}
	}
	return lower, upper, match == keyNull, err
}

// visitRows calls visit with the primary key of each row that satisfies the filters, after decoding the row into its slots.
func (execution *execution) visitRows(accessed *access, isReverse bool, visit func(key []byte) error) error {
	visitRow := func(key, row []byte) error {
		if execution.scannedCount++; execution.scannedCount%cancellationInterval == 0 && execution.ctx.Err() != nil {
			return execution.ctx.Err()
		}
		if err := accessed.Schema.DecodeColumns(execution.getSlots(accessed), row, accessed.columns); err != nil {
			return err
		}
		if isMatch, err := execution.evaluateFilters(accessed.filters); !isMatch {
			return err
		}
		return visit(key)
	}
	return execution.visitPrefixes(accessed, isReverse, func(prefix []byte) error {
		if accessed.hasPrimaryKeyLookups() {
			row, err := execution.writer.Transaction.Get(accessed.Schema, prefix, accessed.columns)
			if row == nil {
				return err
			}
			return visitRow(prefix, row)
		}
		lower, upper, isEmpty, err := execution.computeBounds(accessed, prefix)
		if isEmpty {
			return err
		}
		iterator := execution.writer.Transaction.Scan(accessed.Schema, accessed.index.ID, lower, upper, isReverse, accessed.columns)
		defer iterator.Close()
		for iterator.Next() {
			if err := visitRow(iterator.Key(), iterator.Row()); err != nil || accessed.hasUniqueLookups() {
				return err
			}
		}
		return iterator.Err()
	})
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
