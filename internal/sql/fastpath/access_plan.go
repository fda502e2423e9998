package fastpath

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/proof/table"
)

// access finds the rows of one table that satisfy its filters.
type access struct {
	compile.Table
	indexPath
	filters []expr.Node
	// boundFilters are the conjuncts behind lower and upper. They apply only if a bound had to be rounded.
	boundFilters []expr.Node
	// columns are decoded and recorded as read.
	columns table.ColumnSet
	// parallelQuery is set for the first table of a query that may scan it in parallel.
	parallelQuery *selectPlan
}

// indexPath restricts the leading columns of an index by equalities, and the next one by a list or a range.
type indexPath struct {
	index *table.Index
	// keyOrdinals are the columns of an index entry: the index's, then for a secondary index the primary key's.
	keyOrdinals  []int
	equalities   []restriction
	list         restriction
	lower, upper *restriction
}

// restriction compares a column with a value that is known before its table is read.
type restriction struct {
	operator expr.Operator
	values   []expr.Node // one, except for OpIn
	// filterIndex is the index of the conjunct in access.filters.
	filterIndex int
}

var mirroredOperators = map[expr.Operator]expr.Operator{
	expr.OpEqual: expr.OpEqual, expr.OpLess: expr.OpGreater, expr.OpGreater: expr.OpLess,
	expr.OpLessOrEqual: expr.OpGreaterOrEqual, expr.OpGreaterOrEqual: expr.OpLessOrEqual,
}

// listRestrictions returns the restrictions in the filters by ordinal.
func (planner *planner) listRestrictions(accessed *access) map[int][]restriction {
	tableIndex, restrictions := planner.findTable(accessed.FirstSlot), map[int][]restriction{}
	addRestriction := func(column expr.Node, found restriction) {
		isKnown := !slices.ContainsFunc(found.values, func(value expr.Node) bool { return planner.findLastTable(&value) >= tableIndex })
		// The key of a FLOAT has another encoding than that of the DOUBLE that it is compared with.
		if isKnown && column.Operator == expr.OpColumn && planner.findTable(column.Slot) == tableIndex &&
			column.Column.Type.Kind != table.TypeFloat && column.Column.Type.Kind != table.TypeDouble {
			ordinal := column.Slot - accessed.FirstSlot
			restrictions[ordinal] = append(restrictions[ordinal], found)
		}
	}
	for filterIndex, filter := range accessed.filters {
		mirrored, isComparison := mirroredOperators[filter.Operator]
		if isComparison || filter.Operator == expr.OpIn {
			addRestriction(filter.Operands[0], restriction{filter.Operator, filter.Operands[1:], filterIndex})
		}
		if isComparison {
			addRestriction(filter.Operands[1], restriction{mirrored, filter.Operands[:1], filterIndex})
		}
	}
	return restrictions
}

func newIndexPath(schema *table.Schema, index *table.Index, restrictions map[int][]restriction) indexPath {
	path := indexPath{index: index, keyOrdinals: index.Ordinals()}
	if index.ID != table.PrimaryIndex {
		path.keyOrdinals = slices.Concat(path.keyOrdinals, schema.GetIndex(table.PrimaryIndex).Ordinals())
	}
	for _, ordinal := range path.keyOrdinals {
		findRestriction := func(operators ...expr.Operator) *restriction {
			for _, candidate := range restrictions[ordinal] {
				if slices.Contains(operators, candidate.operator) {
					return &candidate
				}
			}
			return nil
		}
		if equality := findRestriction(expr.OpEqual); equality != nil {
			path.equalities = append(path.equalities, *equality)
			continue
		}
		if list := findRestriction(expr.OpIn); list != nil {
			path.list = *list
		} else {
			path.lower, path.upper = findRestriction(expr.OpGreater, expr.OpGreaterOrEqual), findRestriction(expr.OpLess, expr.OpLessOrEqual)
		}
		break
	}
	return path
}

// countFixedColumns returns the number of leading columns that each lookup of the path fixes.
func (path *indexPath) countFixedColumns() int {
	return len(path.equalities) + min(len(path.list.values), 1)
}

// usesFilter reports whether the fixed columns already enforce the filter with the given index.
func (path *indexPath) usesFilter(index int) bool {
	return len(path.list.values) > 0 && path.list.filterIndex == index ||
		slices.ContainsFunc(path.equalities, func(equality restriction) bool { return equality.filterIndex == index })
}

func (path *indexPath) hasUniqueLookups() bool {
	return path.index.Unique && path.countFixedColumns() >= len(path.index.Columns)
}

func (path *indexPath) hasPrimaryKeyLookups() bool {
	return path.index.ID == table.PrimaryIndex && path.hasUniqueLookups()
}

func (path *indexPath) isSingleRow() bool {
	return path.index.Unique && len(path.equalities) >= len(path.index.Columns)
}

func (path *indexPath) isFullScan() bool {
	return path.countFixedColumns() == 0 && path.lower == nil && path.upper == nil
}

// matchOrder reports whether a scan of the path yields the first table's rows in the given order.
func (path *indexPath) matchOrder(order []orderKey) (isOrdered, isReverse bool) {
	fixed, remaining := path.keyOrdinals[:len(path.equalities)], path.keyOrdinals[len(path.equalities):]
	position := 0
	for _, key := range order {
		if slices.Contains(fixed, key.slot) {
			continue
		}
		if position == len(remaining) || remaining[position] != key.slot || position > 0 && key.isDescending != isReverse {
			return false, false
		}
		position, isReverse = position+1, key.isDescending
	}
	return true, isReverse
}

// computeScore ranks paths without statistics: unique lookups, then more fixed columns, then a range, then the order.
func (path *indexPath) computeScore(order []orderKey) (score int) {
	isOrdered, _ := path.matchOrder(order)
	for _, criterion := range []struct {
		isMet  bool
		weight int
	}{
		{path.isSingleRow(), 4096}, {path.hasPrimaryKeyLookups(), 2048}, {path.hasUniqueLookups(), 1024},
		{true, 8 * path.countFixedColumns()}, {path.lower != nil, 2}, {path.upper != nil, 2}, {isOrdered, 1},
	} {
		if criterion.isMet {
			score += criterion.weight
		}
	}
	return score
}

// choosePath sets the path of an access from its filters. It refuses a full scan if the general path,
// which understands more predicates, might find an index.
func (planner *planner) choosePath(accessed *access, order []orderKey) error {
	restrictions, bestScore := planner.listRestrictions(accessed), -1
	leadingColumns := collectLeadingColumns(accessed.Schema)
	for _, index := range accessed.Schema.ListIndexes() {
		path := newIndexPath(accessed.Schema, index, restrictions)
		if score := path.computeScore(order); score > bestScore && index.PrefixLengths == nil {
			accessed.indexPath, bestScore = path, score
		}
	}
	if accessed.isFullScan() && slices.ContainsFunc(accessed.filters, func(filter expr.Node) bool { return filter.CollectColumns().Intersects(leadingColumns) }) {
		return errUnsupported
	}
	return nil
}

// collectLeadingColumns returns the first column of each index.
func collectLeadingColumns(schema *table.Schema) (columns table.ColumnSet) {
	for _, index := range schema.ListIndexes() {
		columns = columns.With(index.Columns[0])
	}
	return columns
}

// dropEnforcedFilters removes the filters that the path enforces. It invalidates restriction.filterIndex.
func (accessed *access) dropEnforcedFilters() {
	var remaining []expr.Node
	for index, filter := range accessed.filters {
		if accessed.lower != nil && accessed.lower.filterIndex == index || accessed.upper != nil && accessed.upper.filterIndex == index {
			accessed.boundFilters = append(accessed.boundFilters, filter)
		} else if !accessed.usesFilter(index) {
			remaining = append(remaining, filter)
		}
	}
	accessed.filters = remaining
}
