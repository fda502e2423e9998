package ddl

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newUnknownTableError(name Name) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeDropUnknownTable, "Unknown table '%s.%s'", name.Database, name.Table)
}

func (planner *planner) dropTables(tree *ast.DDL) error {
	var dropped []table.ID
	for _, tableName := range tree.FromTables {
		name, err := planner.authorizeName(tableName, account.Drop)
		if err != nil {
			return err
		}
		if schema := planner.Catalog.FindSchema(name.Database, name.Table); schema == nil {
			if err := planner.tolerateIf(tree.IfExists, newUnknownTableError(name)); err != nil {
				return err
			}
		} else if !slices.Contains(dropped, schema.ID) {
			dropped = append(dropped, schema.ID)
		}
	}
	if err := planner.detachChildren(dropped); err != nil {
		return err
	}
	for _, id := range dropped {
		schema := planner.Catalog.GetSchema(id)
		if err := cmp.Or(planner.checkPins("drop", schema, nil, dropped), planner.checkReload(schema)); err != nil {
			return err
		}
		planner.addCommand(txbody.DropTable{Table: id})
	}
	return nil
}

// detachChildren makes the foreign keys of the remaining tables refer to the dropped ones by name.
func (planner *planner) detachChildren(dropped []table.ID) error {
	detached := slices.Clone(dropped)
	for _, parent := range dropped {
		for _, reference := range planner.Catalog.ListReferences(parent) {
			if slices.Contains(detached, reference.Child.ID) {
				continue
			}
			child := reference.Child.Clone()
			if !planner.DefersForeignKeys {
				return sqlerror.NewError(sqlerror.CodeRowIsReferenced, "Cannot drop table '%s': the foreign key '%s' of table '%s' refers to it",
					planner.Catalog.GetSchema(parent).Name, reference.ForeignKey.Name, child.Name)
			}
			for position := range child.ForeignKeys {
				if key := &child.ForeignKeys[position]; slices.Contains(dropped, key.ParentTable) {
					describeForeignKey(reference.Child, key, planner.Catalog.GetSchema(key.ParentTable)).storeParentName(key)
				}
			}
			if err := planner.User.CheckPrivileges(account.Alter, account.NewScope(child.Database, child.Name)); err != nil {
				return err
			}
			if err := child.Finalize(); err != nil {
				return err
			}
			detached = append(detached, child.ID)
			planner.addCommand(txbody.AlterTable{Schema: child})
		}
	}
	return nil
}

// renameTables follows the names through the pairs, so that two tables can be swapped.
func (planner *planner) renameTables(tree *ast.DDL) error {
	renamed := map[string]*table.Schema{} // nil for a name that has become free
	for index := range tree.FromTables {
		from, fromErr := planner.authorizeName(tree.FromTables[index], account.Alter|account.Drop)
		to, toErr := planner.authorizeNewName(tree.ToTables[index], account.Create|account.Insert)
		if err := cmp.Or(fromErr, toErr); err != nil {
			return err
		}
		fromKey, toKey := table.FoldName(from.String()), table.FoldName(to.String())
		schema, isRenamed := renamed[fromKey]
		if !isRenamed {
			if schema, fromErr = FindSchema(planner.Catalog, from); fromErr != nil {
				return fromErr
			}
		} else if schema == nil {
			return newUnknownTableError(from)
		}
		if tableAtTarget, isRenamed := renamed[toKey]; tableAtTarget != nil || !isRenamed && planner.isNameTaken(to) {
			return newExistsError(to)
		}
		if err := planner.checkPins("rename", schema, &table.Schema{Database: to.Database, Name: to.Table}, nil); err != nil {
			return err
		}
		renamed[fromKey], renamed[toKey] = nil, schema
		planner.addCommand(txbody.RenameTable{Table: schema.ID, Database: to.Database, Name: to.Table})
	}
	return nil
}

func (planner *planner) truncateTable(tableName ast.TableName) error {
	name, err := planner.authorizeName(tableName, account.Drop)
	if err != nil {
		return err
	}
	schema, err := FindSchema(planner.Catalog, name)
	if err != nil {
		return err
	}
	for _, reference := range planner.Catalog.ListReferences(schema.ID) {
		if reference.Child.ID != schema.ID && !planner.DefersForeignKeys {
			return sqlerror.NewError(sqlerror.CodeTruncateReferencedTable, "Cannot truncate table '%s': the foreign key '%s' of table '%s' refers to it",
				schema.Name, reference.ForeignKey.Name, reference.Child.Name)
		}
	}
	if err := cmp.Or(planner.checkPins("truncate", schema, nil, nil), planner.detachChildren([]table.ID{schema.ID})); err != nil {
		return err
	}
	planner.Table = name
	planner.addCommand(txbody.TruncateTable{Table: schema.ID})
	return nil
}
