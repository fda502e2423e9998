package ledgerdb

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// describeConfidentialColumns covers the columns of describeVersionColumns. A column of output also shows the values that
// earlier tables had under its name or ID, so it takes their secrecy.
func describeConfidentialColumns(timeline *history.Timeline, output *table.Schema) map[int]plan.ConfidentialColumn {
	described, visible := map[int]plan.ConfidentialColumn{}, listVisibleColumns(output)
	markColumn := func(ordinal int, secrecy plan.Secrecy) {
		column := described[ordinal]
		column.Secrecy = max(column.Secrecy, secrecy)
		described[ordinal] = column
	}
	for index, column := range visible {
		if output.GetConfidentialRule(column.ID) != nil {
			described[firstStoredOrdinal+index] = plan.ConfidentialColumn{Sealed: &plan.SealedColumn{Schema: output, Ordinal: output.GetOrdinal(column.ID)}}
		}
	}
	reader := &versionReader{timeline: timeline, output: output}
	for _, definition := range timeline.Definitions {
		stored := definition.Schema
		for _, rule := range stored.Policy.ConfidentialRules {
			secrecy := plan.GetSecrecy(stored, rule.Columns[0])
			markColumn(firstStoredOrdinal+len(visible), secrecy)   // ledger_old_row
			markColumn(firstStoredOrdinal+len(visible)+1, secrecy) // ledger_new_row
			for index, column := range visible {
				if ordinal := reader.findStoredOrdinal(stored, column); ordinal >= 0 && slices.Contains(rule.Columns, stored.Columns[ordinal].ID) {
					markColumn(firstStoredOrdinal+index, secrecy)
				}
			}
		}
	}
	return described
}

// convertSealedValue takes the value of the column of stored at storedOrdinal, for column of the output. It stays sealed if both
// are the same column of one rule. Otherwise the output's schema cannot decrypt it.
func (reader *versionReader) convertSealedValue(value table.Value, stored *table.Schema, storedOrdinal int, column *table.Column) (table.Value, error) {
	storedColumn := &stored.Columns[storedOrdinal]
	if rule := reader.output.GetConfidentialRule(column.ID); rule != nil && storedColumn.ID == column.ID && rule.ID == stored.GetConfidentialRule(column.ID).ID {
		return value, nil
	}
	opened, err := reader.session.Transaction().OpenValue(stored, storedOrdinal, value)
	if err != nil {
		return table.Value{}, plan.DescribeReadError(reader.ctx, stored, storedOrdinal, nil, err)
	}
	return reader.convertValue(opened, &storedColumn.Type, column), nil
}
