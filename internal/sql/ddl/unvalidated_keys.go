package ddl

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// storeParentName makes key an unvalidated key that refers to the parent of definition by name.
func (definition foreignKeyDefinition) storeParentName(key *table.ForeignKey) {
	key.ParentTable, key.ParentColumns, key.IsUnvalidated = table.AbsentTableID, nil, true
	key.AbsentParent = &table.ParentName{Database: definition.parent.Database, Table: definition.parent.Table, Columns: definition.parentColumns}
}

// validateForeignKeys implements ALTER TABLE ... ENABLE KEYS, which has no effect within a dump.
func (editor *tableEditor) validateForeignKeys() error {
	if editor.DefersForeignKeys {
		return nil
	}
	for position := range editor.schema.ForeignKeys {
		key := &editor.schema.ForeignKeys[position]
		if name := key.AbsentParent; name != nil {
			if err := editor.linkForeignKey(key, Name{name.Database, name.Table}, name.Columns); err != nil {
				return err
			}
		}
		key.IsUnvalidated = false
	}
	return nil
}

// ListUnvalidatedTables returns the tables that the plan changed, and their children, that have an unvalidated foreign
// key in objects, the catalog after the plan's commit.
func (plan *Plan) ListUnvalidatedTables(objects *catalog.Catalog) (names []Name) {
	for _, command := range plan.Commands {
		changed := plan.Table
		switch command := command.(type) {
		case txbody.AlterTable:
			changed = getName(command.Schema)
		case txbody.RenameTable:
			changed = Name{command.Database, command.Name}
		}
		schema := objects.FindSchema(changed.Database, changed.Table)
		if schema == nil {
			continue
		}
		if schema.HasUnvalidatedForeignKey() {
			names = append(names, getName(schema))
		}
		for _, reference := range objects.ListReferences(schema.ID) {
			if reference.ForeignKey.IsUnvalidated && reference.Child.Owner == schema.Owner {
				names = append(names, getName(reference.Child))
			}
		}
	}
	return slices.Compact(names)
}
