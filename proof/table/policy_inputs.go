package table

import "slices"

// The names of the columns of Schema.GetPolicyInputs.
const (
	OldInputPrefix = "OLD."
	NewInputPrefix = "NEW."
	PartyInputName = "CURRENT_PARTY()"
)

// GetPolicyInputs returns the row that policy checks read, or nil if there are none: the old row, the new
// row and the writer's name. Column i of the table has the IDs 2i and 2i+1, and the name has ID 1. The
// result supports only lookups of columns.
//
// All text has a binary collation. Otherwise a check could confuse two parties whose names differ in case,
// or miss a change of a value that must stay the same. A confidential column has Value.GetComparable, or NULL without a cell.
func (schema *Schema) GetPolicyInputs() *Schema { return schema.policyInputs }

// BuildPolicyInputs returns what GetPolicyInputs would return if the policy had a check.
func (schema *Schema) BuildPolicyInputs() *Schema {
	inputs := &Schema{Database: schema.Database, Name: schema.Name, Columns: make([]Column, 0, 2*len(schema.Columns)+1)}
	for offset, prefix := range []string{OldInputPrefix, NewInputPrefix} {
		for _, column := range schema.Columns {
			input := Column{ID: 2*column.ID + ColumnID(offset), Name: prefix + column.Name, Type: column.Type, Nullable: true, Hidden: column.Hidden}
			if schema.GetConfidentialRule(column.ID) != nil {
				input.Type = cellType
			} else if input.Type.IsCharacterString() {
				input.Type.Collation = CollationBin
			}
			inputs.Columns = append(inputs.Columns, input)
		}
	}
	inputs.Columns = append(inputs.Columns, Column{ID: 1, Name: PartyInputName, Type: Type{Kind: TypeVarChar, Length: MaxNameLength, Collation: CollationBin}})
	inputs.raiseLastIDs()
	inputs.ordinalByID = slices.Repeat([]int16{-1}, int(inputs.LastColumnID)+1)
	for ordinal := range inputs.Columns {
		inputs.ordinalByID[inputs.Columns[ordinal].ID] = int16(ordinal)
	}
	return inputs
}
