package plan

import (
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/proof/table"
)

// TemporaryTable is a table of one session, with the secrecy of what its statements may have written to it.
// A plan that refers to one is valid for one execution.
type TemporaryTable struct {
	*temporary.Table
	// ColumnSecrecy has the columns that are not public.
	ColumnSecrecy map[table.ColumnID]Secrecy
	// SelectionSecrecy is that of the conditions that may have decided which rows exist.
	SelectionSecrecy Secrecy
	// RaiseCount counts the changes of both. A plan that was bound before a change lacks it.
	RaiseCount int
}

// RaiseColumn records that a statement can assign a value of the given secrecy to a column.
func (stored *TemporaryTable) RaiseColumn(id table.ColumnID, secrecy Secrecy) {
	if secrecy > stored.ColumnSecrecy[id] {
		stored.ColumnSecrecy[id] = secrecy
		stored.RaiseCount++
	}
}

// RaiseSelection records that a statement which writes the table uses confidential values.
func (stored *TemporaryTable) RaiseSelection() {
	if stored.SelectionSecrecy != Secret {
		stored.SelectionSecrecy = Secret
		stored.RaiseCount++
	}
}

func (source *Table) getSelectionSecrecy() Secrecy {
	if source.Temporary == nil {
		return Public
	}
	return source.Temporary.SelectionSecrecy
}
