package relation

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// BoxValue returns the library's form of the stored value of a column.
func (definition *Definition) BoxValue(ordinal int, value table.Value, timeZoneOffset time.Duration) any {
	columnType := &definition.Schema.Columns[ordinal].Type
	return sqltype.ToLibraryValue(columnType, sqltype.ShiftTimestamp(columnType, value, timeZoneOffset))
}

// Partition is the only partition of a scan or a lookup. The library passes it to
// the table's PartitionRows.
type Partition struct{ Lookup sql.IndexLookup }

// Key implements sql.Partition.
func (Partition) Key() []byte { return nil }

// Unpartitioned gives a table one Partition per scan or lookup.
type Unpartitioned struct{}

// Partitions implements sql.Table.
func (Unpartitioned) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(Partition{}), nil
}

// LookupPartitions implements sql.IndexedTable.
func (Unpartitioned) LookupPartitions(_ *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(Partition{Lookup: lookup}), nil
}

// PartitionRows implements sql.Table. Every read of a stored table passes through
// it, so this is where the SELECT privilege is enforced.
func (source *Table) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	if err := source.checkPrivilege(ctx); err != nil {
		return nil, err
	}
	session, schema, lookup := ctx.Session.(Session), source.Definition.Schema, partition.(Partition).Lookup
	iterator := &rowIterator{
		source: source, transaction: source.getTransaction(ctx), cursors: session.Cursors(), timeZoneOffset: session.TimeZoneOffset(),
		index: schema.GetIndex(table.PrimaryIndex), isReverse: lookup.IsReverse, values: make([]table.Value, len(schema.Columns)),
	}
	for _, ordinal := range source.ordinals {
		if ordinal != keyOrdinal {
			iterator.columns = iterator.columns.With(schema.Columns[ordinal].ID)
		}
	}
	if lookup.IsEmpty() {
		iterator.spans = []span{{isExact: true}}
		return iterator, nil
	}
	iterator.index = lookup.Index.(*Index).stored
	iterator.columns |= iterator.index.ColumnSet()
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	var err error
	if iterator.spans, err = source.computeSpans(ctx, iterator.index, ranges); lookup.IsReverse {
		slices.Reverse(iterator.spans)
	}
	return iterator, err
}

type rowIterator struct {
	source         *Table
	transaction    *txn.Transaction
	cursors        *Cursors
	timeZoneOffset time.Duration
	index          *table.Index
	isReverse      bool
	columns        table.ColumnSet

	spans   []span // those after current
	current span
	scan    *txn.Iterator // over current, or nil between spans
	values  []table.Value
}

func (iterator *rowIterator) Next(ctx *sql.Context) (sql.Row, error) {
	source := iterator.source
	for {
		key, data, err := iterator.readRow()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if data == nil {
			continue
		}
		if err := source.Definition.Schema.DecodeColumns(iterator.values, data, iterator.columns); err != nil {
			return nil, err
		}
		if !iterator.current.isExact {
			if isInside, err := source.isInRanges(ctx, iterator.index, iterator.current.ranges, iterator.values); err != nil {
				return nil, err
			} else if !isInside {
				continue
			}
		}
		if iterator.cursors.OnRow != nil && source.pastSnapshot == nil {
			err = iterator.cursors.OnRow(source.Definition.Schema, key)
		}
		row := make(sql.Row, len(source.ordinals))
		for index, ordinal := range source.ordinals {
			if ordinal == keyOrdinal {
				row[index] = key
			} else {
				row[index] = source.BoxValue(ordinal, iterator.values[ordinal], iterator.timeZoneOffset)
			}
		}
		return row, err
	}
}

// readRow takes one step. It returns nil data if the step yields no row, and io.EOF at the end.
func (iterator *rowIterator) readRow() (key, data []byte, err error) {
	if scan := iterator.scan; scan != nil {
		if scan.Next() {
			return scan.Key(), scan.Row(), nil
		}
		return nil, nil, cmp.Or(scan.Err(), iterator.Close(nil))
	}
	if len(iterator.spans) == 0 {
		return nil, nil, io.EOF
	}
	schema, next := iterator.source.Definition.Schema, iterator.spans[0]
	iterator.current, iterator.spans = next, iterator.spans[1:]
	if next.isPoint {
		data, err = iterator.transaction.Get(schema, next.lower, iterator.columns)
		return next.lower, data, err
	}
	iterator.scan = iterator.transaction.Scan(schema, iterator.index.ID, next.lower, next.upper, iterator.isReverse, iterator.columns)
	iterator.cursors.Add(iterator)
	return nil, nil, nil
}

func (iterator *rowIterator) Close(*sql.Context) error {
	if iterator.scan != nil {
		iterator.scan.Close()
		iterator.scan = nil
		iterator.cursors.Remove(iterator)
	}
	return nil
}
