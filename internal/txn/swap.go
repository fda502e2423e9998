package txn

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SwapValue sets the column at ordinal of the row with the key of values. Replay aborts the transaction unless that column
// equals expected at the ledger position. If expected is NULL, the row must be absent there, and values is inserted.
//
// The snapshot is not consulted, so expected can come from a later commit. The transaction must not read the row afterwards.
func (transaction *Transaction) SwapValue(schema *table.Schema, values []table.Value, ordinal int, expected table.Value) error {
	if transaction.IsReadOnly() {
		return ErrReadOnly
	}
	write, err := transaction.startRowWrite(txbody.Upsert, schema, values)
	if err != nil {
		return err
	}
	write.data, write.isReplaced, write.Allowed = write.Row, true, txbody.EffectInserted
	if !expected.IsNull() {
		condition := expr.NewOperation(expr.OpEqual, expr.NewColumn(schema, ordinal), expr.NewConstant(expected))
		operation := NewOperation(&condition, []Assignment{{Column: &schema.Columns[ordinal], Expression: expr.NewConstant(values[ordinal])}})
		write.Kind, write.Row, write.Allowed = txbody.DeferredUpdate, nil, txbody.EffectChanged|txbody.EffectUnchanged
		if err := operation.encodeInto(&write.Write, nil); err != nil {
			return err
		}
	}
	return transaction.finishWrite(write, values, table.AllColumns)
}
