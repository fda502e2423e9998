// Package ddl translates schema statements into the commands of a transaction
// body, and schemas back into SQL.
//
// Replay validates every command again. The checks here exist to give MySQL's
// error numbers and to keep a hopeless statement out of the ledger.
package ddl

import (
	"context"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Environment is what a schema statement depends on.
type Environment struct {
	// Cancel ends the evaluation of constants.
	Cancel     context.Context
	Catalog    *catalog.Catalog
	Membership *proof.Membership
	Party      proof.PartyID
	User       *account.Account
	// Database is the session's default database, or empty.
	Database string
	SQLMode  string
	TimeZone *time.Location
	// DefaultDatabasePolicy holds the rules for a CREATE DATABASE without a POLICY clause.
	DefaultDatabasePolicy string
	// DefersForeignKeys is set while foreign_key_checks is 0.
	DefersForeignKeys bool
	// LoadsDump is set while both unique_checks and foreign_key_checks are 0, as the header of a dump leaves them.
	LoadsDump bool
	// ConnectionCollation is that of the session's literals.
	ConnectionCollation table.Collation
	// ResolveViewNames binds the query of a new view in Database.
	ResolveViewNames func(query ast.SelectStatement, viewDatabase string) (parse.Replacements, error)
	// CheckView binds a view as a later use of it will.
	CheckView func(*catalog.View) error
	// CheckReinsertion fails unless the session may insert the rows of current into recreated. LoadsDump requires it.
	CheckReinsertion func(current, recreated *table.Schema) error
	// EvaluateDefault returns the column's default, converted to its type.
	EvaluateDefault func(column *table.Column) (table.Value, error)
}

// Plan is the effect of a schema statement.
type Plan struct {
	// Commands is empty if the statement changes nothing.
	Commands []txbody.Command
	// CopiedSchema is the source of CREATE TABLE ... LIKE, or nil. The transaction must record its read.
	CopiedSchema *table.Schema
	Notes        []*sqlerror.Error
	// ReloadedTables are those that a dump drops, and that the session could create and fill again.
	ReloadedTables []*table.Schema
	// Table is the table that the statement creates or alters.
	Table Name
	// NextAutoIncrement, unless 0, is the lowest value that Table may generate afterwards.
	NextAutoIncrement uint64
}

type planner struct {
	Environment
	Plan
	statement *parse.Statement
	// isRecreation plans a CREATE TABLE as if the table of that name had been dropped.
	isRecreation bool
	isTemporary  bool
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
		case planner.statement.ImportGrant != nil:
			return planner.changeImportGrants(planner.statement.ImportGrant)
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
	return sqlerror.NewNotSupportedError("the statement %.60q", planner.statement.Text)
}

func (planner *planner) addCommand(command txbody.Command) {
	planner.Commands = append(planner.Commands, command)
}

// tolerateIf turns err into a note if the statement has IF EXISTS or IF NOT EXISTS.
func (planner *planner) tolerateIf(isConditional bool, err *sqlerror.Error) error {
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
		return nil, sqlerror.NewError(sqlerror.CodeUnknownDatabase, "Unknown database '%s'", name)
	}
	return database, nil
}

func (planner *planner) isNameTaken(name Name) bool {
	return planner.Catalog.FindTable(name.Database, name.Table) != nil || planner.Catalog.FindView(name.Database, name.Table) != nil
}

func newExistsError(name Name) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeTableExists, "Table '%s' already exists", name.Table)
}
