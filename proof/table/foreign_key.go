package table

import (
	"cmp"
	"fmt"
	"math"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// ForeignKey is declared on the child table.
type ForeignKey struct {
	Name               string
	Columns            []ColumnID
	ParentTable        ID
	ParentColumns      []ColumnID
	OnDelete, OnUpdate ReferentialAction

	// The remaining fields need format version 3.

	// IsUnvalidated says that stored rows may lack their parent, and that the table's owner may write such rows.
	IsUnvalidated bool
	// AbsentParent replaces ParentColumns if ParentTable is AbsentTableID. It is immutable.
	AbsentParent *ParentName
}

// AbsentTableID is the ParentTable of an unvalidated foreign key that has only its parent's name.
const AbsentTableID ID = math.MaxUint64

// ParentName identifies the parent side of a foreign key by names.
type ParentName struct {
	Database, Table string
	Columns         []string
}

// WritesChildren reports whether the action changes or deletes child rows. Every other one restricts.
func (action ReferentialAction) WritesChildren() bool {
	return action == ActionCascade || action == ActionSetNull
}

// HasUnvalidatedForeignKey reports whether any foreign key has IsUnvalidated.
func (schema *Schema) HasUnvalidatedForeignKey() bool {
	for position := range schema.ForeignKeys {
		if schema.ForeignKeys[position].IsUnvalidated {
			return true
		}
	}
	return false
}

func (schema *Schema) validateForeignKey(key *ForeignKey) error {
	err, parentColumnCount := schema.validateColumnList(key.Columns), len(key.ParentColumns)
	if parent := key.AbsentParent; parent != nil {
		err, parentColumnCount = cmp.Or(err, ValidateName("database", parent.Database), ValidateName("table", parent.Table)), len(parent.Columns)
		for _, name := range parent.Columns {
			err = cmp.Or(err, ValidateName("column", name))
		}
	}
	switch {
	case err != nil:
		return fmt.Errorf("foreign key %q: %w", key.Name, err)
	case key.hasParentName() != (key.AbsentParent != nil), key.hasParentName() && len(key.ParentColumns) > 0:
		return newSchemaError("foreign key %q must have either the IDs of its parent or, if it is unvalidated, the names", key.Name)
	case parentColumnCount != len(key.Columns):
		return newSchemaError("foreign key %q has %d columns and %d parent columns", key.Name, len(key.Columns), parentColumnCount)
	case key.OnDelete > ActionSetNull || key.OnUpdate > ActionSetNull:
		return newSchemaError("foreign key %q has an unknown action: on delete %d, on update %d", key.Name, key.OnDelete, key.OnUpdate)
	}
	return nil
}

func (key *ForeignKey) hasParentName() bool {
	return key.IsUnvalidated && key.ParentTable == AbsentTableID
}

// unvalidatedFlag encodes IsUnvalidated in the byte of OnUpdate.
const unvalidatedFlag = 0x80

func appendForeignKey(buffer []byte, key ForeignKey) []byte {
	buffer = appendList(canon.AppendString(buffer, key.Name), key.Columns, canon.AppendUvarint)
	buffer = appendList(canon.AppendUvarint(buffer, key.ParentTable), key.ParentColumns, canon.AppendUvarint)
	buffer = append(buffer, byte(key.OnDelete), byte(key.OnUpdate))
	if key.IsUnvalidated {
		buffer[len(buffer)-1] |= unvalidatedFlag
	}
	if parent := key.AbsentParent; parent != nil {
		buffer = appendList(canon.AppendString(canon.AppendString(buffer, parent.Database), parent.Table), parent.Columns, canon.AppendString)
	}
	return buffer
}

func readForeignKey(reader *canon.Reader) ForeignKey {
	key := ForeignKey{
		Name: reader.ReadString(), Columns: readList(reader, MaxIndexColumns, ReadColumnID),
		ParentTable: ID(reader.ReadUvarint()), ParentColumns: readList(reader, MaxIndexColumns, ReadColumnID),
		OnDelete: ReferentialAction(reader.ReadUint8()),
	}
	onUpdate := reader.ReadUint8()
	key.OnUpdate, key.IsUnvalidated = ReferentialAction(onUpdate&^unvalidatedFlag), onUpdate&unvalidatedFlag != 0
	if key.hasParentName() {
		key.AbsentParent = &ParentName{
			Database: reader.ReadString(), Table: reader.ReadString(), Columns: readList(reader, MaxIndexColumns, (*canon.Reader).ReadString),
		}
	}
	return key
}
