package relation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// span is a contiguous range of index entries.
type span struct {
	// lower is inclusive and upper exclusive. Both are nil for a whole index.
	lower, upper []byte
	// isPoint says that lower is a whole primary key, the only one in the span.
	isPoint bool
	// ranges are the library's ranges that the span covers. Unless isExact, it also
	// contains other entries, and each row is tested against them.
	ranges  []sql.MySQLRange
	isExact bool
}

// computeSpans returns disjoint spans in ascending order.
func (source *Table) computeSpans(ctx *sql.Context, index *table.Index, ranges sql.MySQLRangeCollection) ([]span, error) {
	spans := make([]span, 0, len(ranges))
	for _, columnRanges := range ranges {
		converted, err := source.computeSpan(ctx, index, columnRanges)
		if err != nil {
			return nil, err
		}
		if bytes.Compare(converted.lower, converted.upper) < 0 {
			spans = append(spans, converted)
		}
	}
	slices.SortFunc(spans, func(left, right span) int { return bytes.Compare(left.lower, right.lower) })
	merged := spans[:0]
	for _, next := range spans {
		if len(merged) == 0 || bytes.Compare(merged[len(merged)-1].upper, next.lower) <= 0 {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		if bytes.Compare(last.upper, next.upper) < 0 {
			last.upper = next.upper
		}
		last.isPoint, last.isExact, last.ranges = last.isPoint && next.isPoint, last.isExact && next.isExact, append(last.ranges, next.ranges...)
	}
	return merged, nil
}

// computeSpan uses the leading columns that have one value, and the range of the next.
func (source *Table) computeSpan(ctx *sql.Context, index *table.Index, columnRanges sql.MySQLRange) (span, error) {
	// The library reuses the slice for the next lookup of a join.
	result := span{ranges: []sql.MySQLRange{slices.Clone(columnRanges)}, isExact: true}
	for position, columnRange := range columnRanges {
		prefix := result.lower
		lower, lowerErr := source.encodeCut(ctx, index, position, prefix, columnRange.LowerBound, false)
		upper, upperErr := source.encodeCut(ctx, index, position, prefix, columnRange.UpperBound, true)
		if err := cmp.Or(lowerErr, upperErr); err != nil || lower.comparesWithNull || upper.comparesWithNull {
			return span{}, err
		}
		result.lower, result.upper, result.isExact = lower.key, upper.key, result.isExact && lower.isExact && upper.isExact
		if !lower.isBelowValue || !bytes.Equal(table.AppendPrefixEnd(slices.Clip(lower.key)), upper.key) {
			for _, unused := range columnRanges[position+1:] {
				result.isExact = result.isExact && unused.Type() == sql.RangeType_All
			}
			return result, nil
		}
	}
	result.isPoint = index.ID == table.PrimaryIndex && len(columnRanges) == len(index.Columns)
	return result, nil
}

// cut is one end of a column's range, as an index key.
type cut struct {
	key []byte
	// isBelowValue says that key ends with a whole value.
	isBelowValue bool
	// isExact is false if the cut had to be moved outwards.
	isExact          bool
	comparesWithNull bool
}

func (source *Table) encodeCut(ctx *sql.Context, index *table.Index, position int, prefix []byte, bound sql.MySQLRangeCut, isUpper bool) (cut, error) {
	schema, prefix := source.Definition.Schema, slices.Clip(prefix)
	switch bound.(type) {
	case sql.BelowNull:
		return cut{key: schema.AppendIndexKeyValue(prefix, index, position, table.Value{}), isBelowValue: true, isExact: true}, nil
	case sql.AboveNull:
		return cut{key: table.AppendNotNullStart(prefix), isExact: true}, nil
	case sql.AboveAll:
		return cut{key: table.AppendPrefixEnd(prefix), isExact: true}, nil
	}
	boxed := sql.GetMySQLRangeCutKey(bound)
	if boxed == nil {
		return cut{comparesWithNull: true}, nil
	}
	value, isExact, err := source.convertKey(ctx, index.Ordinals()[position], boxed)
	if errors.Is(err, table.ErrOutOfRange) || errors.Is(err, table.ErrInvalidValue) || errors.Is(err, table.ErrTooLong) {
		if isUpper {
			return cut{key: table.AppendPrefixEnd(prefix)}, nil
		}
		return cut{key: table.AppendNotNullStart(prefix)}, nil
	} else if err != nil {
		return cut{}, err
	}
	_, isAbove := bound.(sql.Above)
	if isExact = isExact && index.PrefixLengths == nil; !isExact {
		isAbove = isUpper
	}
	key := schema.AppendIndexKeyValue(prefix, index, position, value)
	if isAbove {
		key = table.AppendPrefixEnd(key)
	}
	return cut{key: key, isBelowValue: !isAbove, isExact: isExact}, nil
}

// convertKey returns the stored value that is nearest to a key of the library.
func (source *Table) convertKey(ctx *sql.Context, ordinal int, boxed any) (value table.Value, isExact bool, err error) {
	keyType := source.Definition.Schema.Columns[ordinal].Type
	original, err := sqltype.FromLibraryValue(ctx, types.Uint64, boxed)
	switch {
	case err != nil:
		return table.Value{}, false, err
	case original.Kind() == keyType.ValueKind() && original.Kind() != table.KindDecimal:
		value, isExact = original, true
	default:
		value, err = sqltype.ConvertToType(ctx, &keyType, types.Uint64, boxed)
		isExact = value.IsExactNumber() && original.IsExactNumber() && table.Compare(value, original, table.CollationBinary) == 0
	}
	return sqltype.ShiftTimestamp(&keyType, value, -ctx.Session.(Session).TimeZoneOffset()), isExact, err
}

// isInRanges tests a row of an inexact span. The library drops the condition of a
// lookup join, so a lookup must return only rows that match.
func (source *Table) isInRanges(ctx *sql.Context, index *table.Index, ranges []sql.MySQLRange, values []table.Value) (bool, error) {
	for _, columnRanges := range ranges {
		isInside := true
		for position, columnRange := range columnRanges {
			ordinal := index.Ordinals()[position]
			boxed := source.BoxValue(ordinal, values[ordinal], ctx.Session.(Session).TimeZoneOffset())
			isAboveLower, lowerErr := isAboveCut(ctx, source.Columns[ordinal].Type, boxed, columnRange.LowerBound)
			isAboveUpper, upperErr := isAboveCut(ctx, source.Columns[ordinal].Type, boxed, columnRange.UpperBound)
			if err := cmp.Or(lowerErr, upperErr); err != nil {
				return false, err
			}
			isInside = isInside && isAboveLower && !isAboveUpper
		}
		if isInside {
			return true, nil
		}
	}
	return false, nil
}

func isAboveCut(ctx *sql.Context, columnType sql.Type, boxed any, bound sql.MySQLRangeCut) (bool, error) {
	switch bound.(type) {
	case sql.BelowNull:
		return true, nil
	case sql.AboveNull:
		return boxed != nil, nil
	case sql.AboveAll:
		return false, nil
	}
	if boxed == nil {
		return false, nil
	}
	order, err := columnType.Compare(ctx, boxed, sql.GetMySQLRangeCutKey(bound))
	_, isBelow := bound.(sql.Below)
	return order > 0 || order == 0 && isBelow, err
}
