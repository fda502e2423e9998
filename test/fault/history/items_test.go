package history

import "testing"

func newSum(action ItemAction, first, last int64, height uint64, result ItemResult) ItemStatement {
	return ItemStatement{Action: action, First: first, Last: last, Column: 1, Result: &result, Label: Label{Height: height}}
}

// buildItemHistory has the rows (1, 11, 11) and (2, 12, 12) at height 2, (1, 11, 16) and (2, 12, 12) at
// height 3, and (1, 12, 16), (2, 23, 22) and (3, 4, 4) at height 4.
func buildItemHistory() *History {
	history := buildHistory(nil, nil, nil, nil)
	for index, statements := range [][]ItemStatement{
		{{Action: InsertItems, First: 1, Last: 2, Operand: 10}},
		{newSum(SumByID, 1, 9, 2, ItemResult{2, 35}), {Action: UpdateItems, First: 1, Last: 1, Column: 1, Operand: 5, Result: &ItemResult{RowCount: 1}}},
		{
			{Action: DeleteItems, First: 2, Last: 3, Result: &ItemResult{RowCount: 1}},
			{Action: InsertItems, First: 2, Last: 2, Operand: 20, Result: &ItemResult{RowCount: 1}},
			{Action: UpsertItems, First: 1, Last: 3, Operand: 1, Result: &ItemResult{RowCount: 5}},
			newSum(SumByID, 1, 9, 3, ItemResult{3, 72}),
		},
		{newSum(SumByIndex, 4, 12, 4, ItemResult{2, 28}), newSum(SumByID, 4, 9, 4, ItemResult{})},
	} {
		history.Transactions[index].ItemStatements = statements
	}
	return history
}

func TestInjectedItemViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildItemHistory, map[string]injectedViolation{
		"missing index entry": {ExactHeight, "sum by index", func(all []*Transaction) { *all[3].ItemStatements[0].Result = ItemResult{1, 16} }},
		"applied abort":       {ExactHeight, "Checksum:23", func(all []*Transaction) { all[1].Outcome = Aborted }},
		"own write missing":   {LedgerOrder, "Checksum:72", func(all []*Transaction) { *all[2].ItemStatements[3].Result = ItemResult{2, 40} }},
		"wrong affected rows": {LedgerOrder, "delete", func(all []*Transaction) { all[2].ItemStatements[0].Result.RowCount = 0 }},
		"duplicate key":       {LedgerOrder, "insert", func(all []*Transaction) { all[2].ItemStatements = all[2].ItemStatements[1:] }},
		"missed conflict":     {LedgerOrder, "Checksum:35", func(all []*Transaction) { all[1].ItemStatements[0] = newSum(SumByID, 1, 9, 1, ItemResult{}) }},
		"invalid refresh":     {Serializable, "height=4", func(all []*Transaction) { all[3].ItemStatements[0] = newSum(SumByID, 1, 9, 3, ItemResult{2, 40}) }},
		"own commit unread":   {ReadYourWrites, "height=3", func(all []*Transaction) { all[3].ItemStatements[0].Height = 3 }},
		"missing receipt":     {Saved, "no receipt", func(all []*Transaction) { all[1].Receipt = nil }},
		"unsettled outcome":   {TruthfulOutcome, "never settled", func(all []*Transaction) { all[0].Outcome = Unknown }},
	})
}
