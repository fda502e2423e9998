package replay

import (
	"slices"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

// maxFieldOverhead bounds the header of a field, and the whole field if it is not a string. It is part of the format.
const maxFieldOverhead = 64

// canExceedRowLimit reports whether the columns that target adds could take a row of current above max_row_bytes.
func (executor *executor) canExceedRowLimit(current, target *table.Schema) bool {
	if !executor.rules.LimitsGrownRows() || !slices.ContainsFunc(target.Columns, func(column table.Column) bool { return current.GetColumn(column.ID) == nil }) {
		return false
	}
	var maxSize uint64
	for i := range target.Columns {
		maxSize += maxFieldOverhead
		switch column := &target.Columns[i]; {
		case current.GetColumn(column.ID) == nil:
			maxSize += uint64(len(column.Fill.Text()))
		case column.Type.Kind == table.TypeJSON:
			return true
		case column.Type.Kind == table.TypeChar || column.Type.Kind == table.TypeVarChar:
			maxSize += uint64(column.Type.Length) * utf8.UTFMax
		case column.Type.ValueKind() == table.KindString:
			maxSize += uint64(column.Type.Length)
		}
	}
	return maxSize > uint64(executor.membership.Limits.MaxRowBytes)
}

// checkGrownRow checks the size that a stored row has with the fill values of the columns that it lacks.
func (executor *executor) checkGrownRow(change *rowChange) error {
	values := resizeValues(&executor.updated, change.schema)
	if err := change.schema.DecodeRow(values, change.newRow); err != nil {
		return err
	}
	executor.rowBuffer = change.schema.AppendRow(executor.rowBuffer[:0], values)
	if len(executor.rowBuffer) > executor.membership.Limits.MaxRowBytes {
		return newLimitAbort("max_row_bytes").withRow(change.schema.ID, change.key)
	}
	return executor.chargeWork(max(len(executor.rowBuffer)-len(change.newRow), 0))
}
