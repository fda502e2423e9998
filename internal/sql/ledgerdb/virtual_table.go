package ledgerdb

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
)

// page holds the rows whose values in an indexed column are in [first, last], in
// ascending order. A page may be empty.
type page struct {
	rows        []sql.Row
	first, last int64
}

// pageReader returns the page that contains value, which is at least 1.
type pageReader func(source source, value int64) (page, error)

// virtualTable is a table whose rows are computed. It has either listRows or indexes.
type virtualTable struct {
	relation.Unpartitioned
	name    string
	columns sql.Schema
	// listRows returns all rows of a small table.
	listRows func(source source) []sql.Row
	// readRows replaces listRows if it can fail.
	readRows func(source source) ([]sql.Row, error)
	// indexes has a reader for each indexed column, by ordinal. The first column is unique.
	indexes []pageReader
}

// defineTable fills in the origin of the columns.
func defineTable(defined virtualTable) *virtualTable {
	for _, column := range defined.columns {
		column.Source, column.DatabaseSource = defined.name, catalog.SystemDatabase
	}
	defined.columns[0].PrimaryKey = defined.indexes != nil
	return &defined
}

func (virtual *virtualTable) Name() string { return virtual.name }

func (virtual *virtualTable) String() string { return virtual.name }

func (virtual *virtualTable) Schema(*sql.Context) sql.Schema { return virtual.columns }

func (virtual *virtualTable) Collation() sql.CollationID {
	return sqltype.ToLibraryCollation(sqltype.DefaultCollation)
}

func (virtual *virtualTable) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable {
	return virtual
}

func (virtual *virtualTable) PreciseMatch() bool { return false }

func (virtual *virtualTable) DataLength(*sql.Context) (uint64, error) { return 0, nil }

// RowCount makes the planner look rows up in an indexed table instead of scanning it.
func (virtual *virtualTable) RowCount(*sql.Context) (count uint64, isExact bool, err error) {
	if virtual.indexes == nil {
		return 100, false, nil
	}
	return 1e9, false, nil
}

func (virtual *virtualTable) GetIndexes(*sql.Context) (indexes []sql.Index, err error) {
	for ordinal, column := range virtual.columns[:len(virtual.indexes)] {
		index := &relation.Index{Name: column.Name, Unique: ordinal == 0, Columns: sql.Schema{column}}
		if indexes = append(indexes, index); index.Unique {
			index.Name = "PRIMARY" // The planner answers MIN and MAX from an index of this name.
		}
	}
	return indexes, nil
}

// interval is an inclusive range of the values of an indexed column.
type interval struct{ first, last int64 }

func (virtual *virtualTable) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	source, lookup := newSource(ctx), partition.(relation.Partition).Lookup
	if err := source.session.CheckTablePrivilege(account.Select, catalog.SystemDatabase, virtual.name); err != nil {
		return nil, err
	}
	if virtual.listRows != nil {
		return sql.RowsToRowIter(virtual.listRows(source)...), nil
	}
	if virtual.readRows != nil {
		rows, err := virtual.readRows(source)
		return sql.RowsToRowIter(rows...), err
	}
	ordinal, intervals := 0, []interval{{first: 1, last: math.MaxInt64}}
	if !lookup.IsEmpty() {
		ordinal, intervals = virtual.columns.IndexOfColName(lookup.Index.(*relation.Index).Columns[0].Name), source.convertRanges(lookup)
	}
	return source.newIterator(func(emit func(sql.Row) error) (err error) {
		for index := 0; index < len(intervals) && err == nil; index++ {
			err = virtual.scanInterval(source, ordinal, intervals[index], lookup.IsReverse, emit)
		}
		return err
	}), nil
}

// convertRanges returns the intervals of a lookup in the order of the scan.
func (source source) convertRanges(lookup sql.IndexLookup) (intervals []interval) {
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	for _, columnRanges := range ranges {
		first, end := source.findValueAbove(columnRanges[0].LowerBound), source.findValueAbove(columnRanges[0].UpperBound)
		intervals = append(intervals, interval{first: max(first, 1), last: max(end, 1) - 1})
	}
	if slices.SortFunc(intervals, func(left, right interval) int { return cmp.Compare(left.first, right.first) }); lookup.IsReverse {
		slices.Reverse(intervals)
	}
	return intervals
}

// findValueAbove returns the lowest value that lies above a cut.
func (source source) findValueAbove(bound sql.MySQLRangeCut) int64 {
	switch bound := bound.(type) {
	case sql.Below:
		return source.getIndexValue(bound.Key)
	case sql.Above:
		return min(source.getIndexValue(bound.Key), math.MaxInt64-1) + 1
	case sql.AboveAll:
		return math.MaxInt64
	default:
		return 0
	}
}

// getIndexValue returns a time as a proof.Timestamp, and 0, which no row has, for NULL.
func (source source) getIndexValue(boxed any) int64 {
	if local, isTime := boxed.(time.Time); isTime {
		return local.Add(-source.session.TimeZoneOffset()).UnixMicro()
	}
	converted, _, _ := types.Int64.Convert(source.ctx, boxed)
	number, _ := converted.(int64)
	return number
}

func (virtual *virtualTable) scanInterval(source source, ordinal int, remaining interval, isReverse bool, emit func(sql.Row) error) error {
	for remaining.first <= remaining.last {
		next := remaining.first
		if isReverse {
			next = remaining.last
		}
		current, err := virtual.indexes[ordinal](source, next)
		if err = cmp.Or(err, source.ctx.Err()); err != nil {
			return err
		}
		if isReverse {
			slices.Reverse(current.rows)
		}
		for _, row := range current.rows {
			if value := source.getIndexValue(row[ordinal]); value < remaining.first || value > remaining.last {
				continue
			} else if err := emit(row); err != nil {
				return err
			}
		}
		if isReverse {
			remaining.last = current.first - 1
		} else if remaining.first = current.last + 1; current.last == math.MaxInt64 {
			break
		}
	}
	return nil
}
