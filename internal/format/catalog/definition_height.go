package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefinitionTableIDs are the system tables that define databases, tables and views.
var DefinitionTableIDs = []table.ID{TablesID, DatabasesID, ViewsID}

// EncodeDefinitionHeightRow returns the row of Counters that holds the height of the last change to DefinitionTableIDs.
func EncodeDefinitionHeightRow(height proof.Height) Row {
	return EncodeCounterRow(DatabasesID, uint64(height))
}

// ReadDefinitionHeight returns that height, or 0 if there was no change under format version 2 or later.
func ReadDefinitionHeight(get Getter) (proof.Height, error) {
	values, _, err := readRow(get, Counters, newNumber(DatabasesID))
	return proof.Height(values[1].Uint()), err
}
