package txn

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/table"
)

// permanentReasons are those that hold at every node of the party.
var permanentReasons = map[keyring.Reason]string{keyring.NotReader: "not_reader", keyring.Invalid: "invalid", keyring.Lost: "lost", keyring.Erased: "erased"}

// OpenValueOrExplain is OpenValue for rowjson.Formatter. For a value that no node of the party can read, it returns a reason in place of an error.
func (transaction *Transaction) OpenValueOrExplain(schema *table.Schema, ordinal int, sealed table.Value) (value table.Value, reason string, err error) {
	transaction.MarkHistoryRead()
	value, err = transaction.OpenValue(schema, ordinal, sealed)
	if unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err); isUnreadable && permanentReasons[unreadable.Reason] != "" {
		return table.Value{}, permanentReasons[unreadable.Reason], nil
	}
	return value, "", err
}
