package ledgerdb

import (
	"cmp"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// page holds the rows whose values in an indexed column are in [first, last], in
// ascending order. A page may be empty.
type page struct {
	rows        []record
	first, last int64
}

// pageReader returns the page that contains value, which is at least 1.
type pageReader func(source source, value int64) (page, error)

// virtualTable is a table whose rows are computed. It has either listRows or indexes.
type virtualTable struct {
	name    string
	columns []table.Column
	// listRows returns all rows of a small table.
	listRows func(source source) []record
	// readRows replaces listRows if it can fail.
	readRows func(source source) ([]record, error)
	// indexes has a reader for each indexed column, by ordinal. The first column is unique.
	indexes []pageReader
}

func defineTable(defined virtualTable) *plan.VirtualTable {
	return &plan.VirtualTable{
		Database: catalog.SystemDatabase, Name: defined.name, Columns: defined.columns, IndexedColumnCount: len(defined.indexes), Scan: defined.scanRows,
	}
}

// interval is an inclusive range of the values of an indexed column.
type interval struct{ first, last int64 }

func selectInterval(request *plan.VirtualRequest) interval {
	selected := interval{first: max(request.Lower.Int(), 1), last: math.MaxInt64}
	if !request.Upper.IsNull() {
		selected.last = request.Upper.Int()
	}
	return selected
}

func (virtual *virtualTable) scanRows(ctx *scalar.Context, request plan.VirtualRequest, emit func([]table.Value) error) error {
	source := newSource(ctx, emit)
	if virtual.indexes != nil {
		return virtual.scanInterval(source, request.Ordinal, selectInterval(&request), request.IsReverse)
	}
	if virtual.listRows != nil {
		return source.emitRecords(virtual.listRows(source), nil)
	}
	return source.emitRecords(virtual.readRows(source))
}

// emitRecords emits nothing if err is set.
func (source source) emitRecords(rows []record, err error) error {
	for index := 0; index < len(rows) && err == nil; index++ {
		err = source.emitRecord(rows[index])
	}
	return err
}

func getIndexValue(cell any) int64 {
	if timestamp, isTimestamp := cell.(proof.Timestamp); isTimestamp {
		return int64(timestamp)
	}
	return cell.(int64)
}

func (virtual *virtualTable) scanInterval(source source, ordinal int, remaining interval, isReverse bool) error {
	for remaining.first <= remaining.last {
		next := remaining.first
		if isReverse {
			next = remaining.last
		}
		current, err := readthrough.RunCancelable(source.cancel, func() (page, error) { return virtual.indexes[ordinal](source, next) })
		if err = cmp.Or(err, source.ctx.Cancel.Err()); err != nil {
			return err
		}
		if isReverse {
			slices.Reverse(current.rows)
		}
		for _, row := range current.rows {
			if value := getIndexValue(row[ordinal]); value < remaining.first || value > remaining.last {
				continue
			} else if err := source.emitRecord(row); err != nil {
				return err
			}
		}
		if isReverse {
			remaining.last = current.first - 1
		} else {
			remaining.first = current.last + 1
			if current.last == math.MaxInt64 {
				break
			}
		}
	}
	return nil
}
