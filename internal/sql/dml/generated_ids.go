package dml

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowID is the value of a row's AUTO_INCREMENT column.
type rowID struct {
	value       table.Value
	isGenerated bool
}

// assignIDs fills execution.ids, with generated values that no row has. Rows that are computed again keep their values.
func (insert *insertPlan) assignIDs(execution *Execution) error {
	ordinal := insert.autoIncrementOrdinal
	if ordinal < 0 || len(execution.ids) > 0 {
		return nil
	}
	for {
		for _, values := range execution.rows {
			execution.ids = append(execution.ids, rowID{value: values[ordinal]})
		}
		_, err := execution.Session.AssignAutoIncrement(insert.schema, execution.rows)
		isUsed := false
		for index, values := range execution.rows {
			execution.ids[index] = rowID{values[ordinal], values[ordinal] != execution.ids[index].value}
			if execution.ids[index].isGenerated && !isUsed && err == nil {
				isUsed, err = insert.isIDUsed(execution, values)
			}
		}
		if !isUsed || err != nil {
			return err
		}
		// Another node has inserted the value explicitly. All values are replaced, so that they stay consecutive.
		for index, values := range execution.rows {
			if execution.ids[index].isGenerated {
				values[ordinal] = table.Value{}
			}
		}
		execution.ids = execution.ids[:0]
		if err := execution.checkCanceled(); err != nil {
			return err
		}
	}
}

// isIDUsed reports whether a row has the generated ID in values. If replay may take such a row for a duplicate
// instead of aborting, its absence is a read.
func (insert *insertPlan) isIDUsed(execution *Execution, values []table.Value) (bool, error) {
	schema, ordinal := insert.schema, insert.autoIncrementOrdinal
	if insert.deferMethods == nil && !isTemporary(schema) && len(schema.PrimaryKey) == 1 && schema.IsPrimaryKeyColumn(schema.Columns[ordinal].ID) {
		execution.scratch = schema.AppendPrimaryKey(execution.scratch[:0], values)
		row, err := execution.Transaction.PeekRow(schema, execution.scratch)
		return row != nil, err
	}
	indexes := schema.ListIndexes()
	position := slices.IndexFunc(indexes, func(index *table.Index) bool { return index.Ordinals()[0] == ordinal })
	if position < 0 {
		return false, nil
	}
	keys, err := execution.Writer.findRows(schema, indexes[position], values[ordinal:ordinal+1], 1)
	return len(keys) > 0, err
}

// observeUpdatedID makes later generated values exceed one that update assigns.
func (execution *Execution) observeUpdatedID(update rowUpdate) error {
	schema, ordinal := update.schema, FindAutoIncrement(update.schema)
	if ordinal < 0 || !update.changed.MayContain(schema.Columns[ordinal].ID) || update.values[ordinal].IsNull() || update.values[ordinal].Sign() <= 0 {
		return nil
	}
	if canReserve := execution.Writer.checkPermission(schema, txbody.Insert) == nil; !canReserve {
		return nil
	}
	_, err := execution.Session.AssignAutoIncrement(schema, [][]table.Value{update.values})
	return err
}
