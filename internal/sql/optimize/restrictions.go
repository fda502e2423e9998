package optimize

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// columnRestriction is what a conjunction says about one column. Each condition is nil if its part is absent.
type columnRestriction struct {
	list          plan.ValueList
	listCondition *scalar.Expr
	// source describes list.Source.
	source estimate

	lower, upper                   plan.Bound
	lowerCondition, upperCondition *scalar.Expr
	like                           *scalar.Expr
}

// countValues estimates the length of the list.
func (restricted *columnRestriction) countValues() float64 {
	if restricted.list.Source != nil {
		return max(restricted.source.rowCount, 2)
	}
	return float64(len(restricted.list.Values))
}

// restrictions collects the comparisons of a table's columns with values that are known before it is read.
type restrictions struct {
	firstSlot int
	columns   []table.Column
	// isKnownSlot is true for the slots that the values may read.
	isKnownSlot func(slot int) bool
	// findSource is nil if subqueries cannot give values.
	findSource func(condition *scalar.Expr) *valueSource
	byOrdinal  map[int]columnRestriction
}

// newRestrictions takes the slots of all other tables as known.
func newRestrictions(firstSlot int, columns []table.Column) restrictions {
	return restrictions{firstSlot: firstSlot, columns: columns, isKnownSlot: func(slot int) bool { return slot < firstSlot || slot >= firstSlot+len(columns) }}
}

// collect returns the restrictions of conditions alone.
func (found restrictions) collect(conditions []*scalar.Expr) restrictions {
	found.byOrdinal = map[int]columnRestriction{}
	for _, condition := range conditions {
		found.addCondition(condition)
	}
	return found
}

// isRangeOperator reports whether a binary comparison with op selects one range of values.
func isRangeOperator(op scalar.Op) bool {
	return op >= scalar.OpEqual && op <= scalar.OpNullSafeEqual && op != scalar.OpNotEqual
}

func (found restrictions) addCondition(condition *scalar.Expr) {
	arguments := condition.Args
	switch {
	case isRangeOperator(condition.Op):
		found.addComparison(condition, condition.Op, arguments[0], arguments[1:])
		found.addComparison(condition, condition.Op.Mirror(), arguments[1], arguments[:1])
	case condition.Op == scalar.OpIn || condition.Op == scalar.OpBetween || condition.Op == scalar.OpLike:
		found.addComparison(condition, condition.Op, arguments[0], arguments[1:])
	case condition.Op == scalar.OpIsNull && found.isColumn(arguments[0]):
		list := plan.ValueList{Values: []*scalar.Expr{scalar.NewLiteral(table.Value{})}, MatchesNull: true}
		found.addList(arguments[0], columnRestriction{list: list, listCondition: condition})
	case plan.GetSubquery(condition) != nil && found.findSource != nil:
		found.addSource(condition, found.findSource(condition))
	}
}

func (found restrictions) addSource(condition *scalar.Expr, source *valueSource) {
	if source == nil || !found.canUseIndex(source.Equality, source.Probe) {
		return
	} else if !source.isExact {
		condition = source.Equality
	}
	list := plan.ValueList{Values: []*scalar.Expr{source.Build}, Source: source.node, IsApproximate: isApproximate(source.Equality, source.Probe)}
	found.addList(source.Probe, columnRestriction{list: list, listCondition: condition, source: source.estimate})
}

func (found restrictions) isColumn(operand *scalar.Expr) bool {
	return operand.Op == scalar.OpColumn && operand.Index >= found.firstSlot && operand.Index < found.firstSlot+len(found.columns)
}

func (found restrictions) canUseIndex(comparison, column *scalar.Expr) bool {
	// Strings that start with the same bytes start with the same key under every collation. Django sends LIKE BINARY.
	if comparison.Op == scalar.OpLike && comparison.Comparator().Collation.IsByteOrder() && column.Type.IsCharacterString() {
		return found.isColumn(column)
	}
	return found.isColumn(column) && comparison.Comparator().CanUseIndex(&found.columns[column.Index-found.firstSlot].Type)
}

// isApproximate reports whether different values of column can equal the same operand of comparison.
func isApproximate(comparison, column *scalar.Expr) bool {
	return comparison.Comparator().IsApproximate() && (column.Type.Kind == table.TypeBit || column.Type.ExceedsDoubleDigits())
}

// addComparison handles `column operator values`.
func (found restrictions) addComparison(condition *scalar.Expr, operator scalar.Op, column *scalar.Expr, values []*scalar.Expr) {
	if !found.canUseIndex(condition, column) || slices.ContainsFunc(values, func(value *scalar.Expr) bool { return !isKeyValue(value) || !readsOnly(value, found.isKnownSlot) }) {
		return
	}
	ordinal := column.Index - found.firstSlot
	restricted := found.byOrdinal[ordinal]
	switch operator {
	case scalar.OpLike:
		restricted.like = condition
	case scalar.OpBetween:
		// Both ends take the first position, because the condition counts as enforced.
		restricted.lower, restricted.lowerCondition = combineBounds(plan.Bound{Value: values[0], IsInclusive: true}, restricted.lower), condition
		restricted.upper, restricted.upperCondition = combineBounds(plan.Bound{Value: values[1], IsInclusive: true}, restricted.upper), condition
	case scalar.OpGreater, scalar.OpGreaterOrEqual:
		restricted.lower = combineBounds(restricted.lower, plan.Bound{Value: values[0], IsInclusive: operator == scalar.OpGreaterOrEqual})
		restricted.lowerCondition = cmp.Or(restricted.lowerCondition, condition)
	case scalar.OpLess, scalar.OpLessOrEqual:
		restricted.upper = combineBounds(restricted.upper, plan.Bound{Value: values[0], IsInclusive: operator == scalar.OpLessOrEqual})
		restricted.upperCondition = cmp.Or(restricted.upperCondition, condition)
	default:
		list := plan.ValueList{Values: values, MatchesNull: operator == scalar.OpNullSafeEqual, IsApproximate: isApproximate(condition, column)}
		found.addList(column, columnRestriction{list: list, listCondition: condition})
		return
	}
	found.byOrdinal[ordinal] = restricted
}

// combineBounds returns the first of two bounds that exists, with up to maxAlternativeCount others.
func combineBounds(first, second plan.Bound) plan.Bound {
	const maxAlternativeCount = 7
	bounds := append(first.ListAll(), second.ListAll()...)
	if len(bounds) > 1 {
		bounds[0].Alternatives = bounds[1:min(len(bounds), 1+maxAlternativeCount)]
	}
	return bounds[0]
}

// addList keeps the shortest list of a column.
func (found restrictions) addList(column *scalar.Expr, added columnRestriction) {
	ordinal := column.Index - found.firstSlot
	if restricted := found.byOrdinal[ordinal]; restricted.listCondition == nil || added.countValues() < restricted.countValues() {
		restricted.list, restricted.listCondition, restricted.source = added.list, added.listCondition, added.source
		found.byOrdinal[ordinal] = restricted
	}
}

// maxCombinationCount limits the product of the lengths of a path's lists, unless only one has several values.
// The conditions on the remaining columns filter the rows instead.
const maxCombinationCount = 1 << 14

// buildPath restricts as many leading columns of index as possible. enforced are the conditions that hold for each row of the path.
func (found restrictions) buildPath(schema *table.Schema, index *table.Index, maxKeyCount float64) (path plan.IndexPath, enforced []*scalar.Expr) {
	path = plan.NewIndexPath(schema, index)
	keyCount, hasSource := 1.0, false
	for _, ordinal := range path.Ordinals {
		restricted := found.byOrdinal[ordinal]
		count, isSource := restricted.countValues(), restricted.list.Source != nil
		if path.HasUniqueLookups() {
			break
		} else if restricted.listCondition == nil || count > 1 && keyCount > 1 && (isSource || hasSource || count*keyCount > maxKeyCount) {
			return path.WithRange(restricted.lower, restricted.upper, restricted.like), appendBoundConditions(enforced, restricted.lowerCondition, restricted.upperCondition)
		}
		path.Prefix, enforced = append(path.Prefix, restricted.list), append(enforced, restricted.listCondition)
		keyCount, hasSource = keyCount*count, hasSource || isSource
	}
	return path, enforced
}

func appendBoundConditions(conditions []*scalar.Expr, lower, upper *scalar.Expr) []*scalar.Expr {
	if lower != nil {
		conditions = append(conditions, lower)
	}
	if upper != nil && upper != lower {
		conditions = append(conditions, upper)
	}
	return conditions
}

// KeyLookup finds rows by a whole primary or unique key.
type KeyLookup struct {
	Path plan.IndexPath
	// Residual are the conditions that the key does not enforce.
	Residual []*scalar.Expr
}

// FindKeyLookup returns nil unless conditions equate each column of a unique index of source with one or more values
// that read only known slots. It prefers one row to several, and then the primary key.
func FindKeyLookup(source *plan.Table, conditions []*scalar.Expr, isKnownSlot func(slot int) bool) (best *KeyLookup) {
	found := restrictions{firstSlot: source.FirstSlot, columns: source.Schema.Columns, isKnownSlot: isKnownSlot}.collect(conditions)
	for _, index := range source.Schema.ListIndexes() {
		path, enforced := found.buildPath(source.Schema, index, maxCombinationCount)
		if path.HasUniqueLookups() && index.PrefixLengths == nil && (best == nil || path.IsSingleRow() && !best.Path.IsSingleRow()) {
			best = &KeyLookup{Path: path, Residual: removeConditions(conditions, enforced)}
		}
	}
	return best
}

func removeConditions(conditions, removed []*scalar.Expr) []*scalar.Expr {
	_, remaining := partitionConditions(conditions, func(condition *scalar.Expr) bool { return slices.Contains(removed, condition) })
	return remaining
}
