package engine

import (
	"cmp"
	"errors"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// errNeedsParameters reports that the columns of a statement are unknown until it runs.
var errNeedsParameters = errors.New("the result columns depend on a parameter")

func newUnknownDatabaseError(name string) error {
	return sqlerror.NewError(sqlerror.CodeUnknownDatabase, "Unknown database '%s'", name)
}

func newUnknownTableError(database, name string) error {
	return sqlerror.NewError(sqlerror.CodeUnknownTable, "Table '%s.%s' doesn't exist", database, name)
}

// findSharedRelation is FindRelation without the session's temporary tables.
func (planner *planner) findSharedRelation(database, name string, asOf *scalar.Expr) (bind.Relation, error) {
	if strings.EqualFold(database, introspect.Database) || strings.EqualFold(database, catalog.SystemDatabase) {
		virtual, err := planner.findVirtualTable(database, name)
		if err == nil && virtual == nil {
			err = newUnknownTableError(database, name)
		} else if err == nil && asOf != nil {
			err = sqlerror.NewNotSupportedError("AS OF on the tables of the database %s", database)
		}
		return bind.Relation{Virtual: virtual}, err
	}
	if view := planner.createdView; view != nil && account.NewScope(database, name) == account.NewScope(view.Database, view.Name) {
		return bind.Relation{View: view}, nil
	}
	transaction := planner.execution.environment.Transaction
	if err := planner.requirePrivileges(account.Select, database, name); err != nil {
		return bind.Relation{}, err
	}
	view := transaction.Catalog().FindView(database, name)
	if view != nil && asOf != nil {
		planner.dependsOnData = true // At some heights, the name may be that of a table.
	}
	snapshot, err := planner.execution.evaluateAsOf(asOf)
	if err != nil {
		return bind.Relation{}, err
	} else if schema := snapshot.Catalog().FindSchema(database, name); schema != nil {
		return bind.Relation{Schema: schema, Snapshot: snapshot}, nil
	} else if view != nil {
		return bind.Relation{View: view}, nil
	}
	if asOf == nil {
		transaction.ReadCatalog()
	} else if planner.execution.isDescribing {
		err = errNeedsParameters
	}
	if snapshot.Catalog().FindDatabase(database) == nil && database != planner.database {
		return bind.Relation{}, cmp.Or(err, newUnknownDatabaseError(database))
	}
	return bind.Relation{}, cmp.Or(err, newUnknownTableError(database, name))
}

func (planner *planner) findVirtualTable(database, name string) (*plan.VirtualTable, error) {
	if strings.EqualFold(database, introspect.Database) {
		return introspect.FindTable(name), nil
	} else if planner.session.isExport() {
		return nil, ErrNoLedger
	}
	return ledgerdb.FindTable(name), planner.requirePrivileges(account.Select, database, name)
}

// FindTableFunction implements bind.Catalog.
func (planner *planner) FindTableFunction(database, name string, arguments []*scalar.Expr) (*plan.VirtualTable, error) {
	if err := ledgerdb.CheckTableFunction(name, len(arguments)); err != nil {
		return nil, err
	} else if planner.session.isExport() {
		return nil, ErrNoLedger
	} else if !arguments[0].IsRowIndependent() {
		return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "The first argument of %s must be a literal, a variable or a parameter", strings.ToUpper(name))
	}
	text, err := planner.execution.evaluateConstant(arguments[0])
	if err != nil || text.IsNull() && planner.execution.isDescribing {
		return nil, cmp.Or(err, errNeedsParameters)
	}
	var tableName ddl.Name
	tableName.Database, tableName.Table = table.SplitQualifiedName(text.Text(), database)
	if err := planner.requirePrivileges(account.Select, tableName.Database, tableName.Table); err != nil {
		return nil, err
	}
	planner.dependsOnData = true
	return ledgerdb.NewTableFunction(planner.execution.scalar.Cancel, planner.execution, name, tableName)
}

func (planner *planner) bindAllColumns(name string, onlyDescribes bool) (*plan.Query, error) {
	options := planner.newBindOptions(nil)
	options.OnlyDescribes = onlyDescribes
	source := &ast.AliasedTableExpr{Expr: ast.TableName{Name: ast.NewTableIdent(name)}}
	return bind.New(planner.execution.scalar.Cancel, options).BindQuery(&ast.Select{SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, From: ast.TableExprs{source}})
}

// The following methods implement ledgerdb.Session and introspect.Session.

func (execution *execution) Node() ledgerdb.Node { return execution.session.engine.node }

func (execution *execution) Snapshot() *state.Snapshot {
	return execution.environment.Transaction.Snapshot()
}

func (execution *execution) Transaction() *txn.Transaction { return execution.environment.Transaction }

func (execution *execution) GetShownTemporaryTable() *table.Schema {
	return execution.shownTemporaryTable
}

func (execution *execution) HidesLookups() bool { return execution.session.hidesLookups }

func (execution *execution) User() *account.Account { return execution.session.user }

func (execution *execution) ReadCatalog() (*state.Snapshot, error) {
	execution.session.keepTransaction()
	if execution.shownSnapshot != nil {
		return execution.shownSnapshot, nil
	}
	execution.environment.Transaction.ReadCatalog()
	return execution.Snapshot(), nil
}

func (execution *execution) DescribeView(database, name string) (columns []table.Column, _ error) {
	defer func(usedBytes int64) { execution.usedBytes = usedBytes }(execution.usedBytes) // The plan is discarded.
	query, err := execution.newPlanner(database).bindAllColumns(name, true)
	if err != nil {
		return nil, err
	}
	for _, column := range query.Columns {
		columns = append(columns, table.Column{Name: column.Name, Type: column.Value.Type.Type, Nullable: column.Value.Type.Nullable})
	}
	return columns, nil
}

func (execution *execution) ListLedgerTables() []*plan.VirtualTable {
	if execution.session.isExport() {
		return nil
	}
	return ledgerdb.ListTables()
}
