package dml

import (
	"iter"

	"github.com/vinterhall/vinterdb/proof/table"
)

// ListProposedRows yields the rows that an INSERT computed, even if it failed to write them, and whether
// the AUTO_INCREMENT value of each was generated.
func (execution *Execution) ListProposedRows() iter.Seq2[[]table.Value, bool] {
	return func(yield func([]table.Value, bool) bool) {
		for index, values := range execution.rows {
			if !yield(values, index < len(execution.ids) && execution.ids[index].isGenerated) {
				return
			}
		}
	}
}
