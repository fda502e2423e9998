// Package dml plans and executes INSERT, REPLACE, UPDATE, DELETE and LOAD DATA.
//
// Every plan can run as ordinary reads and writes. Where replay can evaluate a statement, its plan first tries
// a deferred form, which records fewer reads, and falls back if the values of an execution do not allow that.
package dml

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Planner holds what planning a statement depends on.
type Planner struct {
	Catalog *catalog.Catalog
	// Database is the session's default database, or empty.
	Database string
	// NewBinder returns a binder that offers resolver, unless it is nil, the syntax that does not belong to a query.
	NewBinder func(resolver scalar.ResolverFunc) *bind.Binder
	// BuildProgram optimizes a query.
	BuildProgram func(*plan.Query) (*execute.Program, error)
	// ReadInsertIDPerRow makes the calls of LAST_INSERT_ID() that are bound afterwards volatile, also in conditions.
	ReadInsertIDPerRow func()
	// RequirePrivileges checks privileges now and before each execution.
	RequirePrivileges func(required account.Privileges, database, name string) error
	AllowsDeferral    bool
	// FindTemporaryTable returns the session's table of a name, or nil. The function may be nil.
	FindTemporaryTable func(database, name string) *plan.TemporaryTable
}

// Plan is a statement that is ready to run. It is safe for concurrent use.
type Plan interface {
	// Run sets execution.Result. After an error the caller must roll the statement back.
	Run(execution *Execution) error
	// Explain describes what Run would read, defer and publish.
	Explain(execution *Execution) []string
}

// PlanStatement plans an *ast.Insert, *ast.Update or *ast.Delete that has passed through PrepareTree.
func (planner *Planner) PlanStatement(tree ast.Statement) (Plan, error) {
	switch tree := tree.(type) {
	case *ast.Insert:
		return planner.planInsert(tree)
	case *ast.Update:
		return planner.planUpdate(tree)
	case *ast.Delete:
		return planner.planDelete(tree)
	}
	return nil, sqlerror.NewNotSupportedError("the statement %.40q", ast.String(tree))
}

// PrepareTree refuses unsupported clauses. It ignores statements of other kinds.
func PrepareTree(tree ast.Statement) (err error) {
	var returning ast.SelectExprs
	switch tree := tree.(type) {
	case *ast.Explain:
		return PrepareTree(tree.Statement)
	case *ast.Insert:
		returning, err = tree.Returning, checkProposedAlias(tree)
	case *ast.Update:
		returning = tree.Returning
	case *ast.Delete:
		returning = tree.Returning
	}
	if len(returning) > 0 {
		return sqlerror.NewNotSupportedError("RETURNING")
	}
	return err
}

func checkProposedAlias(tree *ast.Insert) error {
	rows, isValues := tree.Rows.(*ast.AliasedValues)
	if !isValues || rows.As.IsEmpty() {
		return nil
	} else if len(rows.Columns) > 0 {
		return sqlerror.NewNotSupportedError("column aliases after VALUES (...) AS")
	} else if isSameName(rows.As.String(), tree.Table.Name.String()) {
		return newDuplicateAliasError(rows.As)
	}
	return nil
}

func isSameName(left, right string) bool { return table.FoldName(left) == table.FoldName(right) }

func newDuplicateAliasError(alias ast.TableIdent) error {
	return sqlerror.NewError(sqlerror.CodeDuplicateAlias, "Not unique table/alias: '%s'", alias.String())
}

// resolveTarget returns the schema of a table that the statement writes.
func (planner *Planner) resolveTarget(tableName ast.TableName, required account.Privileges) (*table.Schema, error) {
	name, err := ddl.QualifyName(tableName, planner.Database)
	if err != nil {
		return nil, err
	}
	if err := planner.RequirePrivileges(required, name.Database, name.Table); err != nil {
		return nil, err
	}
	if found := planner.findTemporaryTable(name.Database, name.Table); found != nil {
		return found.Schema, nil
	}
	schema, err := ddl.FindSchema(planner.Catalog, name)
	if sqlerror.HasCode(err, sqlerror.CodeWrongObjectType) {
		return nil, sqlerror.NewNotSupportedError("writing through the view '%s'", name.Table)
	}
	return schema, err
}

func findOrdinal(schema *table.Schema, name string) (int, error) {
	if ordinal := schema.FindOrdinal(name); ordinal >= 0 && !schema.Columns[ordinal].Hidden {
		return ordinal, nil
	}
	return 0, newUnknownColumnError(name)
}

func newUnknownColumnError(name string) error {
	return sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in 'field list'", name)
}

// scope is where a statement evaluates expressions on rows that it supplies itself.
type scope struct {
	// subqueries is nil unless an expression has one.
	subqueries *execute.Program
	slotCount  int
}

func (planner *Planner) newScope(block *bind.Block, rows ...[]columnValue) (created scope, err error) {
	var expressions []*scalar.Expr
	for _, values := range rows {
		expressions = append(expressions, slices.DeleteFunc(listExpressions(values), func(value *scalar.Expr) bool { return len(plan.ListSubqueries(value)) == 0 })...)
	}
	query := block.FinishExpressions(expressions)
	created.slotCount = query.SlotCount
	if len(expressions) > 0 {
		created.subqueries, err = planner.BuildProgram(query)
	}
	return created, err
}
