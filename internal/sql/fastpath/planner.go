package fastpath

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

var errUnsupported = errors.New("the statement has no fast plan")

// plan is immutable and shared by all connections.
type plan struct {
	run        func(*execution) error
	bindings   []compile.Binding
	columns    []wire.Column
	privileges []tablePrivilege
	// slotCount is the total number of columns of the statement's tables.
	slotCount int
	isWrite   bool
	// requiresUTC is set if the plan uses a TIMESTAMP column, whose values depend on the session's time zone.
	requiresUTC bool
	// asOfArguments is empty, or has for each table the index of the argument of its AS OF.
	asOfArguments []int
}

type tablePrivilege struct {
	schema   *table.Schema
	required account.Privileges
}

type planner struct {
	compile.Compiler
	plan           plan
	catalog        *catalog.Catalog
	database       string
	libraryContext *sql.Context
}

func buildPlan(parsed *parse.Statement, database string, current *catalog.Catalog) (*plan, error) {
	planner, err := &planner{catalog: current, database: database}, errUnsupported
	planner.plan.isWrite = true
	switch tree := parsed.Tree.(type) {
	case *ast.Select:
		planner.plan.isWrite = false
		err = planner.planSelect(tree, parsed.LocksRows)
	case *ast.Insert:
		err = planner.planInsert(tree, parsed.ParameterCount)
	case *ast.Update:
		err = planner.planUpdate(tree)
	case *ast.Delete:
		err = planner.planDelete(tree)
	}
	if err != nil {
		return nil, err
	}
	planner.plan.bindings = planner.Bindings
	return new(planner.plan), nil // A copy does not keep the planner in memory.
}

// addTable makes a table's columns available to the expressions compiled afterwards.
func (planner *planner) addTable(source ast.TableExpr, required account.Privileges) (compile.Table, error) {
	reference, isTable := source.(*ast.AliasedTableExpr)
	if !isTable || planner.addAsOf(reference.AsOf) != nil || reference.Hints != nil || reference.Lateral {
		return compile.Table{}, errUnsupported
	}
	name, _ := reference.Expr.(ast.TableName)
	schema := planner.catalog.FindSchema(cmp.Or(name.DbQualifier.String(), planner.database), name.Name.String())
	if schema == nil || !name.SchemaQualifier.IsEmpty() {
		return compile.Table{}, errUnsupported
	}
	added := compile.Table{Schema: schema, Alias: reference.As.String(), FirstSlot: planner.plan.slotCount}
	for _, existing := range planner.Tables {
		if existing.MatchesQualifier(ast.TableName{Name: ast.NewTableIdent(cmp.Or(added.Alias, schema.Name))}) {
			return compile.Table{}, errUnsupported
		}
	}
	planner.Tables, planner.plan.slotCount = append(planner.Tables, added), added.FirstSlot+len(schema.Columns)
	planner.plan.privileges = append(planner.plan.privileges, tablePrivilege{schema, required})
	return added, nil
}

// findTable returns the index in Tables of the table that has a slot.
func (planner *planner) findTable(slot int) int {
	index := len(planner.Tables) - 1
	for planner.Tables[index].FirstSlot > slot {
		index--
	}
	return index
}

// findLastTable returns the highest index of a table that node reads, or -1.
func (planner *planner) findLastTable(node *expr.Node) int {
	last := -1
	node.Walk(func(descendant *expr.Node) {
		if descendant.Operator == expr.OpColumn {
			last = max(last, planner.findTable(descendant.Slot))
		}
	})
	return last
}

// addColumnReads adds the columns that node reads to their tables' accesses.
func (planner *planner) addColumnReads(accesses []*access, node *expr.Node) {
	node.Walk(func(descendant *expr.Node) {
		if descendant.Operator == expr.OpColumn {
			accessed := accesses[planner.findTable(descendant.Slot)]
			accessed.columns = accessed.columns.With(descendant.Column.ID)
			planner.recordColumnType(descendant.Column)
		}
	})
}

func (planner *planner) recordColumnType(column *table.Column) {
	planner.plan.requiresUTC = planner.plan.requiresUTC || column.Type.Kind == table.TypeTimestamp
}

// compileConjuncts compiles the operands of a condition's outermost ANDs. condition may be nil.
func (planner *planner) compileConjuncts(condition ast.Expr) (conjuncts []expr.Node, _ error) {
	if condition == nil {
		return nil, nil
	}
	for _, source := range compile.SplitConjunction(condition) {
		node, err := planner.CompileCondition(source)
		if err != nil {
			return nil, err
		}
		if node.Operator == expr.OpAnd { // BETWEEN
			conjuncts = append(conjuncts, node.Operands...)
		} else {
			conjuncts = append(conjuncts, node)
		}
	}
	return conjuncts, nil
}

func getCondition(where *ast.Where) ast.Expr {
	if where == nil {
		return nil
	}
	return where.Expr
}

// limitClause holds the operands of LIMIT. Each is nil if absent.
type limitClause struct{ offset, rowCount *expr.Node }

func (planner *planner) compileLimit(source *ast.Limit) (limit limitClause, err error) {
	compileOperand := func(operand ast.Expr) *expr.Node {
		if operand == nil {
			return nil
		}
		node, operandErr := planner.CompileCondition(operand)
		if err = cmp.Or(err, operandErr); node.Operator != expr.OpConstant && node.Operator != expr.OpParameter {
			err = errUnsupported
		}
		return &node
	}
	if source != nil {
		limit = limitClause{offset: compileOperand(source.Offset), rowCount: compileOperand(source.Rowcount)}
	}
	return limit, err
}
