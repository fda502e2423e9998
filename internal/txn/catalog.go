package txn

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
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

// ReadCatalog records a read of the definitions of all databases, tables and views, and of the absence of all others.
func (transaction *Transaction) ReadCatalog() {
	_ = transaction.ReadSchema(catalog.Tables) // The schema of a system table is always current.
}

// hasSameDefinitions reports whether what the transaction knows of the catalog through accessed also holds in next.
func (transaction *Transaction) hasSameDefinitions(accessed *tableState, next *state.Snapshot) bool {
	current, id := transaction.snapshot, accessed.schema.ID
	switch {
	case current.Catalog() == next.Catalog():
		return true
	case id == catalog.TablesID:
		return !slices.ContainsFunc(catalog.DefinitionTableIDs, func(id table.ID) bool { return current.VersionCount(id) != next.VersionCount(id) })
	}
	isNew := func(reference catalog.Reference) bool {
		return next.Catalog().GetTable(reference.Child.ID).SchemaHeight > current.Height()
	}
	return isCurrentSchema(next, accessed.schema) && (len(accessed.writes) == 0 || !slices.ContainsFunc(next.Catalog().ListReferences(id), isNew))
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
	if alter, isAlter := command.(txbody.AlterTable); isAlter {
		current := cmp.Or(transaction.Catalog().GetSchema(alter.Schema.ID), alter.Schema)
		if err := catalog.CheckConversions(transaction.Rules(), current, alter.Schema); err != nil {
			return err
		}
	}
	if err := transaction.readCommandObjects(command); err != nil {
		return err
	}
	transaction.commands = append(transaction.commands, command)
	return nil
}

func (transaction *Transaction) readCommandObjects(command txbody.Command) error {
	if id, isFound := txbody.GetChangedTable(command); isFound {
		if err := transaction.readTable(id); err != nil {
			return err
		}
	}
	switch command := command.(type) {
	case txbody.CreateTable:
		if err := transaction.readDatabase(command.Schema.Database); err != nil {
			return err
		}
		return transaction.readParentTables(command.Schema)
	case txbody.AlterTable:
		return transaction.readParentTables(command.Schema)
	}
	return nil
}

// readTable ignores an unknown id, such as the 0 with which a new table refers to itself.
func (transaction *Transaction) readTable(id table.ID) error {
	if schema := transaction.Catalog().GetSchema(id); schema != nil {
		return transaction.ReadSchema(schema)
	}
	return nil
}

// readDatabase records a read of the defaults that a database gives its new tables.
func (transaction *Transaction) readDatabase(name string) (err error) {
	if database := transaction.Catalog().FindDatabase(name); database != nil {
		_, err = transaction.Get(catalog.Databases, database.EncodeDeletion().Key, table.AllColumns)
	}
	return err
}

// readParentTables records a read of the parents of the foreign keys that target adds, and of the tables that its policy reads.
func (transaction *Transaction) readParentTables(target *table.Schema) error {
	for _, source := range target.Policy.Sources {
		if schema := transaction.Catalog().FindSchema(source.Database, source.Table); schema != nil {
			if err := transaction.ReadSchema(schema); err != nil {
				return err
			}
		}
	}
	current := transaction.Catalog().GetSchema(target.ID)
	for _, key := range target.ForeignKeys {
		if current != nil && slices.ContainsFunc(current.ForeignKeys, func(existing table.ForeignKey) bool { return reflect.DeepEqual(existing, key) }) {
			continue
		}
		if err := transaction.readTable(key.ParentTable); err != nil {
			return err
		}
	}
	return nil
}
