package engine

import (
	"cmp"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/state"
)

func (session *Session) executeShow(tree *ast.Show) error {
	switch kind := strings.ToLower(tree.Type); kind {
	case "warnings", "errors":
		return session.showWarnings(tree, kind == "errors")
	case ast.CreateTableStr, ast.CreateViewStr, "create database", "create schema":
		var names, row []string
		if _, err := session.runInLibrary(false, func(library *librarySession) (err error) {
			names, row, err = library.describeDefinition(tree)
			return err
		}); err != nil {
			return err
		} else if row != nil {
			return session.writeTextRows(names, row)
		}
	}
	return session.executeQuery(tree, false)
}

// showWarnings keeps the warnings for the next SHOW WARNINGS.
func (session *Session) showWarnings(tree *ast.Show, showsOnlyErrors bool) error {
	defer func() { session.warnings = session.previousWarnings }()
	var rows [][]string
	for _, warning := range session.previousWarnings {
		if !showsOnlyErrors || warning.Level == "Error" {
			rows = append(rows, []string{warning.Level, strconv.Itoa(warning.Code), warning.Message})
		}
	}
	if tree.CountStar {
		return session.writeRows([]wire.Column{newCountColumn("count")}, [][]string{{strconv.Itoa(len(rows))}})
	}
	if tree.Limit != nil {
		limit, err := strconv.Atoi(ast.String(tree.Limit.Rowcount))
		if err != nil || tree.Limit.Offset != nil {
			return wire.NewNotSupportedError("SHOW %s%s", strings.ToUpper(tree.Type), ast.String(tree.Limit))
		}
		rows = rows[:min(max(limit, 0), len(rows))]
	}
	return session.writeRows([]wire.Column{newTextColumn("Level"), newCountColumn("Code"), newTextColumn("Message")}, rows)
}

// describeDefinition returns no row for a table of the server, which the library describes.
func (library *librarySession) describeDefinition(tree *ast.Show) (columnNames, row []string, err error) {
	if tree.Table.IsEmpty() {
		objects := library.transaction.Catalog()
		database := objects.FindDatabase(tree.Database)
		if database == nil || !library.user.CanSee(account.NewScope(database.Name, "")) {
			return nil, nil, nil
		}
		library.transaction.ReadCatalog()
		return []string{"Database", "Create Database"}, []string{database.Name, ddl.FormatCreateDatabase(database, objects, library.engine.getMembership(), tree.IfNotExists)}, nil
	}
	name, err := ddl.QualifyName(tree.Table, library.database)
	if err != nil || catalog.IsReservedDatabase(name.Database) {
		return nil, nil, err
	} else if !library.user.CanSee(account.NewScope(name.Database, name.Table)) {
		return nil, nil, library.CheckTablePrivilege(account.Select, name.Database, name.Table)
	}
	snapshot, err := library.findShownSnapshot(tree)
	if err != nil {
		return nil, nil, err
	}
	objects := snapshot.Catalog()
	if view := objects.FindView(name.Database, name.Table); view != nil {
		_, err = ddl.ValidateView(objects, view)
		if snapshot == library.transaction.Snapshot() {
			err = cmp.Or(err, library.transaction.ReadView(view))
		}
		return []string{"View", "Create View", "character_set_client", "collation_connection"},
			[]string{view.Name, view.Definition, "utf8mb4", sqltype.DefaultCollation.String()}, err
	}
	schema, err := ddl.FindSchema(objects, name)
	if err != nil {
		return nil, nil, err
	} else if strings.EqualFold(tree.Type, ast.CreateViewStr) {
		return nil, nil, wire.NewError(wire.CodeWrongObjectType, "'%s' is not a view", schema.QualifiedName())
	}
	var nextAutoIncrement uint64
	if dml.FindAutoIncrement(schema) >= 0 {
		nextAutoIncrement, err = catalog.ReadCounter(snapshot.GetData, schema.ID)
	}
	if snapshot == library.transaction.Snapshot() {
		err = cmp.Or(err, library.transaction.ReadSchema(schema))
	}
	text := ddl.FormatCreateTable(schema, objects, library.engine.getMembership(), nextAutoIncrement)
	return []string{"Table", "Create Table"}, []string{schema.Name, text}, err
}

func (library *librarySession) findShownSnapshot(tree *ast.Show) (*state.Snapshot, error) {
	if tree.ShowTablesOpt == nil || tree.ShowTablesOpt.AsOf == nil {
		return library.transaction.Snapshot(), nil
	}
	bound, err := dml.BindExpressions(library.ctx, ast.Select{}, []ast.Expr{tree.ShowTablesOpt.AsOf})
	if err != nil {
		return nil, err
	}
	asOf, err := bound[0].Eval(library.ctx, nil)
	if err != nil {
		return nil, err
	}
	return library.findPastSnapshot(asOf)
}
