package ddl

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// getAtomicAutoIncrement returns the NextAutoIncrement of the command for the edited schema.
func (editor *tableEditor) getAtomicAutoIncrement() uint64 {
	hasCounter := slices.ContainsFunc(editor.schema.Columns, func(column table.Column) bool { return column.AutoIncrement })
	if !hasCounter || editor.NextAutoIncrement == 1 {
		return 0
	}
	return editor.NextAutoIncrement
}
