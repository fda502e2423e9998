package txbody

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxLookups is the largest number of lookups of one write. It is part of the format.
const MaxLookups = 16

// Source gives a deferred write the columns of other rows, as they are at the transaction's ledger position.
// Its expressions see the existing row of an update or a delete, and otherwise Write.Row.
type Source struct {
	Lookups []Lookup
	// Filter is an encoded expression. The write has EffectNotMatched unless it is empty or true.
	Filter []byte
	// Initializers compute columns of Write.Row.
	Initializers []Assignment
}

// Lookup finds one row by a whole primary or unique key. It does not see the transaction's own writes, whose
// order across tables a body does not record.
type Lookup struct {
	Table table.ID
	Index table.IndexID
	// Key has an encoded expression for each column of the index. It may use the values of earlier lookups.
	Key [][]byte
	// Columns take the next slots of expr.OpLookup.
	Columns []table.ColumnID
	// IsRequired gives the write EffectNotMatched if there is no row. Otherwise the values are NULL.
	IsRequired bool
}

// RowFinder reads the state before a transaction.
type RowFinder interface {
	// GetSchema is called once at the start of each lookup, in their order.
	GetSchema(id table.ID) (*table.Schema, error)
	// FindRow returns the row that has key in a unique index, or nil. The caller uses only its columns.
	FindRow(schema *table.Schema, index *table.Index, key []byte, columns table.ColumnSet) ([]byte, error)
}

// Evaluate sets evaluator.LookupValues, which the caller must clear after the write, and runs the initializers on
// row. The origin and replay both call it. The error is one of finder's, or as for Write.EvaluateDeferred.
func (source *Source) Evaluate(evaluator *expr.Evaluator, finder RowFinder, schema *table.Schema, row []table.Value) (isMatched bool, err error) {
	evaluator.Row, evaluator.Proposed = row, nil
	run := sourceRun{evaluator, finder, schema, evaluator.Work + expr.MaxWork}
	for i := range source.Lookups {
		if isFound, err := run.loadValues(&source.Lookups[i]); err != nil || !isFound && source.Lookups[i].IsRequired {
			return false, err
		}
	}
	if len(source.Filter) > 0 {
		if result, err := run.evaluateExpression(source.Filter); err != nil || !expr.IsTrue(result) {
			return false, err
		}
	}
	for _, initializer := range source.Initializers {
		if err := initializer.checkPreconditions(evaluator, schema, run.workLimit); err != nil {
			return false, err
		}
		if err := initializer.assignColumn(evaluator, schema); err != nil {
			return false, err
		}
	}
	return true, nil
}

type sourceRun struct {
	evaluator *expr.Evaluator
	finder    RowFinder
	written   *table.Schema
	workLimit uint64
}

func (run sourceRun) evaluateExpression(encoded []byte) (table.Value, error) {
	if run.evaluator.Work > run.workLimit {
		return table.Value{}, expr.ErrWorkLimit
	}
	return run.evaluator.EvaluateEncoded(encoded, run.written)
}

// In the units of expr.Evaluator.Work. They are part of the format.
const workPerKeyByte, workPerSkippedField = 16, 8

func (run sourceRun) loadValues(lookup *Lookup) (isFound bool, err error) {
	schema, err := run.finder.GetSchema(lookup.Table)
	if err != nil {
		return false, err
	}
	row, err := run.findRow(schema, lookup)
	if err != nil {
		return false, err
	}
	run.evaluator.Work += uint64(workPerSkippedField * len(lookup.Columns) * len(schema.Columns))
	for _, id := range lookup.Columns {
		ordinal := schema.GetOrdinal(id)
		if ordinal < 0 || !schema.IsPublicColumn(id) {
			return false, fmt.Errorf("%w: table %s has no public column with ID %d", canon.ErrMalformed, schema.QualifiedName(), id)
		}
		var value table.Value
		if row != nil {
			if value, err = schema.DecodeValue(row, ordinal); err != nil {
				return false, err
			}
		}
		run.evaluator.LookupValues = append(run.evaluator.LookupValues, value)
	}
	return row != nil, nil
}

func (run sourceRun) findRow(schema *table.Schema, lookup *Lookup) ([]byte, error) {
	index := schema.GetIndex(lookup.Index)
	if index == nil || !index.Unique || index.PrefixLengths != nil || len(index.Columns) != len(lookup.Key) {
		return nil, fmt.Errorf("%w: index %d of table %s is not a unique key of %d whole columns", canon.ErrMalformed, lookup.Index, schema.QualifiedName(), len(lookup.Key))
	}
	var key []byte
	for position, ordinal := range index.Ordinals() {
		value, err := run.evaluateExpression(lookup.Key[position])
		if err != nil || value.IsNull() {
			return nil, err
		}
		run.evaluator.Work += uint64(workPerKeyByte * len(value.Text()))
		columnType := &schema.Columns[ordinal].Type
		switch {
		case value.IsExactNumber() && (columnType.IsInteger() || columnType.Kind == table.TypeDecimal):
			value = columnType.ConvertExactly(value)
			if value.IsNull() {
				return nil, nil
			}
		case value.Kind() != columnType.ValueKind():
			return nil, fmt.Errorf("%w: key value %v for column %q", expr.ErrType, value, schema.Columns[ordinal].Name)
		}
		key = columnType.AppendKeyValue(key, value)
	}
	if len(key) > table.MaxKeyLength {
		return nil, nil
	}
	return run.finder.FindRow(schema, index, key, table.NewColumnSet(lookup.Columns...))
}
