package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// EncodeAutoIncrementUsageRow returns a row of AutoIncrementUsage.
func EncodeAutoIncrementUsageRow(id table.ID, party proof.PartyID, valueCount uint64) Row {
	return encodeRow(AutoIncrementUsage, newNumber(id), newNumber(party), newNumber(valueCount))
}

// ReadAutoIncrementUsage returns how many values of its share of a table party has reserved or skipped.
func ReadAutoIncrementUsage(get Getter, id table.ID, party proof.PartyID) (uint64, error) {
	values, _, err := readRow(get, AutoIncrementUsage, newNumber(id), newNumber(party))
	return values[2].Uint(), err
}
