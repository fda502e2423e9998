package txn

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Replay cannot check a wrapped key. So a dishonest reader can make a value unreadable while it only changes the readers, also
// where the policy forbids another payload. Any reader of an earlier version can wrap the right key again.

func isBadWrap(err error) bool {
	unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err)
	return isUnreadable && unreadable.IsBadWrap
}

// CanRepairCell reports whether an Update that assigns the reader column its current value would repair a cell of the row at key.
// It records no read.
func (transaction *Transaction) CanRepairCell(schema *table.Schema, key []byte, column table.ColumnID) bool {
	for index := range schema.Policy.ConfidentialRules {
		rule := &schema.Policy.ConfidentialRules[index]
		if !slices.Contains(rule.Readers.Columns, column) {
			continue
		}
		_, row, err := transaction.loadRow(schema, key)
		if err != nil {
			return false
		}
		if cell, hasCell, err := decodeRowCell(schema, rule, row.getData()); hasCell && err == nil {
			if _, isRepaired, _ := transaction.decryptOrRepairCell(schema, rule, row, &cell); isRepaired {
				return true
			}
		}
	}
	return false
}

// decryptOrRepairCell is decryptCell with, after a bad wrap, the key of an earlier version of row that has the same payload.
func (transaction *Transaction) decryptOrRepairCell(
	schema *table.Schema, rule *table.ConfidentialRule, row *rowState, cell *table.Cell,
) (_ keyring.Opened, isRepaired bool, _ error) {
	opened, wrapErr := transaction.decryptCell(cell)
	if !isBadWrap(wrapErr) {
		return opened, false, wrapErr
	}
	version, err := transaction.store.ReadVersion(schema.ID, row.baseIndex)
	for err == nil && version.HasPrevious {
		if version, err = transaction.store.ReadVersion(schema.ID, version.Previous); err != nil {
			break
		}
		earlier, _, decodeErr := decodeRowCell(schema, rule, version.Row)
		if decodeErr != nil || earlier.PayloadID != cell.PayloadID {
			break
		} else if opened, openErr := transaction.decryptCell(&earlier); openErr == nil {
			return opened, true, nil
		}
		err = transaction.snapshot.GetContext().Err()
	}
	if err != nil {
		return opened, false, err
	}
	return opened, false, wrapErr
}
