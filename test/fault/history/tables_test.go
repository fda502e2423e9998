package history

import "testing"

// buildTableHistory moves one row from table 0 to table 1, and then empties table 0.
func buildTableHistory() *History {
	history := buildHistory(nil, nil, nil, nil)
	first := history.Transactions[0]
	for index, statement := range []TableStatement{
		{Action: InsertIntoTable, RepeatedPosition: first.Receipt.Position},
		{Action: SwapTables, Other: 1},
		{Action: TruncateTable},
		{Action: ReadTable, Table: 1, Result: ItemResult{RowCount: 1, Checksum: first.ID}, Label: Label{Height: 4}},
	} {
		history.Transactions[index].TableStatement = &statement
	}
	return history
}

func TestInjectedSchemaViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildTableHistory, map[string]injectedViolation{
		"wrong table truncated":      {LedgerOrder, "Action:read", func(all []*Transaction) { all[3].TableStatement.Result = ItemResult{} }},
		"two receipts for one swap":  {LedgerOrder, "Action:read", func(all []*Transaction) { all[2].TableStatement = all[1].TableStatement }},
		"commit after not_committed": {LedgerOrder, "Action:read", func(all []*Transaction) { all[0].Outcome, all[0].Receipt = NotCommitted, nil }},
		"repetition committed again": {AppliedOnce, "position=99", func(all []*Transaction) { all[0].TableStatement.RepeatedPosition = 99 }},
		"rename to an existing name": {LedgerOrder, "Action:rename", func(all []*Transaction) { all[1].TableStatement.Action = RenameTable }},
		"drop of a renamed table": {LedgerOrder, "Action:drop", func(all []*Transaction) {
			all[1].TableStatement, all[2].TableStatement = &TableStatement{Action: RenameTable, Other: 2}, &TableStatement{Action: DropTable}
		}},
		"copy of a dropped table": {LedgerOrder, "Action:create like", func(all []*Transaction) {
			all[1].TableStatement, all[2].TableStatement = &TableStatement{Action: DropTable}, &TableStatement{Action: CopyDefinition, Other: 2}
		}},
	})
}
