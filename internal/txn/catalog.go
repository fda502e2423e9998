package txn

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ReadSchema records a read of the name and definition of a table in the transaction's catalog. Every access to its rows does so too.
func (transaction *Transaction) ReadSchema(schema *table.Schema) error {
	if transaction.IsReadOnly() {
		return nil
	}
	_, err := transaction.getTable(schema)
	return err
}

// ReadView records a read of the definition of a view in the transaction's catalog.
func (transaction *Transaction) ReadView(view *catalog.View) error {
	_, err := transaction.Get(catalog.Views, view.EncodeDeletion().Key, table.AllColumns)
	return err
}

// AddCommand buffers a schema command. A transaction cannot have both commands and row writes.
//
// A command identifies tables by ID, but its statement named them. So it records a read of each, and replay
// aborts it if one has been renamed.
func (transaction *Transaction) AddCommand(command txbody.Command) error {
	if transaction.IsReadOnly() {
		return ErrReadOnly
	}
	if len(transaction.commands) == txbody.MaxCommands {
		return fmt.Errorf("%w: more than %d schema commands", ErrTransactionTooLarge, txbody.MaxCommands)
	}
	for _, id := range listCommandTables(command) {
		// A new table refers to itself with ID 0.
		if schema := transaction.Catalog().GetSchema(id); schema != nil {
			if err := transaction.ReadSchema(schema); err != nil {
				return err
			}
		}
	}
	transaction.commands = append(transaction.commands, command)
	return nil
}

func listCommandTables(command txbody.Command) []table.ID {
	switch command := command.(type) {
	case txbody.CreateTable:
		return listParentTables(command.Schema)
	case txbody.AlterTable:
		return append(listParentTables(command.Schema), command.Schema.ID)
	case txbody.RenameTable:
		return []table.ID{command.Table}
	case txbody.TruncateTable:
		return []table.ID{command.Table}
	case txbody.DropTable:
		return []table.ID{command.Table}
	case txbody.CancelJob:
		return []table.ID{command.Table}
	}
	return nil
}

func listParentTables(schema *table.Schema) (ids []table.ID) {
	for index := range schema.ForeignKeys {
		ids = append(ids, schema.ForeignKeys[index].ParentTable)
	}
	return ids
}
