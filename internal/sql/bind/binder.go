// Package bind resolves the names in a query by MySQL's rules, and builds its unoptimized plan.
// After binding, columns and expressions are identified by slot, never by name or text.
package bind

import (
	"context"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// MaxQueryDepth limits the nesting of queries after views and common table expressions are expanded.
	MaxQueryDepth = 256
	// MaxSlotCount limits the columns of all tables and queries in a statement.
	MaxSlotCount = 1 << 17
	// MaxCopiedNodeCount limits the total size of the expressions that references to aliases stand for.
	MaxCopiedNodeCount = 1 << 20
)

// Catalog finds the tables of a statement. It is used only while binding.
type Catalog interface {
	// FindRelation returns a table or view. asOf is nil, or the operand of AS OF, which reads no slots.
	FindRelation(database, name string, asOf *scalar.Expr) (Relation, error)
	// FindTableFunction returns the table of a call. database is the default database, and may be empty.
	FindTableFunction(database, name string, arguments []*scalar.Expr) (*plan.VirtualTable, error)
}

// Relation has exactly one of Schema, View and Virtual.
type Relation struct {
	Schema *table.Schema
	// Snapshot is the state whose catalog has Schema.
	Snapshot *state.Snapshot
	View     *catalog.View
	Virtual  *plan.VirtualTable
	// Temporary replaces Snapshot for a table of the session.
	Temporary *plan.TemporaryTable
}

// Options are the settings that a plan depends on.
type Options struct {
	Catalog Catalog
	// Party runs the statement.
	Party table.PartyID
	// Database is the default database, or empty.
	Database string
	// Scalar binds expressions. New replaces its Resolver, and passes the previous one the nodes that do not belong to a query.
	Scalar *scalar.Binder
	// ViewCatalog and ViewResolver replace Catalog and the resolver of Scalar inside a view.
	ViewCatalog  Catalog
	ViewResolver scalar.Resolver
	// ReserveView charges one expansion of a view to the statement.
	ReserveView func(*catalog.View) error
	// ListAddedColumns returns the names that a table of snapshot, or of the statement if that is nil, has gained since view was stored.
	ListAddedColumns func(view *catalog.View, snapshot *state.Snapshot, database, name string) ([]string, error)
	// RequiresFullGroupBy is the SQL mode ONLY_FULL_GROUP_BY.
	RequiresFullGroupBy bool
	// ConvertColumnType returns the type of a column of JSON_TABLE.
	ConvertColumnType func(definition *ast.ColumnType, defaultCollation table.Collation) (table.Type, error)
	// DefaultLimit is nil, or the row count for a query of BindQuery that has no LIMIT.
	DefaultLimit *scalar.Expr
	// OnlyDescribes says that the query never runs. It then accepts a view whose result differs between releases, which a dump must describe.
	OnlyDescribes bool
}

// Binder binds one statement. It is unusable after an error.
type Binder struct {
	ctx     context.Context
	options Options
	scalar  *scalar.Binder
	query   plan.Query
	// current is the block whose expression is being bound, or nil.
	current *Block
	// slotOwners has for each slot the block that can aggregate it, or nil.
	slotOwners         []*Block
	queryDepth         int
	viewExpansionCount int
	copiedNodeCount    int
	viewExpansionSize  int
	viewNodeCount      int
	viewContext
	nesting
	confidentiality
	// itemDepths has, for each element of a select list that contains a subquery, what a reference to it adds to the nesting depth.
	itemDepths map[*scalar.Expr]int
	// insertedNames are the sourceNames of the query of BindInsertedQuery.
	insertedNames namespace
}

// scope is what a query inherits from the text around it.
type scope struct {
	// outer is the innermost enclosing block, or nil.
	outer *Block
	// commonTables is the most recently defined visible common table expression, or nil.
	commonTables *commonTable
	database     string
	// asOf is the operand of AS OF on the enclosing view, or nil.
	asOf      *scalar.Expr
	viewDepth int
	// isLocked says that FOR UPDATE applies to the enclosing view or derived table.
	isLocked bool
	// isShareLocked says the same of FOR SHARE.
	isShareLocked bool
}

// result is a bound query. Each column refers to a slot that node writes.
type result struct {
	node    plan.Node
	columns []plan.Column
	// isMergeable says that MySQL would not store the rows of the query as a table, which rounds away guard digits.
	isMergeable bool
	// sourceNames are those of the FROM clause of a SELECT without grouping.
	sourceNames namespace
	// onlyItem is the unprojected value of a SELECT that has one column, and no aggregate or window.
	onlyItem *scalar.Expr
}

func (bound result) listValues() []*scalar.Expr {
	values := make([]*scalar.Expr, len(bound.columns))
	for index, column := range bound.columns {
		values[index] = column.Value
	}
	return values
}

// New returns a binder that stops with the error of ctx once that is done.
func New(ctx context.Context, options Options) *Binder {
	binder := &Binder{ctx: ctx, options: options, scalar: options.Scalar, itemDepths: map[*scalar.Expr]int{}}
	binder.viewContext = viewContext{catalog: options.Catalog, sessionResolver: options.Scalar.Resolver}
	binder.scalar.Resolver = scalar.ResolverFunc(binder.resolveExpression)
	return binder
}

// BindQuery binds a SELECT or a set operation. It ignores INTO.
func (binder *Binder) BindQuery(tree ast.SelectStatement) (*plan.Query, error) {
	bound, err := binder.bindQuery(scope{database: binder.options.Database}, tree)
	if err != nil {
		return nil, err
	}
	err = binder.traceTaint(bound.node, nil)
	return binder.finishQuery(bound), err
}

// BindInsertedQuery binds the query of INSERT ... SELECT. with is the statement's own WITH clause, or nil.
// A quotient in the select list keeps all of its digits, which its target column may hold.
func (binder *Binder) BindInsertedQuery(with *ast.With, tree ast.SelectStatement) (*plan.Query, error) {
	binder.options.DefaultLimit = nil
	outermost, err := scope{database: binder.options.Database}.addCommonTables(with)
	if err != nil {
		return nil, err
	}
	bound, err := binder.bindQuery(outermost, tree)
	if err != nil {
		return nil, err
	}
	binder.insertedNames = bound.sourceNames
	bound = binder.replaceGuardedColumns(bound, (*scalar.Expr).ExposeGuardDigits)
	err = binder.traceTaint(bound.node, nil)
	return binder.finishQuery(bound), err
}

// CheckUpsertColumn checks a name in a value of ON DUPLICATE KEY UPDATE, after BindInsertedQuery. It must be
// either a column of the written table, as isTargetColumn says, or one of the query's tables.
func (binder *Binder) CheckUpsertColumn(name *ast.ColName, isTargetColumn bool) error {
	switch source, err := binder.insertedNames.findColumn(name, clauseSelect); {
	case err != nil || source != nil && isTargetColumn:
		return newAmbiguousColumnError(name, clauseSelect)
	case source == nil && !isTargetColumn:
		return newUnknownColumnError(name, clauseSelect)
	}
	return nil
}

// replaceGuardedColumns replaces each column that has guard digits by a plain one with the value of convert(column).
func (binder *Binder) replaceGuardedColumns(bound result, convert func(*scalar.Expr) *scalar.Expr) result {
	project := &plan.Project{Input: bound.node}
	for index, column := range bound.columns {
		if column.Value.HasGuardDigits() {
			value := convert(column.Value)
			bound.node, bound.columns[index].Value = project, binder.allocateColumn(nil, value.Type)
			project.Slots, project.Values = append(project.Slots, bound.columns[index].Value.Index), append(project.Values, value)
		}
	}
	return bound
}

// bindTableQuery binds the query of a derived table, view or common table, and applies its column list.
func (binder *Binder) bindTableQuery(enclosing scope, tree ast.SQLNode, columnNames ast.Columns) (result, error) {
	bound, err := binder.bindQuery(enclosing, tree)
	if err != nil {
		return result{}, err
	} else if !bound.isMergeable {
		bound = binder.replaceGuardedColumns(bound, func(column *scalar.Expr) *scalar.Expr { return column })
	}
	return bound, binder.renameColumns(bound.columns, columnNames)
}

func (binder *Binder) finishQuery(bound result) *plan.Query {
	query := binder.query
	query.Root, query.Columns, query.SlotCount = bound.node, bound.columns, len(binder.slotOwners)
	return &query
}

// bindQuery takes an ast.SelectStatement or an *ast.ValuesStatement.
func (binder *Binder) bindQuery(enclosing scope, tree ast.SQLNode) (result, error) {
	if parenthesized, isParenthesized := tree.(*ast.ParenSelect); isParenthesized {
		return binder.bindQuery(enclosing, parenthesized.Select)
	}
	binder.queryDepth++
	defer func() { binder.queryDepth-- }()
	defer binder.enterQuery(tree)()
	switch err := binder.checkDepth(0); {
	case err != nil:
		return result{}, err
	case binder.ctx.Err() != nil:
		return result{}, binder.ctx.Err()
	case binder.queryDepth > MaxQueryDepth:
		return result{}, sqlerror.NewError(sqlerror.CodeNestingTooDeep, "Queries, views and common table expressions are nested more than %d deep", MaxQueryDepth)
	case len(binder.slotOwners) > MaxSlotCount:
		return result{}, sqlerror.NewError(sqlerror.CodeTooManyColumns, "The statement's tables and queries have more than %d columns in total", MaxSlotCount)
	}
	switch tree := tree.(type) {
	case *ast.Select:
		return binder.bindSelect(enclosing, tree)
	case *ast.SetOp:
		return binder.bindSetOperation(enclosing, tree, nil)
	case *ast.ValuesStatement:
		return binder.bindValues(enclosing, tree)
	default:
		return result{}, sqlerror.NewNotSupportedError("the query %s", ast.String(tree))
	}
}

// allocateSlots returns the first of count consecutive new slots. owner may be nil.
func (binder *Binder) allocateSlots(owner *Block, count int) int {
	for range count {
		binder.slotOwners = append(binder.slotOwners, owner)
	}
	return len(binder.slotOwners) - count
}

// allocateColumn returns a reference to a new slot.
func (binder *Binder) allocateColumn(owner *Block, columnType scalar.Type) *scalar.Expr {
	return scalar.NewColumn(binder.allocateSlots(owner, 1), columnType)
}

// allocateReference returns a reference to a new slot for value.ExposeGuardDigits().
func (binder *Binder) allocateReference(owner *Block, value *scalar.Expr) *scalar.Expr {
	return value.NewReference(binder.allocateSlots(owner, 1), value.Type.Nullable)
}

// enterBlock makes names resolve in block, until the returned function is called. With a nil block no column is visible.
func (binder *Binder) enterBlock(block *Block) (leaveBlock func()) {
	previous := binder.current
	binder.current = block
	return func() { binder.current = previous }
}

// bindConstant binds an expression that may contain neither columns nor subqueries. It returns nil for a nil source.
func (binder *Binder) bindConstant(source ast.Expr) (*scalar.Expr, error) {
	if source == nil {
		return nil, nil
	}
	defer binder.enterBlock(nil)()
	constant, err := binder.scalar.Bind(source)
	if err != nil {
		return nil, err
	}
	return constant.UnwrapWholeDouble(), nil
}

// bindLimit returns nil, or a Limit without an input. clause may be nil.
func (binder *Binder) bindLimit(clause *ast.Limit, countsAllRows bool) (_ *plan.Limit, err error) {
	isOutermost := binder.queryDepth == 1
	limit := &plan.Limit{IsOutermost: isOutermost, CountsAllRows: countsAllRows && isOutermost}
	if clause == nil {
		if !isOutermost || binder.options.DefaultLimit == nil {
			return nil, nil
		}
		limit.Count = binder.options.DefaultLimit
		return limit, nil
	}
	limit.Offset, err = binder.bindConstant(clause.Offset)
	if err == nil {
		limit.Count, err = binder.bindConstant(clause.Rowcount)
	}
	return limit, err
}

// addOrderAndLimit completes limit, which may be nil.
func addOrderAndLimit(node plan.Node, order []plan.SortKey, limit *plan.Limit) plan.Node {
	if len(order) > 0 {
		node = &plan.Sort{Input: node, Keys: order}
	}
	if limit == nil {
		return node
	}
	limit.Input = node
	return limit
}

// makeNullable returns a reference to the same slot as column whose type allows NULL.
func makeNullable(column *scalar.Expr) *scalar.Expr {
	if plan.GetSealedColumn(column) != nil {
		return column.WithColumnType(column.Type.WithNullable(true))
	}
	return column.NewReference(column.Index, true)
}
