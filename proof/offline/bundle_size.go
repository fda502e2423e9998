package offline

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/table"
)

// maxReportBytes bounds the readable report of a new bundle.
const maxReportBytes = 64 << 20

// ErrReportTooLarge means that RenderBundle got too many rows or changes.
var ErrReportTooLarge = fmt.Errorf("the bundle's report would exceed %d bytes; request fewer rows, or export the table", maxReportBytes)

// reportBudget is the number of bytes that a report may still use. A nil pointer has no limit.
type reportBudget int

// chargeRow accounts for the text of an encoded row before it is formatted. A proof holds a fill value once,
// but the report repeats it in each row.
func (budget *reportBudget) chargeRow(schema *table.Schema, row []byte) error {
	const cellOverheadBytes = 32
	if budget == nil || row == nil {
		return nil
	}
	values := make([]table.Value, len(schema.Columns))
	if err := schema.DecodeRow(values, row); err != nil {
		return err
	}
	for _, value := range values {
		*budget -= reportBudget(cellOverheadBytes + len(value.Text()))
	}
	if *budget < 0 {
		return ErrReportTooLarge
	}
	return nil
}
