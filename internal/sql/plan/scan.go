package plan

import (
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Table is one reference to a stored table.
type Table struct {
	Schema *table.Schema
	Alias  string
	// FirstSlot is the slot of the column with ordinal 0. KeySlot follows the columns, and holds the encoded primary key.
	FirstSlot, KeySlot int
	// Temporary is nil for a shared table.
	Temporary *TemporaryTable
	// AsOf is nil for the transaction's own snapshot.
	AsOf *scalar.Expr
	// SizeClass is ClassifySize of the row count at planning.
	SizeClass int
	// IsLocked is set by FOR UPDATE.
	IsLocked bool
	// IsShareLocked is set by FOR SHARE.
	IsShareLocked bool
	// IgnoredIndexes are excluded by an index hint.
	IgnoredIndexes []table.IndexID
}

// ClassifySize returns the binary logarithm of a row count, with one class for all small tables. It is the only
// statistic that planning uses. A cached plan is replaced when a class changes, so all nodes run the same plan at a
// height, and return rows in the same order even without ORDER BY.
func ClassifySize(rowCount uint64) int {
	const smallestClass = 4
	return max(bits.Len64(rowCount), smallestClass)
}

// NewKeyReference returns an expression for the encoded primary key. It is NULL where an outer join found no row.
func (source *Table) NewKeyReference() *scalar.Expr {
	return scalar.NewColumn(source.KeySlot, scalar.NewColumnType(&table.Column{
		Type: table.Type{Kind: table.TypeVarBinary, Length: table.MaxKeyLength}, Nullable: true,
	}))
}

// NewColumnReference returns an expression for the column with the given ordinal.
func (source *Table) NewColumnReference(ordinal int) *scalar.Expr {
	return scalar.NewColumn(source.FirstSlot+ordinal, scalar.NewColumnType(&source.Schema.Columns[ordinal]))
}

// HasColumnSlot reports whether slot holds one of the table's columns.
func (source *Table) HasColumnSlot(slot int) bool {
	return slot >= source.FirstSlot && slot < source.KeySlot
}

// Scan produces the rows of a stored table that are in one of Paths and satisfy Conditions.
type Scan struct {
	Table *Table
	// Paths is not empty. If all have the same index, the rows are in its order.
	Paths     []IndexPath
	IsReverse bool
	// IsUnordered marks a full scan of the primary index that may produce its rows in another order.
	IsUnordered bool
	Conditions  []*scalar.Expr
	// Rechecks are the conditions that Paths enforce. They are evaluated only if a value has no exact key.
	Rechecks []*scalar.Expr
}

// NewFullScan returns a scan of all rows in primary key order.
func NewFullScan(source *Table) *Scan {
	return &Scan{Table: source, Paths: []IndexPath{NewIndexPath(source.Schema, source.Schema.GetIndex(table.PrimaryIndex))}}
}

// FindDrivingScan returns the scan whose rows reach node in their order, through filters, projections and joins, or nil.
func FindDrivingScan(node Node) *Scan {
	switch node := node.(type) {
	case *Scan:
		return node
	case *Filter, *Project, *Join:
		return FindDrivingScan(node.GetParts().Inputs[0])
	default:
		return nil
	}
}

// HasOneIndex reports whether all paths use the same index.
func (scan *Scan) HasOneIndex() bool {
	return !slices.ContainsFunc(scan.Paths, func(path IndexPath) bool { return path.Index != scan.Paths[0].Index })
}

// GetParts implements Node.
func (scan *Scan) GetParts() Parts {
	parts := Parts{
		Expressions: slices.Concat(scan.Conditions, scan.Rechecks),
		Slots:       listSlotRange(scan.Table.FirstSlot, len(scan.Table.Schema.Columns)+1),
	}
	for _, path := range scan.Paths {
		for _, list := range path.Prefix {
			parts.Expressions = append(parts.Expressions, list.Values...)
			if list.Source != nil {
				parts.Inputs = append(parts.Inputs, list.Source)
			}
		}
		parts.Expressions = path.appendBoundValues(parts.Expressions)
	}
	return parts
}

// IndexPath restricts the leading columns of an index to lists of values, and the next column to a range.
type IndexPath struct {
	Index *table.Index
	// Ordinals are the columns of an index entry: the index's, then for a secondary index the primary key's.
	Ordinals     []int
	Prefix       []ValueList
	Lower, Upper Bound
	// Like is nil, or a LIKE condition whose pattern gives the range in place of Lower and Upper.
	Like *scalar.Expr
}

// NewIndexPath returns a path that covers all of index.
func NewIndexPath(schema *table.Schema, index *table.Index) IndexPath {
	path := IndexPath{Index: index, Ordinals: index.Ordinals()}
	if index.ID != table.PrimaryIndex {
		path.Ordinals = slices.Concat(path.Ordinals, schema.GetIndex(table.PrimaryIndex).Ordinals())
	}
	return path
}

// WithRange returns the path with the given bounds or, if there are none, with like.
func (path IndexPath) WithRange(lower, upper Bound, like *scalar.Expr) IndexPath {
	path.Lower, path.Upper = lower, upper
	if !path.HasRange() {
		path.Like = like
	}
	return path
}

// ListValues returns the expressions from which the path's keys are computed.
func (path *IndexPath) ListValues() (values []*scalar.Expr) {
	for _, list := range path.Prefix {
		values = append(values, list.Values...)
	}
	return appendNonNil(path.appendBoundValues(values), path.Like)
}

// IsTruncated reports whether the index has only a prefix of the column at position.
func (path *IndexPath) IsTruncated(position int) bool {
	return position < len(path.Index.PrefixLengths) && path.Index.PrefixLengths[position] > 0
}

// HasRange reports whether the column after the prefix is restricted.
func (path *IndexPath) HasRange() bool {
	return path.Lower.Value != nil || path.Upper.Value != nil || path.Like != nil
}

// IsFullScan reports whether the path restricts nothing.
func (path *IndexPath) IsFullScan() bool { return len(path.Prefix) == 0 && !path.HasRange() }

// HasUniqueLookups reports whether each combination of the prefix's values selects at most one row.
func (path *IndexPath) HasUniqueLookups() bool {
	return path.Index.Unique && len(path.Prefix) >= len(path.Index.Columns) &&
		!slices.ContainsFunc(path.Prefix, func(list ValueList) bool { return list.MatchesNull })
}

// IsSingleRow reports whether the path selects at most one row.
func (path *IndexPath) IsSingleRow() bool {
	return path.HasUniqueLookups() && !slices.ContainsFunc(path.Prefix, func(list ValueList) bool { return !list.IsSingleValue() })
}

// ValueList has the values that one column may equal.
type ValueList struct {
	Values []*scalar.Expr
	// Source is nil, or a subquery for each of whose rows Values are evaluated.
	Source Node
	// MatchesNull says that a NULL value selects the rows that have NULL, as in IS NULL.
	MatchesNull bool
	// IsApproximate says that one value can equal several values of the column, as a DOUBLE can for a BIGINT.
	IsApproximate bool
}

// IsSingleValue reports whether the list fixes its column.
func (list *ValueList) IsSingleValue() bool {
	return len(list.Values) == 1 && list.Source == nil && !list.IsApproximate
}

// Bound is one end of a range. Value is nil if the range has no such end.
type Bound struct {
	Value       *scalar.Expr
	IsInclusive bool
	// Alternatives are other bounds of the same end, of which the narrowest applies. Their conditions still filter the rows.
	Alternatives []Bound
}

// ListAll returns the bound and its alternatives, or nothing if the range has no such end.
func (bound Bound) ListAll() []Bound {
	if bound.Value == nil {
		return nil
	}
	return append([]Bound{{Value: bound.Value, IsInclusive: bound.IsInclusive}}, bound.Alternatives...)
}

func (path *IndexPath) appendBoundValues(values []*scalar.Expr) []*scalar.Expr {
	for _, bound := range append(path.Lower.ListAll(), path.Upper.ListAll()...) {
		values = append(values, bound.Value)
	}
	return values
}

// HasLock reports whether FOR UPDATE or FOR SHARE applies.
func (source *Table) HasLock() bool { return source.IsLocked || source.IsShareLocked }
