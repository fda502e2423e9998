package engine

import (
	"cmp"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

func (execution *execution) executeShow(tree *ast.Show) error {
	session, kind := execution.session, strings.ToLower(tree.Type)
	if kind == "warnings" || kind == "errors" {
		return session.replies.showWarnings(tree, kind == "errors")
	}
	var names, row []string
	defer func() { execution.shownTemporaryTable = nil }()
	if _, err := execution.runInTransaction(false, func() (err error) {
		if kind != "variables" && kind != "status" && kind != "processlist" {
			session.keepTransaction()
		}
		if err := execution.selectShownSnapshot(tree); err != nil {
			return err
		}
		switch kind {
		case "create database", "create schema":
			names, row, err = execution.describeDatabase(tree)
			return err
		case ast.CreateTableStr, ast.CreateViewStr:
			names, row, err = execution.describeDefinition(tree)
			return err
		}
		query, err := introspect.TranslateShow(execution, tree, session.database)
		if err != nil {
			return err
		}
		planner := execution.newPlanner(session.database)
		planner.settings.HasSelectLimit = false
		if err := planner.planStatement(query); err != nil {
			return err
		} else if err := planner.hideLookups(); err != nil {
			return err
		} else if err := session.admitForeignView(planner.query.Query(), false); err != nil {
			return err
		}
		return execution.sendRows(planner.statementPlan)
	}); err != nil {
		return err
	} else if row != nil {
		return session.replies.writeTextRows(names, row)
	}
	session.replies.endResultSet(execution.foundRowCount)
	return nil
}

// showWarnings keeps the warnings for the next SHOW WARNINGS. As in MySQL, it keeps FOUND_ROWS() but not ROW_COUNT().
// A client whose driver hides the warning count asks after every statement, and sets variable.KeepRowCount.
func (replies *replyWriter) showWarnings(tree *ast.Show, showsOnlyErrors bool) error {
	foundRowCount := replies.client.foundRowCount
	defer func() {
		replies.client.warnings, replies.client.foundRowCount = replies.client.previousWarnings, foundRowCount
	}()
	if affectedRowCount := replies.client.affectedRowCount; replies.client.GetFlag(variable.KeepRowCount) {
		defer func() { replies.client.affectedRowCount = affectedRowCount }()
	}
	var rows [][]string
	for _, warning := range replies.client.previousWarnings {
		if !showsOnlyErrors || warning.level == "Error" {
			rows = append(rows, []string{warning.level, strconv.Itoa(int(warning.cause.Code)), warning.cause.Message})
		}
	}
	if tree.CountStar {
		return replies.writeRows([]wire.Column{newCountColumn("count")}, [][]string{{strconv.Itoa(len(rows))}})
	}
	if tree.Limit != nil {
		limit, err := strconv.Atoi(ast.String(tree.Limit.Rowcount))
		if err != nil || tree.Limit.Offset != nil {
			return sqlerror.NewNotSupportedError("SHOW %s%s", strings.ToUpper(tree.Type), ast.String(tree.Limit))
		}
		rows = rows[:min(max(limit, 0), len(rows))]
	}
	return replies.writeRows([]wire.Column{newTextColumn("Level"), newCountColumn("Code"), newTextColumn("Message")}, rows)
}

func (execution *execution) describeDefinition(tree *ast.Show) (columnNames, row []string, err error) {
	session := execution.session
	name, err := ddl.QualifyName(tree.Table, session.database)
	if err != nil {
		return nil, nil, err
	} else if stored := execution.shownTemporaryTable; stored != nil && strings.EqualFold(tree.Type, ast.CreateTableStr) {
		return []string{"Table", "Create Table"}, []string{stored.Name, ddl.FormatCreateTable(stored, nil, nil, 0, session.TimeZone)}, nil
	} else if catalog.IsReservedDatabase(name.Database) {
		return execution.describeVirtualTable(name)
	} else if !session.user.CanSee(account.NewScope(name.Database, name.Table)) {
		return nil, nil, session.checkTablePrivilege(account.Select, name.Database, name.Table)
	}
	snapshot := cmp.Or(execution.shownSnapshot, execution.Snapshot())
	objects := snapshot.Catalog()
	if view := objects.FindView(name.Database, name.Table); view != nil {
		if err := session.checkTablePrivilege(account.ShowView, name.Database, name.Table); err != nil {
			return nil, nil, err
		}
		header, query, err := execution.FormatView(view)
		if snapshot == session.transaction.Snapshot() {
			readErr := session.transaction.ReadView(view)
			err = cmp.Or(err, readErr)
		}
		return []string{"View", "Create View", "character_set_client", "collation_connection"},
			[]string{view.Name, header + query, "utf8mb4", bind.GetViewCollation(view).String()}, err
	}
	schema, err := ddl.FindSchema(objects, name)
	if err != nil {
		return nil, nil, err
	} else if strings.EqualFold(tree.Type, ast.CreateViewStr) {
		return nil, nil, sqlerror.NewError(sqlerror.CodeWrongObjectType, "'%s' is not a view", schema.QualifiedName())
	}
	var nextAutoIncrement uint64
	if dml.FindAutoIncrement(schema) >= 0 {
		nextAutoIncrement, err = catalog.ReadCounter(snapshot.GetData, schema.ID)
	}
	if snapshot == session.transaction.Snapshot() {
		readErr := session.transaction.ReadSchema(schema)
		err = cmp.Or(err, readErr)
	}
	membership := session.engine.node.Ledger().Membership().At(snapshot.Height() + 1)
	text := ddl.FormatCreateTable(schema, objects, membership, nextAutoIncrement, session.TimeZone)
	return []string{"Table", "Create Table"}, []string{schema.Name, text + session.formatDumpHeight()}, err
}

func (execution *execution) describeDatabase(tree *ast.Show) (columnNames, row []string, _ error) {
	session := execution.session
	if !session.user.CanSee(account.NewScope(tree.Database, "")) {
		return nil, nil, session.checkTablePrivilege(account.Select, tree.Database, "")
	}
	session.transaction.ReadCatalog()
	objects, columnNames := session.transaction.Catalog(), []string{"Database", "Create Database"}
	if database := objects.FindDatabase(tree.Database); database != nil {
		return columnNames, []string{database.Name, ddl.FormatCreateDatabase(database, objects, session.engine.getMembership(), tree.IfNotExists)}, nil
	} else if catalog.IsReservedDatabase(tree.Database) {
		return columnNames, []string{tree.Database, "CREATE DATABASE " + parse.QuoteIdentifier(tree.Database)}, nil
	}
	return nil, nil, newUnknownDatabaseError(tree.Database)
}

func (execution *execution) describeVirtualTable(name ddl.Name) (columnNames, row []string, _ error) {
	columns, err := execution.DescribeView(name.Database, name.Table)
	lines := make([]string, len(columns))
	for index, column := range columns {
		lines[index] = "  " + parse.QuoteIdentifier(column.Name) + " " + column.Type.String()
	}
	text := "CREATE TABLE " + parse.QuoteIdentifier(name.Table) + " (\n" + strings.Join(lines, ",\n") + "\n)"
	return []string{"Table", "Create Table"}, []string{name.Table, text}, err
}

func (execution *execution) selectShownSnapshot(tree *ast.Show) error {
	if tree.ShowTablesOpt == nil || tree.ShowTablesOpt.AsOf == nil {
		return execution.readShownTable(tree)
	}
	asOf, err := execution.newPlanner("").newBindOptions(nil).Scalar.Bind(tree.ShowTablesOpt.AsOf)
	if err == nil {
		execution.shownSnapshot, err = execution.evaluateAsOf(asOf)
	}
	return err
}

// readShownTable makes a statement that describes one stored table read only its definition, and not the whole catalog.
func (execution *execution) readShownTable(tree *ast.Show) error {
	database := cmp.Or(cmp.Or(tree.ShowTablesOpt, &ast.ShowTablesOpt{}).DbName, tree.Database, tree.Table.DbQualifier.String(), execution.session.database)
	if stored := execution.session.temporaryTables.findTable(database, tree.Table.Name.String()); stored != nil {
		execution.shownSnapshot, execution.shownTemporaryTable = execution.Snapshot(), stored.Schema
		return nil
	}
	schema := execution.Snapshot().Catalog().FindSchema(database, tree.Table.Name.String())
	if schema == nil {
		execution.shownSnapshot = nil
		return nil
	}
	execution.shownSnapshot = execution.Snapshot()
	return execution.environment.Transaction.ReadSchema(schema)
}
