// Package ddl translates schema statements into the commands of a transaction
// body, and schemas back into SQL.
//
// Replay validates every command again. The checks here exist to give MySQL's
// error numbers and to keep a hopeless statement out of the ledger.
package ddl

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Environment is what a schema statement depends on.
type Environment struct {
	Catalog    *catalog.Catalog
	Membership *proof.Membership
	Party      proof.PartyID
	User       *account.Account
	// Database is the session's default database, or empty.
	Database string
	SQLMode  string
	// DefersForeignKeys is set while foreign_key_checks is 0.
	DefersForeignKeys bool
	// EvaluateDefault returns the column's default, converted to its type.
	EvaluateDefault func(column *table.Column) (table.Value, error)
}

// Plan is the effect of a schema statement.
type Plan struct {
	// Commands is empty if the statement changes nothing.
	Commands []txbody.Command
	Notes    []*wire.Error
	// Table is the table that the statement creates or alters.
	Table Name
	// NextAutoIncrement, unless 0, is the lowest value that Table may generate afterwards.
	NextAutoIncrement uint64
	// DeferredForeignKeys were left out or removed because of DefersForeignKeys.
	DeferredForeignKeys []DeferredForeignKey
	DroppedTables       []Name
}

// Name is the qualified name of a table or view.
type Name struct{ Database, Table string }

func getName(schema *table.Schema) Name { return Name{Database: schema.Database, Table: schema.Name} }

// String returns the name as SQL.
func (name Name) String() string {
	return parse.QuoteIdentifier(name.Database) + "." + parse.QuoteIdentifier(name.Table)
}

// QualifyName completes name with the default database.
func QualifyName(name ast.TableName, defaultDatabase string) (Name, error) {
	qualified := Name{Database: cmp.Or(name.DbQualifier.String(), defaultDatabase), Table: name.Name.String()}
	if qualified.Database == "" {
		return Name{}, wire.NewError(wire.CodeNoDatabaseSelected, "No database selected")
	}
	return qualified, nil
}

// FindSchema returns the schema of a user table, or MySQL's error.
func FindSchema(objects *catalog.Catalog, name Name) (*table.Schema, error) {
	switch schema := objects.FindSchema(name.Database, name.Table); {
	case schema != nil:
		return schema, nil
	case objects.FindView(name.Database, name.Table) != nil:
		return nil, wire.NewError(wire.CodeWrongObjectType, "'%s.%s' is a view, not a base table", name.Database, name.Table)
	case catalog.IsReservedDatabase(name.Database):
		return nil, newReservedDatabaseError(name.Database)
	default:
		return nil, wire.NewError(wire.CodeUnknownTable, "Table '%s.%s' doesn't exist", name.Database, name.Table)
	}
}

func newReservedDatabaseError(name string) error {
	return wire.NewError(wire.CodeDatabaseAccessDenied, "Access denied: the database '%s' belongs to the server and cannot be changed", name)
}

// DeferredForeignKey is a foreign key to add when foreign_key_checks is set again.
// Replay always enforces foreign keys, so this is how a dump can create and fill
// tables in any order.
type DeferredForeignKey struct {
	Child Name
	// Definition is the SQL that follows ALTER TABLE ... ADD.
	Definition string
}

type planner struct {
	Environment
	Plan
	statement *parse.Statement
}

// PlanStatement plans an *ast.DDL, *ast.AlterTable or *ast.DBDDL statement.
func PlanStatement(environment Environment, statement *parse.Statement) (*Plan, error) {
	planner := &planner{Environment: environment, statement: statement}
	return &planner.Plan, planner.planStatement()
}

func (planner *planner) planStatement() error {
	switch tree := planner.statement.Tree.(type) {
	case *ast.AlterTable:
		return planner.alterTable(tree)
	case *ast.DBDDL:
		return planner.changeDatabase(tree)
	case *ast.DDL:
		switch {
		case tree.ViewSpec != nil:
			return planner.createView(tree)
		case tree.Action == ast.CreateStr && !tree.Table.IsEmpty():
			return planner.createTable(tree)
		case tree.Action == ast.DropStr && len(tree.FromTables) > 0:
			return planner.dropTables(tree)
		case tree.Action == ast.DropStr && len(tree.FromViews) > 0:
			return planner.dropViews(tree)
		case tree.Action == ast.RenameStr:
			return planner.renameTables(tree)
		case tree.Action == ast.TruncateStr:
			return planner.truncateTable(tree.Table)
		}
	}
	return wire.NewNotSupportedError("the statement %.60q", planner.statement.Text)
}

func (planner *planner) addCommand(command txbody.Command) {
	planner.Commands = append(planner.Commands, command)
}

// tolerateIf turns err into a note if the statement has IF EXISTS or IF NOT EXISTS.
func (planner *planner) tolerateIf(isConditional bool, err *wire.Error) error {
	if !isConditional {
		return err
	}
	planner.Notes = append(planner.Notes, err)
	return nil
}

// authorizeName qualifies name and checks the user's privileges on it.
func (planner *planner) authorizeName(name ast.TableName, required account.Privileges) (Name, error) {
	qualified, err := QualifyName(name, planner.Database)
	if err != nil {
		return Name{}, err
	}
	return qualified, planner.User.CheckPrivileges(required, account.NewScope(qualified.Database, qualified.Table))
}

// authorizeNewName is authorizeName for an object that is about to be created.
func (planner *planner) authorizeNewName(name ast.TableName, required account.Privileges) (Name, error) {
	qualified, err := planner.authorizeName(name, required)
	if err != nil {
		return Name{}, err
	}
	database, err := planner.findDatabase(qualified.Database)
	if err != nil {
		return Name{}, err
	}
	return Name{Database: database.Name, Table: qualified.Table}, table.ValidateName("table", qualified.Table)
}

func (planner *planner) findDatabase(name string) (*catalog.Database, error) {
	if catalog.IsReservedDatabase(name) {
		return nil, newReservedDatabaseError(name)
	}
	database := planner.Catalog.FindDatabase(name)
	if database == nil {
		return nil, wire.NewError(wire.CodeUnknownDatabase, "Unknown database '%s'", name)
	}
	return database, nil
}

func (planner *planner) isNameTaken(name Name) bool {
	return planner.Catalog.FindTable(name.Database, name.Table) != nil || planner.Catalog.FindView(name.Database, name.Table) != nil
}

func newExistsError(name Name) *wire.Error {
	return wire.NewError(wire.CodeTableExists, "Table '%s' already exists", name.Table)
}

func (planner *planner) changeDatabase(tree *ast.DBDDL) error {
	name := cmp.Or(tree.DBName, planner.Database)
	required := map[string]account.Privileges{ast.CreateStr: account.Create, ast.AlterStr: account.Alter, ast.DropStr: account.Drop}[tree.Action]
	if err := cmp.Or(table.ValidateName("database", name), planner.User.CheckPrivileges(required, account.NewScope(name, ""))); err != nil {
		return err
	}
	options := map[string]string{}
	for _, option := range tree.CharsetCollate {
		options[strings.ToLower(option.Type)] = option.Value
	}
	collation, err := ResolveCollation(cmp.Or(options["character set"], options["charset"]), options["collate"], sqltype.DefaultCollation)
	if err != nil {
		return err
	}
	switch existing, findErr := planner.findDatabase(name); {
	case catalog.IsReservedDatabase(name) || tree.Action == ast.AlterStr && existing == nil:
		return findErr
	case strings.EqualFold(options["encryption"], "y"):
		return wire.NewNotSupportedError("database encryption")
	case tree.Action == ast.AlterStr:
		planner.addCommand(txbody.AlterDatabase{Name: existing.Name, Collation: collation})
	case tree.Action == ast.CreateStr && existing != nil:
		return planner.tolerateIf(tree.IfNotExists, wire.NewError(wire.CodeDatabaseExists, "Can't create database '%s'; database exists", name))
	case tree.Action == ast.CreateStr:
		planner.addCommand(txbody.CreateDatabase{Name: name, Collation: collation})
	case existing == nil:
		return planner.tolerateIf(tree.IfExists, wire.NewError(wire.CodeDropUnknownDatabase, "Can't drop database '%s'; database doesn't exist", name))
	default:
		planner.addCommand(txbody.DropDatabase{Name: existing.Name})
		for _, dropped := range planner.Catalog.ListTables(name) {
			planner.DroppedTables = append(planner.DroppedTables, getName(dropped.Schema))
		}
	}
	return nil
}

func newUnknownTableError(name Name) *wire.Error {
	return wire.NewError(wire.CodeDropUnknownTable, "Unknown table '%s.%s'", name.Database, name.Table)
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
			dropped, planner.DroppedTables = append(dropped, schema.ID), append(planner.DroppedTables, getName(schema))
		}
	}
	if err := planner.detachChildren(dropped); err != nil {
		return err
	}
	for _, id := range dropped {
		planner.addCommand(txbody.DropTable{Table: id})
	}
	return nil
}

// detachChildren defers the foreign keys that refer to dropped tables from tables that remain.
func (planner *planner) detachChildren(dropped []table.ID) error {
	detached := slices.Clone(dropped)
	for _, parent := range dropped {
		for _, reference := range planner.Catalog.ListReferences(parent) {
			if slices.Contains(detached, reference.Child.ID) {
				continue
			}
			child := reference.Child.Clone()
			if !planner.DefersForeignKeys {
				return wire.NewError(wire.CodeRowIsReferenced, "Cannot drop table '%s': the foreign key '%s' of table '%s' refers to it",
					planner.Catalog.GetSchema(parent).Name, reference.ForeignKey.Name, child.Name)
			}
			child.ForeignKeys = slices.DeleteFunc(child.ForeignKeys, func(key table.ForeignKey) bool {
				if !slices.Contains(dropped, key.ParentTable) {
					return false
				}
				definition := describeForeignKey(reference.Child, &key, planner.Catalog.GetSchema(key.ParentTable)).format("")
				planner.DeferredForeignKeys = append(planner.DeferredForeignKeys, DeferredForeignKey{Child: getName(child), Definition: definition})
				return true
			})
			if err := cmp.Or(planner.User.CheckPrivileges(account.Alter, account.NewScope(child.Database, child.Name)), child.Finalize()); err != nil {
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
		if occupant, isRenamed := renamed[toKey]; occupant != nil || !isRenamed && planner.isNameTaken(to) {
			return newExistsError(to)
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
			return wire.NewError(wire.CodeTruncateReferencedTable, "Cannot truncate table '%s': the foreign key '%s' of table '%s' refers to it",
				schema.Name, reference.ForeignKey.Name, reference.Child.Name)
		}
	}
	if err := planner.detachChildren([]table.ID{schema.ID}); err != nil {
		return err
	}
	planner.addCommand(txbody.TruncateTable{Table: schema.ID})
	return nil
}
