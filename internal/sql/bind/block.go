package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// clause names a part of a block as MySQL's error messages do.
type clause string

const (
	clauseFrom   clause = "from clause"
	clauseOn     clause = "on clause"
	clauseWhere  clause = "where clause"
	clauseSelect clause = "field list"
	clauseGroup  clause = "group statement"
	clauseHaving clause = "having clause"
	clauseOrder  clause = "order clause"
)

func (current clause) followsGrouping() bool {
	return current == clauseSelect || current == clauseHaving || current == clauseOrder
}

// Block is one SELECT, or the rows that an UPDATE or DELETE selects.
type Block struct {
	// Tables are the stored tables that the FROM clause names directly.
	Tables []*plan.Table
	// Conditions are the conjuncts of WHERE and of the conditions of inner joins.
	Conditions []*scalar.Expr
	// IsInnerJoin says that the rows before ORDER BY and LIMIT are those of the product of Tables that satisfy Conditions.
	IsInnerJoin bool

	binder *Binder
	scope  scope
	// node produces the rows of FROM and WHERE.
	node  plan.Node
	order []plan.SortKey
	limit *plan.Limit

	// visible and clause describe the position that is being bound.
	visible namespace
	clause  clause
	// items is the part of the select list that has been bound.
	items []selectItem

	grouping
	windowing
}

func (binder *Binder) newBlock(enclosing scope) *Block {
	return &Block{IsInnerJoin: true, binder: binder, scope: enclosing, node: plan.SingleRow{}, clause: clauseSelect}
}

// getInnerScope returns the scope of the block's subqueries and derived tables.
func (block *Block) getInnerScope() scope {
	inner := block.scope
	inner.outer, inner.isLocked, inner.isShareLocked = block, false, false
	return inner
}

// BindRows binds the clauses that select the rows of an UPDATE or DELETE. Each may be nil.
// Without tables the block has one row, for expressions that can contain subqueries.
func (binder *Binder) BindRows(with *ast.With, from ast.TableExprs, where *ast.Where, order ast.OrderBy, limit *ast.Limit) (*Block, error) {
	// The block is the outermost query for as long as its expressions are bound.
	binder.queryDepth, binder.options.DefaultLimit = 1, nil
	block := binder.newBlock(scope{database: binder.options.Database})
	if err := block.bindSource(with, from, where, nil); err != nil {
		return nil, err
	}
	err := block.bindOrderAndLimit(order, limit, false)
	block.clause = clauseSelect
	return block, err
}

// bindSource binds WITH, FROM and WHERE.
func (block *Block) bindSource(with *ast.With, from ast.TableExprs, where *ast.Where, lock *ast.Lock) (err error) {
	block.scope, err = block.scope.addCommonTables(with)
	if err != nil {
		return err
	}
	if len(from) > 0 {
		joined, err := (&fromBinder{Block: block, lock: lock}).bindList(namespace{}, from)
		if err != nil {
			return err
		}
		block.node, block.visible = joined.node, joined.namespace
	}
	if err := block.checkLockedNames(lock); err != nil || where == nil {
		return err
	}
	conditions, err := block.bindConditions(clauseWhere, where.Expr)
	block.node, block.Conditions = plan.AddFilter(block.node, conditions), append(block.Conditions, conditions...)
	return err
}

// checkLockedNames requires the tables of FOR UPDATE OF to be in the FROM clause. lock may be nil.
func (block *Block) checkLockedNames(lock *ast.Lock) error {
	if lock == nil {
		return nil
	}
	for _, name := range lock.Tables {
		if block.visible.listColumns(name) == nil {
			return sqlerror.NewError(sqlerror.CodeUnknownLockedTable, "Unresolved table name `%s` in locking clause", name.Name.String())
		}
	}
	return nil
}

func (block *Block) bindConditions(current clause, source ast.Expr) ([]*scalar.Expr, error) {
	defer block.binder.enterBlock(block)()
	block.clause = current
	condition, err := block.binder.scalar.BindCondition(source)
	if err != nil {
		return nil, err
	}
	return scalar.SplitConjunction(condition), nil
}

// BindExpression binds an expression on the block's rows.
func (block *Block) BindExpression(source ast.Expr) (*scalar.Expr, error) {
	defer block.binder.enterBlock(block)()
	return block.binder.scalar.Bind(source)
}

// BindCondition is BindExpression for a truth value.
func (block *Block) BindCondition(source ast.Expr) (*scalar.Expr, error) {
	defer block.binder.enterBlock(block)()
	return block.binder.scalar.BindCondition(source)
}

// BindDefault is BindExpression for the default of a column.
func (block *Block) BindDefault(source ast.Expr) (*scalar.Expr, error) {
	defer block.binder.enterBlock(block)()
	return block.binder.scalar.BindDefault(source)
}

// IsVisibleColumn reports whether a table defines name at the position that BindExpression has reached, which
// may be in a subquery. It is for a scalar.Resolver.
func (block *Block) IsVisibleColumn(name *ast.ColName) bool {
	if block.binder.current == nil {
		return false
	}
	_, err := block.binder.current.resolveColumn(name)
	return !sqlerror.HasCode(err, sqlerror.CodeUnknownColumn)
}

// IsOwnColumn reports whether name, in the expression that is being bound, is a column of Tables and not of a subquery.
func (block *Block) IsOwnColumn(name *ast.ColName) bool {
	current := block.binder.current
	if current == nil || current.clause == clauseGroup || current.clause == clauseHaving || current.clause == clauseOrder {
		return false // In these clauses it can be an alias.
	}
	value, err := current.resolveColumn(name)
	return err == nil && value.IsColumn() && slices.ContainsFunc(block.Tables, func(own *plan.Table) bool { return own.HasColumnSlot(value.Index) })
}

// AddColumn returns a reference to a new slot, which the caller fills before it evaluates the block's expressions.
func (block *Block) AddColumn(columnType scalar.Type) *scalar.Expr {
	return block.binder.allocateColumn(block, columnType)
}

// FindColumn resolves the target of an assignment to a column of one of Tables.
func (block *Block) FindColumn(name *ast.ColName) (_ *plan.Table, ordinal int, _ error) {
	column, err := block.visible.findColumn(name, clauseSelect)
	if err != nil {
		return nil, 0, err
	} else if column == nil {
		return nil, 0, newUnknownColumnError(name, clauseSelect)
	}
	for _, candidate := range block.Tables {
		if candidate.HasColumnSlot(column.Value.Index) {
			return candidate, column.Value.Index - candidate.FirstSlot, nil
		}
	}
	return nil, 0, sqlerror.NewError(sqlerror.CodeNotUpdatable, "The target table %s of the UPDATE is not updatable", column.Table)
}

// Finish returns the query that evaluates outputs for each of the block's rows.
func (block *Block) Finish(outputs []*scalar.Expr) *plan.Query {
	return block.finishOutputs(addOrderAndLimit(block.node, block.order, block.limit), outputs)
}

// FinishExpressions returns a query that holds expressions without a source of rows, for execute.Program.Evaluate.
func (block *Block) FinishExpressions(expressions []*scalar.Expr) *plan.Query {
	return block.finishOutputs(plan.SingleRow{}, expressions)
}

func (block *Block) finishOutputs(input plan.Node, outputs []*scalar.Expr) *plan.Query {
	bound := result{node: input}
	for _, output := range outputs {
		bound.columns = append(bound.columns, plan.Column{Value: output})
	}
	bound.node = block.projectColumns(bound.node, bound.columns, func(*scalar.Expr) bool { return true })
	return block.binder.finishQuery(bound)
}

// isOwnColumn reports whether value refers to a slot that the block's operators write, and has no guard digits to remove.
func (block *Block) isOwnColumn(value *scalar.Expr) bool {
	return value.IsColumn() && !value.HasGuardDigits() && block.binder.slotOwners[value.Index] == block
}

// projectColumns computes the selected elements of columns into new slots, and replaces their values by references.
// A column of the block keeps its slot, but only once, because ROLLUP can make one copy NULL.
func (block *Block) projectColumns(input plan.Node, columns []plan.Column, isSelected func(*scalar.Expr) bool) plan.Node {
	project := &plan.Project{Input: input}
	var keptSlots plan.SlotSet
	for index := range columns {
		value := columns[index].Value
		if value.Op == scalar.OpColumn && block.binder.slotOwners[value.Index] == block && !keptSlots.Contains(value.Index) {
			keptSlots.Add(value.Index)
		} else if isSelected(value) {
			columns[index].Value = block.binder.allocateReference(block, value)
			project.Slots, project.Values = append(project.Slots, columns[index].Value.Index), append(project.Values, value.ExposeGuardDigits())
		}
	}
	if len(project.Slots) == 0 {
		return input
	}
	return project
}
