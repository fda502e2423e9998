package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/table"
)

// linkChildren gives parents to the foreign keys that have only a name, in named and in the tables that refer to
// its name. The keys stay unvalidated.
//
// It skips a child with a running job. It also skips a child of another owner, unless the transaction has changed that
// table, because one party could otherwise make another's CREATE TABLE exceed its work limit.
func (run *commandRun) linkChildren(named *table.Schema) error {
	if !run.rules.HasUnvalidatedForeignKeys() {
		return nil
	}
	references := run.catalog.ListReferences(table.AbsentTableID)
	if err := run.chargeWork(workPerColumn * len(references)); err != nil {
		return err
	}
	for _, child := range listChildren(references) {
		isAuthorized := child.Owner == named.Owner || slices.Contains(run.changedTables, child.ID)
		if !isAuthorized || run.catalog.GetJob(child.ID) != nil {
			continue
		}
		if err := run.linkChild(child, named.ID); err != nil {
			return err
		}
	}
	return nil
}

func (run *commandRun) linkChild(child *table.Schema, namedID table.ID) error {
	var linked *table.Schema
	for position, key := range child.ForeignKeys {
		if err := run.chargeWork(workPerCatalogObject); err != nil {
			return err
		}
		name := key.AbsentParent
		if name == nil {
			continue
		}
		parent := run.catalog.FindSchema(name.Database, name.Table)
		if parent == nil || parent.ID != namedID && child.ID != namedID || !policy.AllowsReference(run.rules, parent, child.Owner) {
			continue
		}
		if err := run.chargeWork(workPerCatalogObject * len(name.Columns) * len(parent.Columns)); err != nil {
			return err
		}
		if !linkForeignKey(child, parent, &key) {
			continue
		}
		if linked == nil {
			linked = child.Clone()
		}
		linked.ForeignKeys[position] = key
	}
	if linked == nil {
		return nil
	}
	return run.installSchema(linked, run.catalog.GetTable(child.ID).Predecessor)
}

// linkForeignKey replaces the names in key with the IDs of parent, and reports whether the result is a valid definition.
func linkForeignKey(child, parent *table.Schema, key *table.ForeignKey) bool {
	for _, name := range key.AbsentParent.Columns {
		ordinal := parent.FindOrdinal(name)
		if ordinal < 0 {
			return false
		}
		key.ParentColumns = append(key.ParentColumns, parent.Columns[ordinal].ID)
	}
	key.ParentTable, key.AbsentParent = parent.ID, nil
	_, _, err := resolveForeignKey(child, parent, key)
	return err == nil
}

// installNamedSchema is installSchema for a table that takes a name.
func (run *commandRun) installNamedSchema(schema *table.Schema, predecessor table.ID) error {
	if err := run.installSchema(schema, predecessor); err != nil {
		return err
	}
	if err := run.linkChildren(schema); err != nil {
		return err
	}
	return run.linkReaders(schema)
}
