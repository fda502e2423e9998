package bind

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
)

// markTemporaryColumns gives the columns of a temporary table the secrecy of the values that were copied into them.
func (binder *Binder) markTemporaryColumns(stored *plan.Table) {
	if stored.Temporary.RaiseCount == 0 {
		return
	}
	taint := binder.getTaint()
	for id, secrecy := range stored.Temporary.ColumnSecrecy {
		taint.MarkSlot(stored.FirstSlot+stored.Schema.GetOrdinal(id), secrecy)
	}
}
