package console

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// search is a key range with the meaning that its bounds have in SQL.
type search struct {
	// query and keyRange select a superset of the rows if index holds only a prefix of a column.
	query    audit.Query
	keyRange claim.KeyRange
	schema   *table.Schema
	index    *table.Index
}

// newSearch adjusts the last column of the upper bound: "at most" excludes NULL, which sorts first in an
// index, and a date without a time includes that whole day.
func newSearch(schema *table.Schema, query audit.Query) (search, error) {
	keyRange, err := query.EncodeRange(schema)
	index, position := schema.GetIndex(keyRange.Index), len(query.To)-1
	if err != nil || position < 0 || len(query.From) > len(query.To) || query.To[position] == offline.NullText {
		return search{query, keyRange, schema, index}, err
	}
	column := schema.GetColumn(index.Columns[position])
	formatValue := func(value table.Value) string { return string(column.Type.AppendPrintableText(nil, value)) }
	if column.Nullable && slices.Equal(query.From, query.To[:position]) {
		query.From = append(slices.Clip(query.From), formatValue(column.Type.GetMinimum()))
	}
	if midnight, err := time.Parse(time.DateOnly, query.To[position]); err == nil && column.Type.ValueKind() == table.KindDatetime {
		query.To = append(slices.Clone(query.To[:position]), formatValue(column.Type.GetEndOfDay(table.NewDatetime(midnight.UnixMicro()))))
	}
	keyRange, err = query.EncodeRange(schema)
	return search{query, keyRange, schema, index}, err
}

// matchesRow reports whether a row in keyRange is also within the bounds when whole values are compared.
func (search *search) matchesRow(encodedRow []byte) (bool, error) {
	if search.index.PrefixLengths == nil {
		return true, nil
	}
	if order, err := search.compareWithBound(encodedRow, search.query.From); err != nil || order < 0 {
		return false, err
	}
	order, err := search.compareWithBound(encodedRow, search.query.To)
	return order <= 0, err
}

func (search *search) compareWithBound(encodedRow []byte, bound []string) (int, error) {
	for position, text := range bound {
		ordinal := search.index.Ordinals()[position]
		column := &search.schema.Columns[ordinal]
		limit, err := audit.ParseKeyValue(column, text)
		if err != nil {
			return 0, err
		}
		value, err := search.schema.DecodeValue(encodedRow, ordinal)
		if order := table.Compare(value, limit, column.Type.Collation); err != nil || order != 0 {
			return order, err
		}
	}
	return 0, nil
}
