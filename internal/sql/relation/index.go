package relation

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Index describes an ordered index to the planner.
type Index struct {
	Name    string
	Unique  bool
	Columns sql.Schema

	stored *table.Index // nil for an index of a virtual table
}

var _ sql.OrderedIndex = (*Index)(nil)

func newIndex(definition *Definition, stored *table.Index) *Index {
	index := &Index{Name: stored.Name, Unique: stored.Unique, stored: stored}
	for _, ordinal := range stored.Ordinals() {
		index.Columns = append(index.Columns, definition.Columns[ordinal])
	}
	return index
}

// ID implements sql.Index.
func (index *Index) ID() string { return index.Name }

// Database implements sql.Index.
func (index *Index) Database() string { return index.Columns[0].DatabaseSource }

// Table implements sql.Index.
func (index *Index) Table() string { return index.Columns[0].Source }

// IsUnique implements sql.Index.
func (index *Index) IsUnique() bool { return index.Unique }

// IsSpatial implements sql.Index.
func (*Index) IsSpatial() bool { return false }

// IsFullText implements sql.Index.
func (*Index) IsFullText() bool { return false }

// IsVector implements sql.Index.
func (*Index) IsVector() bool { return false }

// IsGenerated implements sql.Index.
func (*Index) IsGenerated() bool { return false }

// IndexType implements sql.Index.
func (*Index) IndexType() string { return "BTREE" }

// CanSupport implements sql.Index. It declines a range that restricts later columns but
// not the first, because reading the whole index is slower than reading the table.
func (*Index) CanSupport(_ *sql.Context, ranges ...sql.Range) bool {
	return !slices.ContainsFunc(ranges, func(candidate sql.Range) bool {
		columnRanges, _ := candidate.(sql.MySQLRange)
		return slices.IndexFunc(columnRanges, func(column sql.MySQLRangeColumnExpr) bool { return column.Type() != sql.RangeType_All }) > 0
	})
}

// CanSupportOrderBy implements sql.Index. It concerns vector distances only.
func (*Index) CanSupportOrderBy(sql.Expression) bool { return false }

// CoversColumns implements sql.Index.
func (*Index) CoversColumns([]string) bool { return false }

// Comment implements sql.Index.
func (index *Index) Comment() string {
	if index.stored == nil {
		return ""
	}
	return index.stored.Comment
}

// PrefixLengths implements sql.Index.
func (index *Index) PrefixLengths() []uint16 {
	if index.stored == nil {
		return nil
	}
	return index.stored.PrefixLengths
}

// Expressions implements sql.Index.
func (index *Index) Expressions() []string {
	expressions := make([]string, len(index.Columns))
	for position, column := range index.Columns {
		expressions[position] = column.Source + "." + column.Name
	}
	return expressions
}

// ColumnExpressionTypes implements sql.Index.
func (index *Index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	columnTypes := make([]sql.ColumnExpressionType, len(index.Columns))
	for position, text := range index.Expressions() {
		columnTypes[position] = sql.ColumnExpressionType{Expression: text, Type: index.Columns[position].Type}
	}
	return columnTypes
}

// Order implements sql.OrderedIndex. An index on prefixes does not order whole values.
func (index *Index) Order(*sql.Context) sql.IndexOrder {
	if index.PrefixLengths() != nil {
		return sql.IndexOrderNone
	}
	return sql.IndexOrderAsc
}

// Reversible implements sql.OrderedIndex.
func (index *Index) Reversible(*sql.Context) bool { return index.PrefixLengths() == nil }
