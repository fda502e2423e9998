package dml

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A statement writes either shared or temporary tables. One that writes temporary tables adds no write to its txn.Transaction,
// which may be read-only.

var errMixedTargets = sqlerror.NewNotSupportedError("a statement that writes both a temporary and a shared table")

func isTemporary(schema *table.Schema) bool { return schema.ID == temporary.TableID }

func (planner *Planner) findTemporaryTable(database, name string) *plan.TemporaryTable {
	if planner.FindTemporaryTable == nil {
		return nil
	}
	return planner.FindTemporaryTable(database, name)
}

// markTemporaryTarget follows the binding of a statement that writes schema. taint is nil if that uses no confidential value.
func (planner *Planner) markTemporaryTarget(schema *table.Schema, taint *plan.Taint) {
	if taint != nil && isTemporary(schema) {
		planner.findTemporaryTable(schema.Database, schema.Name).RaiseSelection()
	}
}

// attachValues wraps the error of a write, if there is one.
func attachValues(err error, values []table.Value) error {
	if err == nil {
		return nil
	}
	return rowError{cause: err, values: slices.Clone(values)}
}

func (writer Writer) getRow(schema *table.Schema, key []byte, columns table.ColumnSet) ([]byte, error) {
	if stored := writer.TemporaryTables.GetTable(schema); stored != nil {
		return stored.GetRow(key), nil
	}
	return writer.Transaction.Get(schema, key, columns)
}

// findTemporaryRows is scanKeys for a temporary table.
func findTemporaryRows(stored *temporary.Table, index *table.Index, prefix []byte, limit int) (keys [][]byte) {
	bounds := state.Range{Index: index.ID, Lower: prefix, Upper: table.AppendPrefixEnd(slices.Clone(prefix))}
	stored.VisitRows(bounds, func(key, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) < limit
	})
	return keys
}

func (writer Writer) readInsertedKeys() {
	if writer.TemporaryTables == nil {
		writer.Transaction.ReadInsertedKeys()
	}
}

func (writer Writer) requireValidation() {
	if writer.TemporaryTables == nil {
		writer.Transaction.RequireValidation()
	}
}

// canStream reports whether each row of source, which may be nil, can be written as soon as it is computed. The statement's
// memory then does not limit the size of a temporary table.
func (insert *insertPlan) canStream(source *plan.Query) bool {
	return source != nil && isTemporary(insert.schema) && insert.onDuplicate == nil &&
		!slices.ContainsFunc(source.Tables, func(read *plan.Table) bool { return read.Schema == insert.schema })
}

// flushRow writes and removes the only element of execution.rows.
func (insert *insertPlan) flushRow(execution *Execution) error {
	err := insert.assignIDs(execution)
	if err == nil {
		err = insert.visitRows(execution, func(_ int, values []table.Value) (txbody.Effect, error) {
			return insert.insertRow(execution, nil, values)
		})
	}
	execution.ids, execution.streamedCount = execution.ids[:0], execution.streamedCount+1
	execution.clearRows()
	return err
}
