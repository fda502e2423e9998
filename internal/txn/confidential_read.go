package txn

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The methods of this file record no read, and are safe for concurrent use while the transaction does not write. Their schema
// may be that of an earlier height.

// SetKeyring lets the transaction read and write confidential columns. Without a keyring it is a reader of none.
func (transaction *Transaction) SetKeyring(keys *keyring.Keyring) { transaction.keyring = keys }

// Keyring returns the argument of SetKeyring.
func (transaction *Transaction) Keyring() *keyring.Keyring { return transaction.keyring }

// MarkHistoryRead says that the transaction reads versions from before its snapshot, which a request may have erased.
func (transaction *Transaction) MarkHistoryRead() { transaction.readsHistory.Store(true) }

// awaitErasures lets no read of the present state wait, because a request never erases a value that is current at its position.
func (transaction *Transaction) awaitErasures(cell *table.Cell) error {
	erasures := transaction.keyring.Erasures()
	if !transaction.readsHistory.Load() && (transaction.store != nil || !erasures.HasRequestAfter(transaction.snapshot)) {
		return nil
	}
	return transaction.keyring.AwaitErasures(transaction.snapshot.GetContext(), cell)
}

// IsReadable reports whether the party is a reader of a value that is not erased. It decrypts nothing, and is true for a value that is not sealed.
func (transaction *Transaction) IsReadable(value table.Value) (bool, error) {
	if !value.IsSealed() {
		return true, nil
	}
	cell, err := table.DecodeCell(value)
	if err != nil || cell.Position == 0 {
		return err == nil, err
	}
	if err := transaction.awaitErasures(&cell); err != nil {
		return false, err
	}
	return transaction.keyring.IsReadable(transaction.snapshot.GetContext(), &cell)
}

// OpenValue returns the plaintext of a sealed value of the column at ordinal, and any other value unchanged. If the node
// cannot read it, the error is a *keyring.UnreadableError.
func (transaction *Transaction) OpenValue(schema *table.Schema, ordinal int, value table.Value) (table.Value, error) {
	if !value.IsSealed() {
		return value, nil
	}
	var storage [16]table.Value
	values := slices.Grow(storage[:0], len(schema.Columns))[:len(schema.Columns)]
	_, err := transaction.openCell(values, schema, schema.GetConfidentialRule(schema.Columns[ordinal].ID), value)
	return values[ordinal], err
}

// KeepsPayload reports whether assigning a plaintext to the column at ordinal leaves its sealed value as it is. It is false for an
// unreadable value, whose error Update reports. With removesDroppedColumns it is also false for a payload that has a dropped column.
// It counts as a write.
func (transaction *Transaction) KeepsPayload(schema *table.Schema, ordinal int, sealed, assigned table.Value, removesDroppedColumns bool) bool {
	values, rule := make([]table.Value, len(schema.Columns)), schema.GetConfidentialRule(schema.Columns[ordinal].ID)
	opened, err := transaction.openCell(values, schema, rule, sealed)
	isKept := err == nil && values[ordinal] == assigned && (!removesDroppedColumns || !confidential.HasDroppedColumn(rule, opened.Plaintext))
	if cell, _ := table.DecodeCell(sealed); isKept { // openCell has decoded it.
		transaction.addKeptPayload(&cell, &opened)
	}
	return isKept
}

// OpenRow is OpenValue for the elements of a decoded row that columns may contain. It decrypts each payload once.
func (transaction *Transaction) OpenRow(schema *table.Schema, values []table.Value, columns table.ColumnSet) error {
	var storage [16]table.Value
	opened := slices.Grow(storage[:0], len(schema.Columns))[:len(schema.Columns)]
	for index := range schema.Policy.ConfidentialRules {
		rule, openedCell := &schema.Policy.ConfidentialRules[index], table.Value{}
		for _, id := range rule.Columns {
			ordinal := schema.GetOrdinal(id)
			if !columns.MayContain(id) || !values[ordinal].IsSealed() {
				continue
			}
			if values[ordinal] != openedCell {
				if _, err := transaction.openCell(opened, schema, rule, values[ordinal]); err != nil {
					return err
				}
			}
			openedCell, values[ordinal] = values[ordinal], opened[ordinal]
		}
	}
	return nil
}

// openCell sets the elements of values for all columns of rule.
func (transaction *Transaction) openCell(values []table.Value, schema *table.Schema, rule *table.ConfidentialRule, value table.Value) (keyring.Opened, error) {
	cell, err := table.DecodeCell(value)
	if err != nil {
		return keyring.Opened{}, err
	}
	opened, err := transaction.decryptCell(&cell)
	if err == nil && confidential.DecodePlaintext(values, schema, rule, cell.LastColumn, opened.Plaintext) != nil {
		err = &keyring.UnreadableError{Reason: keyring.Invalid, Author: cell.Author}
	}
	return opened, err
}

var errUndoneCell = errors.New("the confidential value belongs to a write that is not in this transaction")

// decryptCell sets LastColumn if cell is one that the transaction has written.
func (transaction *Transaction) decryptCell(cell *table.Cell) (keyring.Opened, error) {
	if cell.Position != 0 {
		if err := transaction.awaitErasures(cell); err != nil {
			return keyring.Opened{}, err
		}
		return transaction.keyring.Open(transaction.snapshot.GetContext(), cell)
	} else if int(cell.Index) >= len(transaction.payloads) {
		return keyring.Opened{}, errUndoneCell
	}
	own := &transaction.payloads[cell.Index]
	cell.LastColumn = table.MaxColumnID
	return own.Opened, nil
}
