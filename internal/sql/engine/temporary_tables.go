package engine

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/proof/table"
)

// temporaryTables are those of a session. All methods accept nil, which a session has until it creates the first.
type temporaryTables struct {
	*temporary.Store
	planned map[*temporary.Table]*plan.TemporaryTable
}

func (tables *temporaryTables) getStore() *temporary.Store {
	if tables == nil {
		return nil
	}
	return tables.Store
}

func (tables *temporaryTables) findTable(database, name string) *plan.TemporaryTable {
	if tables == nil {
		return nil
	}
	return tables.planned[tables.FindTable(database, name)]
}

func (tables *temporaryTables) findNamedTable(name ast.TableName, defaultDatabase string) *plan.TemporaryTable {
	qualified, _ := ddl.QualifyName(name, defaultDatabase) // No table has the empty name.
	return tables.findTable(qualified.Database, qualified.Table)
}

// findMentionedTable returns a table whose name occurs anywhere in tree, or nil.
func (tables *temporaryTables) findMentionedTable(tree ast.Statement, defaultDatabase string) (found *plan.TemporaryTable) {
	if !tables.getStore().HasTables() {
		return nil
	}
	_ = parse.Walk(&tree, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		for _, name := range listTableNames(node) {
			found = cmp.Or(found, tables.findNamedTable(name, defaultDatabase))
		}
		return nil
	}})
	return found
}

// listTableNames returns the existing tables that node itself names.
func listTableNames(node ast.SQLNode) []ast.TableName {
	switch node := node.(type) {
	case *ast.AliasedTableExpr:
		name, _ := node.Expr.(ast.TableName)
		return []ast.TableName{name}
	case *ast.Insert:
		return []ast.TableName{node.Table}
	case *ast.AlterTable:
		return []ast.TableName{node.Table}
	case *ast.DDL:
		return slices.Concat([]ast.TableName{node.Table}, node.FromTables, cmp.Or(node.OptLike, &ast.OptLike{}).LikeTables)
	}
	return nil
}

// hidesTableOf reports whether a name in a shared plan now denotes a temporary table.
func (tables *temporaryTables) hidesTableOf(planned *statementPlan) bool {
	return tables != nil && slices.ContainsFunc(planned.privileges, func(named tablePrivilege) bool {
		return tables.FindTable(named.scope.Database, named.scope.Table) != nil
	})
}

func (tables *temporaryTables) countRaises() (count int) {
	if tables != nil {
		for _, stored := range tables.planned {
			count += stored.RaiseCount
		}
	}
	return count
}

func (tables *temporaryTables) dropTable(dropped *plan.TemporaryTable) {
	tables.DropTable(dropped.Table)
	delete(tables.planned, dropped.Table)
}

func (session *Session) addTemporaryTable(schema *table.Schema, nextAutoIncrement uint64) (*plan.TemporaryTable, error) {
	if session.temporaryTables == nil {
		session.temporaryTables = &temporaryTables{temporary.NewStore(&session.engine.variableMemory), map[*temporary.Table]*plan.TemporaryTable{}}
	}
	created, err := session.temporaryTables.CreateTable(schema, nextAutoIncrement)
	if err != nil {
		return nil, err
	}
	session.temporaryTables.planned[created] = &plan.TemporaryTable{Table: created, ColumnSecrecy: map[table.ColumnID]plan.Secrecy{}}
	return session.temporaryTables.planned[created], nil
}

// removeTemporaryTables follows the end of the session's transaction.
func (session *Session) removeTemporaryTables() {
	session.temporaryTables.getStore().Close()
	session.temporaryTables = nil
}

// executeSchemaStatement runs a statement on the definitions of shared or of temporary tables.
func (execution *execution) executeSchemaStatement(cached *statement) (result dml.Result, err error) {
	session := execution.session
	tree, _ := cached.parsed.Tree.(*ast.DDL)
	alteration, isAlteration := cached.parsed.Tree.(*ast.AlterTable)
	switch mentioned := session.temporaryTables.findMentionedTable(cached.parsed.Tree, cached.database); {
	case cached.parsed.Erasure != nil:
		return result, execution.executeStandaloneRequest(cached, func() error { return execution.executeErasure(cached) })
	case tree != nil && tree.Temporary && tree.Action == ast.CreateStr:
		return execution.createTemporaryTable(cached, tree)
	case tree != nil && tree.Action == ast.DropStr && len(tree.FromTables) > 0 && (tree.Temporary || mentioned != nil):
		return result, session.dropTemporaryTables(tree, cached.database)
	case mentioned == nil:
		return result, execution.executeStandaloneRequest(cached, func() error { return session.executeDDL(cached.parsed, nil) })
	case isAlteration && session.temporaryTables.findNamedTable(alteration.Table, cached.database) == mentioned:
		return result, execution.changeTemporaryIndexes(cached, mentioned)
	case tree != nil && tree.Action == ast.TruncateStr:
		if err = session.commitImplicitly(); err == nil {
			session.temporaryTables.dropTable(mentioned)
			_, err = session.addTemporaryTable(mentioned.Schema, 1)
		}
		return result, err
	default:
		return result, sqlerror.NewNotSupportedError("this statement while '%s' names a temporary table, which cannot be renamed or be part of a shared definition", mentioned.Schema.Name)
	}
}

// changeTemporaryIndexes commits an open transaction first, as MySQL does.
func (execution *execution) changeTemporaryIndexes(cached *statement, altered *plan.TemporaryTable) error {
	session := execution.session
	if err := session.commitImplicitly(); err != nil {
		return err
	}
	_, err := execution.runInTransaction(false, func() error {
		schema, err := ddl.PlanTemporaryIndexes(execution.newSchemaEnvironment(session.engine.getMembership()), cached.parsed, altered.Schema)
		if err != nil {
			return err
		}
		return altered.ChangeIndexes(execution.scalar.Cancel, schema)
	})
	return err
}

// dropTemporaryTables removes all the tables or none. As in MySQL, only the word TEMPORARY avoids an implicit commit.
func (session *Session) dropTemporaryTables(tree *ast.DDL, database string) error {
	for _, name := range tree.FromTables {
		switch {
		case session.temporaryTables.findNamedTable(name, database) != nil:
		case !tree.Temporary:
			return sqlerror.NewNotSupportedError("dropping temporary and other tables in one statement; use DROP TEMPORARY TABLE")
		case !tree.IfExists:
			return sqlerror.NewError(sqlerror.CodeDropUnknownTable, "Unknown temporary table '%s'", name.Name.String())
		}
	}
	if !tree.Temporary {
		if err := session.commitImplicitly(); err != nil {
			return err
		}
	}
	for _, name := range tree.FromTables {
		if dropped := session.temporaryTables.findNamedTable(name, database); dropped != nil {
			session.temporaryTables.dropTable(dropped)
		}
	}
	return nil
}

// createTemporaryTable leaves no table if its query fails.
func (execution *execution) createTemporaryTable(cached *statement, tree *ast.DDL) (result dml.Result, err error) {
	session := execution.session
	if session.temporaryTables.findNamedTable(tree.Table, cached.database) != nil {
		exists := sqlerror.NewError(sqlerror.CodeTableExists, "Table '%s' already exists", tree.Table.Name.String())
		if !tree.IfNotExists {
			return result, exists
		}
		session.addWarning("Note", exists)
		return result, nil
	}
	var created *plan.TemporaryTable
	var source ddl.TemporarySource
	if _, err = execution.runInTransaction(false, func() (err error) {
		execution.recordSideEffect()
		if source, err = execution.describeTemporarySource(cached, tree); err != nil {
			return err
		}
		environment := execution.newSchemaEnvironment(session.engine.getMembership())
		environment.Database = cached.database
		schema, planned, err := ddl.PlanTemporaryTable(environment, cached.parsed, source)
		if err == nil {
			created, err = session.addTemporaryTable(schema, planned.NextAutoIncrement)
		}
		return err
	}); err != nil || tree.OptSelect == nil {
		return result, err
	}
	insert := &ast.Insert{Action: ast.InsertStr, Table: tree.Table, Rows: tree.OptSelect.Select}
	for _, column := range source.Selected {
		insert.Columns = append(insert.Columns, ast.NewColIdent(column.Name))
	}
	filling := *cached.parsed
	filling.Tree = insert
	if result, err = execution.executeTemporaryWrite(newStatement(cached.database, &filling, nil)); err != nil {
		session.temporaryTables.dropTable(created)
	}
	return result, err
}

func (execution *execution) describeTemporarySource(cached *statement, tree *ast.DDL) (source ddl.TemporarySource, _ error) {
	if tree.OptLike != nil {
		if like := execution.session.temporaryTables.findNamedTable(tree.OptLike.LikeTables[0], cached.database); like != nil {
			source.Like = like.Schema
		}
	}
	if tree.OptSelect == nil {
		return source, nil
	}
	query, err := execution.newPlanner(cached.database).newBinder(nil).BindInsertedQuery(nil, tree.OptSelect.Select)
	if err != nil {
		return source, err
	}
	for _, column := range query.Columns {
		source.Selected = append(source.Selected, table.Column{Name: column.Name, Type: column.Value.Type.Type, Nullable: column.Value.Type.Nullable})
	}
	// The query is bound again once the new table exists, which would hide a shared one of its name.
	created, _ := ddl.QualifyName(tree.Table, cached.database)
	selected := tree.OptSelect.Select
	return source, parse.Walk(&selected, parse.Visitor{Enter: func(node ast.SQLNode) error {
		for _, name := range listTableNames(node) {
			if qualified, _ := ddl.QualifyName(name, cached.database); table.FoldName(qualified.String()) == table.FoldName(created.String()) {
				return sqlerror.NewNotSupportedError("a temporary table with the name of a table in its own query")
			}
		}
		return nil
	}})
}
