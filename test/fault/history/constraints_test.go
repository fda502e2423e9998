package history

import "testing"

// buildConstraintHistory deletes the first of two contracts, and with it a note.
func buildConstraintHistory() *History {
	history := buildHistory(nil, nil, nil, nil, nil)
	for index, statement := range []ConstrainedStatement{
		{Action: InsertRow, Table: Contracts, ID: 1, Value: 3},
		{Action: InsertRow, Table: Contracts, ID: 2, Value: 4},
		{Action: InsertRow, Table: Notes, ID: 1, Value: 1},
		{Action: DeleteRow, Table: Contracts, ID: 1},
		{Action: ReadRows, Result: ConstrainedRows{Contracts: {2: 4}}, Label: Label{Height: 5}},
	} {
		history.Transactions[index].ConstrainedStatement = &statement
	}
	return history
}

func TestInjectedConstraintViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildConstraintHistory, map[string]injectedViolation{
		"duplicate primary key": {LedgerOrder, "Action:insert", func(all []*Transaction) { all[1].ConstrainedStatement.ID = 1 }},
		"duplicate reference":   {LedgerOrder, "Action:insert", func(all []*Transaction) { all[1].ConstrainedStatement.Value = 3 }},
		"missing parent":        {LedgerOrder, "Action:insert", func(all []*Transaction) { all[2].ConstrainedStatement.Value = 3 }},
		"restricted deletion":   {LedgerOrder, "Action:delete", func(all []*Transaction) { all[2].ConstrainedStatement.Table = Shipments }},
		"omitted cascade":       {LedgerOrder, "Action:read", func(all []*Transaction) { all[4].ConstrainedStatement.Result[Notes][1] = 1 }},
		"update to a duplicate reference": {LedgerOrder, "Action:update", func(all []*Transaction) {
			all[2].ConstrainedStatement = &ConstrainedStatement{Action: UpdateRow, Table: Contracts, ID: 1, Value: 4}
		}},
	})
}
