package engine

import (
	"slices"
	"weak"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/optimize"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/settings"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// statementPlan is immutable and shared by all connections.
type statementPlan struct {
	// Either query or write is set.
	query  *execute.Program
	result wire.ColumnSet
	write  dml.Plan
	// privileges are checked before each execution.
	privileges []tablePrivilege
	// usesSnapshot says that the statement names a table or view, or returns the snapshot's height.
	usesSnapshot bool
	// viewSize is the total length of the definitions of the expanded views.
	viewSize int
	// unbatchableCall, unless empty, names a call whose results would change if BATCH LIMIT split the statement.
	unbatchableCall string

	// The remaining fields are what planning assumed. catalog is weak, so that unused plans do not keep old catalogs in memory.
	catalog       weak.Pointer[catalog.Catalog]
	settings      settings.Planning
	signature     *scalar.Signature
	variableTypes []variableType
	programs      []*execute.Program
}

type tablePrivilege struct {
	required account.Privileges
	scope    account.Scope
}

// checkUser names only the database in its error if the user can see nothing in it.
func (privilege tablePrivilege) checkUser(user *account.Account) error {
	err := user.CheckPrivileges(privilege.required, privilege.scope)
	if database := (account.Scope{Database: privilege.scope.Database}); err != nil && !user.CanSee(database) {
		return user.CheckPrivileges(privilege.required, database)
	}
	return err
}

// variableType is the type of a user variable.
type variableType struct {
	name      string
	valueType table.Type
	secrecy   plan.Secrecy
}

func (planned *statementPlan) isValidFor(execution *execution) bool {
	session, environment := execution.session, &execution.environment
	if session.temporaryTables.hidesTableOf(planned) || execution.hasTemporaryParameters {
		return false
	}
	if planned.catalog.Value() != environment.Transaction.Catalog().GetDefinitions() || planned.settings != session.Planning || !planned.signature.Accepts(environment.Parameters) {
		return false
	}
	for _, assumed := range planned.variableTypes {
		if actual := session.objects.variables[assumed.name]; !assumed.valueType.Equal(&actual.valueType.Type) || assumed.secrecy != actual.secrecy || actual.isFromTemporaryTable {
			return false
		}
	}
	return !slices.ContainsFunc(planned.programs, func(program *execute.Program) bool { return !program.IsCurrent(*environment) })
}

// getPlan returns a cached plan of tree, which is the planned part of cached, or builds one. It checks the user's privileges.
func (execution *execution) getPlan(cached *statement, tree ast.Statement) (*statementPlan, error) {
	for _, planned := range cached.listPlans() {
		if !planned.isValidFor(execution) {
			continue
		}
		execution.isPlanned = true
		if planned.usesSnapshot {
			execution.session.keepTransaction()
		}
		for _, privilege := range planned.privileges {
			if err := privilege.checkUser(execution.session.user); err != nil {
				return nil, err
			}
		}
		return planned, nil
	}
	planner := execution.newPlanner(cached.database)
	if execution.hasTemporaryParameters {
		planner.recordTemporaryUse()
	}
	if err := planner.planStatement(tree); err != nil {
		return nil, err
	} else if err := planner.hideLookups(); err != nil {
		return nil, err
	}
	if !planner.dependsOnData {
		execution.session.engine.statements.addPlan(cached, planner.statementPlan)
	}
	execution.isPlanned = true
	return planner.statementPlan, nil
}

// planner builds one plan for the current attempt of an execution.
type planner struct {
	*statementPlan
	execution *execution
	session   *Session
	database  string
	// createdView is the view that a schema statement is about to store, or nil.
	createdView *catalog.View
	// dependsOnData is set if the plan is valid only for this execution.
	dependsOnData       bool
	usesTemporaryValues bool
	// tree is the argument of planStatement, or nil.
	tree          ast.Statement
	insertIDCalls *insertIDCalls
	// assignedTypes has the types of the variables that := assigns, and widenCount counts its changes.
	assignedTypes map[string]scalar.Type
	widenCount    int
	// writePlanner is nil unless the statement writes rows.
	writePlanner *dml.Planner
}

func (execution *execution) newPlanner(database string) *planner {
	return &planner{execution: execution, session: execution.session, database: database, statementPlan: &statementPlan{
		catalog: weak.Make(execution.environment.Transaction.Catalog().GetDefinitions()), settings: execution.session.Planning,
		signature: scalar.NewSignature(execution.template.Parameters),
	}}
}

func (planner *planner) planStatement(tree ast.Statement) (err error) {
	defer planner.signature.Seal()
	planner.tree = tree
	if counter := planner.session.engine.plannedStatements; counter != nil {
		counter.Inc()
	}
	var query *plan.Query
	switch tree := tree.(type) {
	case ast.SelectStatement:
		query, err = planUntilStable(planner, func() (*plan.Query, error) { return planner.bindSelect(tree) })
	case *ast.Set:
		query, err = planUntilStable(planner, func() (*plan.Query, error) { return planner.bindSet(tree) })
	default:
		planner.write, err = planUntilStable(planner, func() (dml.Plan, error) { return planner.newWritePlanner().PlanStatement(tree) })
		if err == nil && slices.ContainsFunc(planner.programs, (*execute.Program).HasLockOption) {
			return sqlerror.NewNotSupportedError("SKIP LOCKED or NOWAIT in a statement that writes; lock the rows with a SELECT in the same transaction")
		}
		return err
	}
	if err != nil {
		return err
	}
	planner.result.Columns = describeColumns(query.Columns)
	headerSize := 0
	for _, column := range query.Columns {
		headerSize += len(column.Table) + len(column.Name)
	}
	if headerSize > MaxPacketSize {
		return sqlerror.NewError(sqlerror.CodeResultTooLarge, "The names of the result's columns and their tables have %d bytes; the limit is %d", headerSize, MaxPacketSize)
	}
	planner.query, err = planner.buildProgram(query)
	return err
}

// planUntilStable repeats build while it changes what it has itself assumed: the secrecy of temporary columns, or the types
// of the variables that := assigns.
func planUntilStable[Plan any](planner *planner, build func() (Plan, error)) (Plan, error) {
	for tables := planner.session.temporaryTables; ; planner.programs = nil {
		changeCount := tables.countRaises() + planner.widenCount
		if built, err := build(); err != nil || tables.countRaises()+planner.widenCount == changeCount {
			return built, err
		}
	}
}

func (planner *planner) bindSelect(tree ast.SelectStatement) (_ *plan.Query, err error) {
	options := planner.newBindOptions(nil)
	if tree.GetInto() != nil {
		return planner.newBinder(nil).BindInsertedQuery(nil, tree)
	} else if planner.settings.HasSelectLimit {
		options.DefaultLimit, err = bindSystemVariable(variable.SelectLimit)
		if err != nil {
			return nil, err
		}
	}
	return bind.New(planner.execution.scalar.Cancel, options).BindQuery(tree)
}

// newBindOptions offers syntax to resolver, which may be nil, before the session.
func (planner *planner) newBindOptions(resolver scalar.ResolverFunc) bind.Options {
	binder := &scalar.Binder{Signature: planner.signature, Collation: new(planner.settings.Collation), HasZoneTransitions: planner.settings.HasZoneTransitions}
	resolveSession := func(source ast.Expr) (*scalar.Expr, error) {
		switch source := source.(type) {
		case *ast.ColName:
			return planner.bindVariable(source)
		case *ast.FuncExpr:
			return planner.bindSessionFunction(binder, source)
		}
		return nil, nil
	}
	binder.Resolver = scalar.ResolverFunc(func(source ast.Expr) (*scalar.Expr, error) {
		if resolver != nil {
			if node, err := resolver(source); node != nil || err != nil {
				return node, err
			}
		}
		return resolveSession(source)
	})
	return bind.Options{
		Catalog: planner, Party: planner.session.engine.node.Party(), Database: planner.database, Scalar: binder, RequiresFullGroupBy: planner.settings.RequiresFullGroupBy,
		ViewCatalog: viewAccess{planner}, ViewResolver: restrictToViews(resolveSession), ReserveView: planner.reserveView,
		ConvertColumnType: ddl.ConvertType, ListAddedColumns: planner.execution.listAddedColumns,
	}
}

// reserveView charges the syntax tree and the plan of one expansion of view.
func (planner *planner) reserveView(view *catalog.View) error {
	planner.viewSize += len(view.Definition)
	return planner.execution.reserveMemory(bytesPerToken * parse.CountTokens(view.Definition, parse.NewOptions(view.SQLMode)))
}

func (planner *planner) newBinder(resolver scalar.ResolverFunc) *bind.Binder {
	return bind.New(planner.execution.scalar.Cancel, planner.newBindOptions(resolver))
}

func (planner *planner) newWritePlanner() *dml.Planner {
	planner.writePlanner = &dml.Planner{
		Catalog: planner.execution.environment.Transaction.Catalog(), Database: planner.database, AllowsDeferral: !planner.session.engine.disablesOptimizer && !planner.usesTemporaryValues,
		NewBinder: planner.newBinder, BuildProgram: planner.buildWriteProgram, RequirePrivileges: planner.requireTargetPrivileges, FindTemporaryTable: planner.findTemporaryTable,
		ReadInsertIDPerRow: func() { planner.recordInsertIDRead().isAlwaysVolatile = true },
	}
	return planner.writePlanner
}

func (planner *planner) buildProgram(query *plan.Query) (*execute.Program, error) {
	for _, view := range query.Views {
		if parse.IsPlaceholderView(view.Definition) {
			return nil, sqlerror.NewError(sqlerror.CodeInvalidView, "View '%s.%s' is a placeholder from a dump whose load has not finished; if that load failed, load the dump again", view.Database, view.Name)
		}
	}
	if !planner.session.engine.disablesOptimizer {
		if err := optimize.Optimize(planner.execution.scalar.Cancel, query); err != nil {
			return nil, err
		}
	}
	program := execute.NewProgram(query)
	planner.programs = append(planner.programs, program)
	return program, nil
}

func (planner *planner) recordSnapshotUse() {
	planner.usesSnapshot = true
	planner.session.keepTransaction()
}

func (planner *planner) requirePrivileges(required account.Privileges, database, name string) error {
	planner.recordSnapshotUse()
	scope := account.NewScope(database, name)
	if index := slices.IndexFunc(planner.privileges, func(existing tablePrivilege) bool { return existing.scope == scope }); index >= 0 {
		planner.privileges[index].required |= required
	} else {
		planner.privileges = append(planner.privileges, tablePrivilege{required, scope})
	}
	return tablePrivilege{required, scope}.checkUser(planner.session.user)
}
