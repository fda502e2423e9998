package policy

import "github.com/vinterhall/vinterdb/proof/table"

// MaxAutoIncrement is the largest AUTO_INCREMENT value. It is exact as a double, as JavaScript clients need.
const MaxAutoIncrement = 1<<53 - 1

// AutoIncrementRange divides the values that a table can generate.
type AutoIncrementRange struct {
	// Any inserting party may reserve or skip the values up to CommonLimit. Those above it, up to Maximum,
	// are shared equally among them.
	CommonLimit, Maximum uint64
}

// GetAutoIncrementRange returns the range of the table's AUTO_INCREMENT column, or else of a BIGINT.
func GetAutoIncrementRange(schema *table.Schema) AutoIncrementRange {
	maximum := uint64(MaxAutoIncrement)
	for ordinal := range schema.Columns {
		if column := &schema.Columns[ordinal]; column.AutoIncrement {
			maximum = min(maximum, column.Type.GetIntegerMaximum())
		}
	}
	if inserters := schema.Policy.Insert; inserters.Restricted && len(inserters.Parties) <= 1 {
		return AutoIncrementRange{maximum, maximum}
	}
	return AutoIncrementRange{maximum / 2, maximum}
}
