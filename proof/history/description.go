package history

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// TableChange describes an operation on a table in reports and feed events.
type TableChange struct {
	Details   []string           `json:"details,omitempty"`
	OldSchema *SchemaDescription `json:"old_schema,omitempty"`
	Schema    *SchemaDescription `json:"schema,omitempty"`
}

// SchemaDescription has what a reader needs to carry its copy of the rows over to another schema.
type SchemaDescription struct {
	Table      string              `json:"table"`
	TableID    table.ID            `json:"table_id"`
	Owner      string              `json:"owner"`
	Policy     string              `json:"policy"`
	Columns    []ColumnDescription `json:"columns"`
	PrimaryKey []string            `json:"primary_key"`
}

// ColumnDescription is an element of SchemaDescription.Columns.
type ColumnDescription struct {
	// ID survives a rename and is never reused.
	ID   table.ColumnID `json:"id"`
	Name string         `json:"name"`
	Type string         `json:"type"`
	// Fill is the value that the existing rows got when the column was added. It is nil for NULL.
	Fill *string `json:"fill"`
}

// DescribeTableChange returns nil for the change of a row.
func (change *Change) DescribeTableChange(parties proof.PartyNames) *TableChange {
	if change.IsRowChange() {
		return nil
	}
	return &TableChange{change.ListDetails(parties), DescribeSchema(change.OldSchema, parties), DescribeSchema(change.Schema, parties)}
}

// DescribeSchema returns nil for a nil schema.
func DescribeSchema(schema *table.Schema, parties proof.PartyNames) *SchemaDescription {
	if schema == nil {
		return nil
	}
	description := &SchemaDescription{Table: schema.QualifiedName(), TableID: schema.ID, Owner: parties.GetName(schema.Owner), Policy: DescribePolicy(schema, parties)}
	for _, column := range schema.Columns {
		described := ColumnDescription{ID: column.ID, Name: column.Name, Type: column.Type.String()}
		if !column.Fill.IsNull() {
			described.Fill = new(string(column.Type.AppendPrintableText(nil, column.Fill)))
		}
		description.Columns = append(description.Columns, described)
	}
	for _, id := range schema.PrimaryKey {
		description.PrimaryKey = append(description.PrimaryKey, schema.GetColumn(id).Name)
	}
	return description
}
