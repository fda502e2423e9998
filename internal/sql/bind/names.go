package bind

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// aliasQualifier marks a name as an alias of a select list. A printed view has it where a column that was added later
// would hide the alias.
const aliasQualifier = "<select list>"

// namedTable is a table of a FROM clause. database is empty for a derived table.
type namedTable struct {
	database, alias string
	columns         []plan.Column
	// source is nil unless the FROM clause has a table name for it.
	source *ast.AliasedTableExpr
	// hiddenNames are those of the columns that hideAddedColumns removed.
	hiddenNames []string
}

func (named *namedTable) matchesQualifier(qualifier ast.TableName) bool {
	return isSameName(named.alias, qualifier.Name.String()) && (qualifier.DbQualifier.IsEmpty() || isSameName(named.database, qualifier.DbQualifier.String()))
}

// namespace holds the names that a part of a FROM clause defines.
type namespace struct {
	tables []namedTable
	// columns are those that * and unqualified names see. A column of USING appears once.
	columns []plan.Column
}

func (names namespace) concatenate(later namespace) namespace {
	return namespace{tables: slices.Concat(names.tables, later.tables), columns: slices.Concat(names.columns, later.columns)}
}

// makeNullable returns the names as they appear outside an outer join that can replace their row by NULLs.
func (names namespace) makeNullable() namespace {
	convertColumns := func(columns []plan.Column) []plan.Column {
		columns = slices.Clone(columns)
		for index := range columns {
			columns[index].Value = makeNullable(columns[index].Value)
		}
		return columns
	}
	converted := namespace{tables: slices.Clone(names.tables), columns: convertColumns(names.columns)}
	for index := range converted.tables {
		converted.tables[index].columns = convertColumns(converted.tables[index].columns)
	}
	return converted
}

// listColumns returns the columns of qualifier.*, or of * if qualifier is empty.
func (names namespace) listColumns(qualifier ast.TableName) (columns []plan.Column) {
	if qualifier.IsEmpty() {
		return names.columns
	}
	for _, named := range names.tables {
		if !named.matchesQualifier(qualifier) {
			continue
		} else if columns == nil {
			columns = named.columns
		} else {
			columns = slices.Concat(columns, named.columns)
		}
	}
	return columns
}

// findColumn returns nil if no column has the name.
func (names namespace) findColumn(name *ast.ColName, current clause) (found *plan.Column, _ error) {
	candidates := names.listColumns(name.Qualifier)
	for index := range candidates {
		if !isSameName(candidates[index].Name, name.Name.String()) {
			continue
		} else if found != nil {
			return nil, newAmbiguousColumnError(name, current)
		}
		found = &candidates[index]
	}
	return found, nil
}

func (names namespace) hasHiddenColumn(name *ast.ColName) bool {
	return name.Qualifier.IsEmpty() && slices.ContainsFunc(names.tables, func(named namedTable) bool {
		return slices.ContainsFunc(named.hiddenNames, func(hidden string) bool { return isSameName(hidden, name.Name.String()) })
	})
}

func isSameName(left, right string) bool {
	return len(left) == len(right) && (left == right || table.FoldName(left) == table.FoldName(right))
}

func formatColumnName(name *ast.ColName) string {
	parts := []string{name.Qualifier.DbQualifier.String(), name.Qualifier.Name.String(), name.Name.String()}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ".")
}

func newUnknownColumnError(name *ast.ColName, current clause) error {
	return sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in '%s'", formatColumnName(name), current)
}

func newAmbiguousColumnError(name *ast.ColName, current clause) error {
	return sqlerror.NewError(sqlerror.CodeAmbiguousColumn, "Column '%s' in %s is ambiguous", formatColumnName(name), current)
}

// resolveExpression is the scalar.Resolver of a statement.
func (binder *Binder) resolveExpression(source ast.Expr) (*scalar.Expr, error) {
	if err := cmp.Or(binder.ctx.Err(), binder.countViewNode()); err != nil {
		return nil, err
	}
	if binder.sessionResolver != nil {
		if resolved, err := binder.sessionResolver.Resolve(source); err != nil {
			return nil, err
		} else if resolved != nil {
			binder.observeSessionNode(resolved)
			return resolved, nil
		}
	}
	block := binder.current
	if name, isColumn := source.(*ast.ColName); isColumn {
		if block == nil {
			return nil, newUnknownColumnError(name, clauseSelect)
		}
		return block.resolveColumn(name)
	}
	var bindSource func(*Block, ast.Expr) (*scalar.Expr, error)
	switch call, isCall := source.(*ast.FuncExpr); {
	case isCall && call.Over != nil:
		bindSource = (*Block).bindWindowCall
	case isCall && call.Name.EqualString("grouping"):
		bindSource = (*Block).bindGroupingCall
	case isCall && call.Name.EqualString(anyValueName) && len(call.Exprs) == 1:
		bindSource = (*Block).bindAnyValue
	case isCall && call.Name.EqualString(plan.NameIsReadable):
		bindSource = (*Block).bindReadabilityTest
	case isCall && call.Name.EqualString(plan.NameDisclose):
		bindSource = (*Block).bindDisclosure
	case scalar.IsAggregate(source):
		bindSource = (*Block).bindAggregate
	case isSubqueryExpression(source):
		bindSource = (*Block).bindSubqueryExpression
	default:
		return nil, nil
	}
	if block == nil {
		return nil, sqlerror.NewNotSupportedError("%s where a constant is expected", ast.String(source))
	}
	return bindSource(block, source)
}

// resolveColumn searches the block and then the enclosing ones.
func (block *Block) resolveColumn(name *ast.ColName) (*scalar.Expr, error) {
	for searched := block; searched != nil; searched = searched.scope.outer {
		isOuterReference := searched != block
		value, err := searched.findName(name, block)
		if err != nil {
			return nil, err
		} else if value == nil {
			continue
		}
		// Whether the block aggregates is not known yet. If it does and has no rows, its columns are NULL.
		if value.IsColumn() && searched.clause.followsGrouping() && (isOuterReference || searched.clause == clauseHaving) {
			value = makeNullable(value)
		}
		return value, nil
	}
	return nil, newUnknownColumnError(name, block.clause)
}

// findName returns nil if the name has no meaning in this block. HAVING sees only the select list and GROUP BY.
// Elsewhere a table's column hides an alias of the select list.
// The name occurs in origin.
func (block *Block) findName(name *ast.ColName, origin *Block) (*scalar.Expr, error) {
	isOuterReference := origin != block
	if block.clause == clauseHaving && !isOuterReference && block.aggregateDepth == 0 {
		return block.findHavingName(name)
	}
	seesAliases := block.clause == clauseGroup || block.clause.followsGrouping() && (block.clause != clauseSelect || isOuterReference)
	recorder := block.binder.recorder
	switch column, err := block.visible.findColumn(name, block.clause); {
	case block.binder.isInView && name.Qualifier.Name.String() == aliasQualifier:
		recorder.recordText(name, quoteName(name.Name.String()))
		name = &ast.ColName{Name: name.Name}
	case column == nil && err == nil && !block.visible.hasHiddenColumn(name):
	case column == nil && err == nil, block.binder.hasQualifiedColumns && name.Qualifier.IsEmpty():
		// If the name turns out to be an outer column, recordColumn replaces this text.
		recorder.recordText(name, quoteName(aliasQualifier, name.Name.String()))
	case err != nil:
		return nil, err
	default:
		return column.Value, recorder.recordColumn(name, column, origin, block)
	}
	if seesAliases {
		return block.findItem(name)
	}
	return nil, nil
}

func (block *Block) findHavingName(name *ast.ColName) (*scalar.Expr, error) {
	var grouped *scalar.Expr
	for _, column := range block.listColumnsNamed(name) {
		if !slices.ContainsFunc(block.groupKeys, func(key *scalar.Expr) bool { return scalar.Equal(key, column) }) {
			continue
		} else if grouped != nil {
			return nil, newAmbiguousColumnError(name, clauseHaving)
		}
		grouped = column
	}
	if grouped != nil {
		return grouped, block.binder.recorder.recordQualifiedName(name, grouped, block)
	}
	return block.findItem(name)
}

// listColumnsNamed returns the columns of all tables that match name, even those that USING hides.
func (block *Block) listColumnsNamed(name *ast.ColName) (columns []*scalar.Expr) {
	for _, named := range block.visible.tables {
		for _, column := range named.columns {
			if isSameName(column.Name, name.Name.String()) && (name.Qualifier.IsEmpty() || named.matchesQualifier(name.Qualifier)) {
				columns = append(columns, column.Value)
			}
		}
	}
	return columns
}

// findItem returns the value of the select list's element with the name, or else of one that renames a column with the name.
func (block *Block) findItem(name *ast.ColName) (*scalar.Expr, error) {
	found, err := block.findUniqueItem(name, func(item selectItem) bool {
		return name.Qualifier.IsEmpty() && isSameName(item.Name, name.Name.String())
	})
	if found == nil && err == nil {
		columns := block.listColumnsNamed(name)
		found, err = block.findUniqueItem(name, func(item selectItem) bool {
			return slices.ContainsFunc(columns, func(column *scalar.Expr) bool { return scalar.Equal(column, item.Value) })
		})
	}
	if found == nil {
		return nil, err
	} else if err := block.binder.recorder.recordQualifiedName(name, found.Value, block); err != nil {
		return nil, err
	}
	return block.referToItem(found)
}

func (block *Block) findUniqueItem(name *ast.ColName, isMatch func(selectItem) bool) (found *selectItem, _ error) {
	for index, item := range block.items {
		switch {
		case !isMatch(item):
		case found == nil:
			found = &block.items[index]
		case !scalar.Equal(found.Value, item.Value):
			return nil, newAmbiguousColumnError(name, block.clause)
		}
		// As in MySQL, the first alias of an expression that is not a column ends the search.
		if found != nil && found.Table == "" {
			break
		}
	}
	return found, nil
}

// referToItem returns the value of item, unless that is not yet computed in the current clause.
func (block *Block) referToItem(item *selectItem) (*scalar.Expr, error) {
	item.Value.Walk(func(*scalar.Expr) bool {
		block.binder.copiedNodeCount++
		return true
	})
	slots := plan.CollectReadSlots(item.Value)
	hasAggregate, hasWindowCall := slots.Intersects(block.aggregateSlots), slots.Intersects(block.windowSlots)
	switch {
	case block.binder.copiedNodeCount > MaxCopiedNodeCount:
		return nil, sqlerror.NewError(sqlerror.CodeNestingTooDeep, "The references to aliases expand to more than %d operators", MaxCopiedNodeCount)
	case block.clause == clauseGroup && (hasAggregate || hasWindowCall):
		return nil, sqlerror.NewError(sqlerror.CodeWrongGroupKey, "Can't group on '%s'", item.Name)
	case hasWindowCall && (block.clause == clauseHaving || block.aggregateDepth > 0 || block.isInWindowCall):
		return nil, sqlerror.NewError(sqlerror.CodeInvalidWindowAliasUse, "You cannot use the alias '%s' of an expression containing a window function in this context", item.Name)
	}
	if addedDepth := block.binder.itemDepths[item.Value]; addedDepth > 0 {
		return item.Value, block.binder.checkDepth(addedDepth)
	}
	return item.Value, nil
}

func findValue(values []*scalar.Expr, value *scalar.Expr) int {
	return slices.IndexFunc(values, func(candidate *scalar.Expr) bool { return scalar.Equal(candidate, value) })
}
