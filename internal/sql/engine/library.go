package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// librarySession is a Session as the SQL library and packages relation, dml and ledgerdb
// see it. The embedded BaseSession stays empty: its constructor would copy several
// hundred variables for each connection.
type librarySession struct {
	*sql.BaseSession
	*Session

	userVariables    map[string]sql.TypedValue
	userVariableSize int
	// scratch is a reusable buffer for result values.
	scratch []byte

	// The remaining fields belong to the running statement.
	ctx                *sql.Context
	current            *parse.Statement
	bindings           map[string]sql.Expression
	cursors            relation.Cursors
	memory             override.MemoryBudget
	defaults           map[string]sql.Expression
	appliesSelectLimit bool
	// strictErr is the first warning that strict mode makes an error in a write.
	strictErr error
}

var _ ledgerdb.Session = (*librarySession)(nil)

func getSession(ctx *sql.Context) *librarySession { return ctx.Session.(*librarySession) }

func (session *Session) getLibrary() *librarySession {
	if session.library == nil {
		base := &sql.BaseSession{}
		base.SetConnectionId(session.id)
		base.SetClient(sql.Client{User: session.userName, Address: "%"})
		base.SetIndexRegistry(sql.NewIndexRegistry())
		base.SetViewRegistry(sql.NewViewRegistry())
		// information_schema consults this set. The provider hides what the user may not see.
		base.SetPrivilegeSet(mysql_db.NewPrivilegeSetWithAllPrivileges(), 1)
		session.library = &librarySession{
			BaseSession: base, Session: session, userVariables: map[string]sql.TypedValue{},
			memory: session.NewMemoryBudget(),
		}
	}
	return session.library
}

// NewMemoryBudget returns the budget of one statement. The caller must reset it when the statement ends.
func (session *Session) NewMemoryBudget() override.MemoryBudget {
	pool := &session.engine.statementMemory
	return override.MemoryBudget{Limit: pool.Limit / memoryPoolFactor, Shared: memorybudget.Reservation{Pool: pool}}
}

// runInLibrary is RunStatement for code that uses the SQL library.
func (session *Session) runInLibrary(isWrite bool, run func(*librarySession) error) (Commit, error) {
	return session.RunStatement(isWrite, func(*txn.Transaction) error {
		ctx := session.Context()
		if !isWrite && session.queryTimeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, session.queryTimeout)
			defer cancel()
		}
		return session.getLibrary().runWithContext(ctx, run)
	})
}

// runWithContext turns a panic into an error, because the library panics on some unusual statements.
func (library *librarySession) runWithContext(ctx context.Context, run func(*librarySession) error) (err error) {
	library.ctx = sql.NewContext(ctx, sql.WithSession(library), sql.WithProcessList(processList{viewer: library.Session}))
	defer func() {
		if cause := recover(); cause != nil {
			library.engine.logger.Error("statement panicked", "cause", cause, "stack", string(debug.Stack()))
			err = wire.NewError(wire.CodeInternal, "Internal error in the SQL engine: %v", cause)
		}
		if err != nil && strings.HasPrefix(err.Error(), "unable to find field with index") {
			err = wire.NewNotSupportedError("this combination of grouping, window functions and subqueries")
		}
		err = cmp.Or(err, library.cursors.CloseAll(library.ctx))
		library.memory.Reset()
		library.appliesSelectLimit = false
		library.ctx, library.defaults, library.strictErr, library.cursors.OnRow = nil, nil, nil, nil
	}()
	return run(library)
}

func (library *librarySession) bindStatement(tree ast.Statement) (sql.Node, *sql.QueryFlags, error) {
	binder := planbuilder.New(library.ctx, library.engine.analyzer.Catalog, nil)
	if library.bindings != nil {
		binder.SetBindingsWithExpr(library.bindings)
	}
	return binder.BindOnly(tree, "", nil)
}

func (library *librarySession) PlanQuery(tree ast.Statement) (sql.Node, error) {
	bound, flags, err := library.bindStatement(tree)
	if err != nil {
		return nil, err
	}
	return library.optimizePlan(bound, flags)
}

func (library *librarySession) listColumnNames(query ast.SelectStatement) (names []string, _ error) {
	tree, _, _, err := viewParser{}.ParseWithOptions(library.ctx, ast.String(query), ';', false, library.parserOptions)
	if err != nil {
		return nil, err
	}
	bound, _, err := library.bindStatement(tree)
	if err != nil {
		return nil, err
	}
	for _, column := range bound.Schema(library.ctx) {
		names = append(names, column.Name)
	}
	return names, nil
}

// optimizePlan takes nil flags for a plan that may contain anything.
func (library *librarySession) optimizePlan(bound sql.Node, flags *sql.QueryFlags) (sql.Node, error) {
	planner := library.engine.analyzer
	bound, err := override.CorrectPlan(library.ctx, bound, sql.ColSet{})
	if err != nil {
		return nil, err
	}
	root, err := planner.Analyze(library.ctx, bound, nil, flags)
	if err == nil {
		root, err = relation.UseIndexOrder(library.ctx, root)
	}
	if err != nil || !flags.IsSet(sql.QFlagScalarSubquery) {
		return root, err
	}
	return override.MeterSubqueries(library.ctx, planner.ExecBuilder, root)
}

func (library *librarySession) RunPlan(root sql.Node, visit func(sql.Row) error) error {
	rows, err := library.engine.analyzer.ExecBuilder.Build(library.ctx, root, nil)
	if err != nil {
		return err
	}
	for err == nil {
		var row sql.Row
		if row, err = rows.Next(library.ctx); errors.Is(err, io.EOF) {
			return rows.Close(library.ctx)
		} else if err == nil {
			err = visit(row)
		}
	}
	return err
}

func (library *librarySession) EvaluateSubquery(subquery *plan.Subquery) (*expression.Literal, error) {
	if _, isDDL := library.current.Tree.(*ast.DDL); isDDL || library.bindings == nil {
		return nil, nil
	}
	root, err := library.optimizePlan(subquery.Query, nil)
	if err != nil {
		return nil, err
	}
	var value any
	rowCount := 0
	err = library.RunPlan(root, func(row sql.Row) error {
		if rowCount++; rowCount > 1 {
			return sql.ErrExpectedSingleRow.New()
		}
		value = row[0]
		return nil
	})
	return expression.NewLiteral(value, subquery.Type(library.ctx)), err
}

func (library *librarySession) EvaluateDefault(column *table.Column, text string) (table.Value, error) {
	if library.defaults[text] == nil {
		source, err := ddl.ParseDefault(cmp.Or(text, "NULL"))
		if err = cmp.Or(err, override.RewriteTree(&source)); err != nil {
			return table.Value{}, err
		}
		bound, err := dml.BindExpressions(library.ctx, ast.Select{}, []ast.Expr{source})
		if err != nil {
			return table.Value{}, err
		}
		if library.defaults == nil {
			library.defaults = map[string]sql.Expression{}
		}
		library.defaults[text] = bound[0]
	}
	value, err := library.defaults[text].Eval(library.ctx, nil)
	if err != nil {
		return table.Value{}, err
	}
	return dml.ConvertValue(library.ctx, column, library.defaults[text].Type(library.ctx), value)
}

func (library *librarySession) GetDefinition(schema *table.Schema) (*relation.Definition, error) {
	return library.engine.getDefinition(schema)
}

func (library *librarySession) Cursors() *relation.Cursors { return &library.cursors }

func (library *librarySession) MemoryBudget() *override.MemoryBudget { return &library.memory }

func (library *librarySession) Node() ledgerdb.Node { return library.engine.node }

func (library *librarySession) GetCurrentDatabase() string { return library.database }

func (library *librarySession) UseDatabase(_ *sql.Context, database sql.Database) error {
	return library.Session.UseDatabase(database.Name())
}

func (library *librarySession) GetLastQueryInfo() *sql.LastQueryInfo { return &library.queryInfo }

func (library *librarySession) GetCollation() sql.CollationID {
	return sqltype.ToLibraryCollation(library.collation)
}

func (library *librarySession) GetCharacterSet() sql.CharacterSetID {
	return library.GetCollation().CharacterSet()
}

func (library *librarySession) GetSessionVariable(_ *sql.Context, name string) (any, error) {
	// The limit must not apply to the queries that find the rows of a write.
	if name == selectLimitVariable && !library.appliesSelectLimit {
		_, value, _ := sql.SystemVariables.GetGlobal(name)
		return value, nil
	}
	return library.getVariable(name)
}

func (library *librarySession) GetAllSessionVariables() map[string]any {
	values := sql.SystemVariables.GetAllGlobalVariables()
	maps.Copy(values, library.values)
	return values
}

var strictCodes = []wire.Code{wire.CodeDivisionByZero, wire.CodeTruncatedValue, wire.CodeWrongValueForFunction}

func (library *librarySession) Warn(warning *sql.Warning) {
	converted := &wire.Error{Code: wire.Code(warning.Code), Message: warning.Message}
	if library.addWarning(warning.Level, converted); library.strictErr == nil && slices.Contains(strictCodes, converted.Code) {
		library.strictErr = converted
	}
}

func (library *librarySession) Warnings() []*sql.Warning { return library.warnings }

func (library *librarySession) WarningCount() uint16 { return uint16(len(library.warnings)) }
