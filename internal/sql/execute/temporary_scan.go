package execute

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// readTemporarySpan is readSpan for a temporary table. It records no read, and never runs in parallel.
func (scan *scanOperator) readTemporarySpan(read *span) (err error) {
	rows := scan.node.Table.Temporary
	if read.isUnique && scan.index.ID == table.PrimaryIndex {
		if row := rows.GetRow(read.lower); row != nil {
			return scan.processRow(bytes.Clone(read.lower), row)
		}
		return nil
	}
	rows.VisitRows(state.Range{Index: scan.index.ID, Lower: read.lower, Upper: read.upper, IsReverse: scan.node.IsReverse}, func(key, row []byte) bool {
		err = scan.processRow(key, row)
		return err == nil
	})
	return err
}
