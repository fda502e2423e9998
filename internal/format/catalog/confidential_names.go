package catalog

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ConfidentialNames has a row for each table name that has had a confidential column. See policy.NameHistory.
var ConfidentialNames = defineTable(ConfidentialNamesID, "confidential_names", 2,
	defineBytes("folded_database"), defineBytes("folded_name"), defineBytes("history"))

// EncodeNameHistoryRow returns a row of ConfidentialNames, or its deletion if history has no columns.
func EncodeNameHistoryRow(database, name string, history *policy.NameHistory) Row {
	if len(history.Columns) == 0 {
		return encodeDeletion(ConfidentialNames, newFoldedName(database), newFoldedName(name))
	}
	return encodeRow(ConfidentialNames, newFoldedName(database), newFoldedName(name), table.NewBytes(history.AppendEncoding(nil)))
}

// ReadNameHistory is the inverse of EncodeNameHistoryRow.
func ReadNameHistory(get Getter, database, name string) (policy.NameHistory, error) {
	values, isFound, err := readRow(get, ConfidentialNames, newFoldedName(database), newFoldedName(name))
	if !isFound {
		return policy.NameHistory{}, err
	}
	reader := canon.NewReader(values[2].Bytes())
	history := policy.ReadNameHistory(&reader)
	return history, reader.Finish()
}
