package ledgerdb

import (
	"cmp"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ReadOutcome returns the height and outcome of an applied transaction.
func ReadOutcome(node Node, position proof.Position) (proof.Height, proof.Outcome, error) {
	height, err := node.Ledger().FindHeightByPosition(position)
	if err != nil {
		return 0, proof.Outcome{}, err
	}
	header, headerErr := node.Ledger().ReadHeader(height)
	result, resultErr := node.Store().ReadResult(height)
	if err := cmp.Or(headerErr, resultErr); err != nil {
		return 0, proof.Outcome{}, err
	}
	return height, result.Outcomes[position-header.FirstPosition], nil
}

// DescribeAbort names the reason, table, key and winner of an abort. schema is that of
// outcome.Table, or nil if it is unknown.
func DescribeAbort(outcome proof.Outcome, schema *table.Schema) string {
	text := outcome.Code.String()
	if outcome.Detail != "" {
		text += " (" + outcome.Detail + ")"
	}
	if schema != nil {
		text += " on table " + schema.QualifiedName()
	}
	if schema != nil && len(outcome.Key) > 0 {
		text += ", key " + outcome.FormatKey(schema)
	}
	if outcome.WinningPosition != 0 {
		text += fmt.Sprintf(", winning position %d", outcome.WinningPosition)
	}
	return text
}
