package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// ErrInvalidSchema is wrapped by every error of Schema.Finalize and Type.Validate.
var ErrInvalidSchema = errors.New("invalid schema")

// Limits of a schema. They are part of the format.
const (
	MaxColumns      = 1024
	MaxColumnID     = 16383
	MaxIndexes      = 64
	MaxIndexColumns = 16
	MaxConstraints  = 64 // CHECK constraints and foreign keys, each
	MaxNameLength   = 64 // characters
)

// Finalize validates the schema and builds its lookup tables. It does not check what needs other tables
// or the expression decoder: the parent side of foreign keys and the expressions of CHECK constraints.
func (schema *Schema) Finalize() error {
	schema.raiseLastIDs()
	for _, step := range []func() error{schema.validateHeader, schema.finalizeColumns, schema.finalizeIndexes, schema.validateConstraints, schema.finalizePolicy} {
		if err := step(); err != nil {
			return fmt.Errorf("table %v: %w", NewString(schema.Name), err)
		}
	}
	return nil
}

func newSchemaError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidSchema, fmt.Sprintf(format, arguments...))
}

// ValidateName checks an identifier. kind says what it names, for the error message.
func ValidateName(kind, name string) error {
	if name == "" || !utf8.ValidString(name) || utf8.RuneCountInString(name) > MaxNameLength || strings.ContainsRune(name, 0) || strings.HasSuffix(name, " ") {
		return newSchemaError("%s name %v must have 1 to %d UTF-8 characters, no NUL and no trailing space", kind, NewString(name), MaxNameLength)
	}
	return nil
}

type nameSet map[string]bool

func (names nameSet) addName(kind, name string) error {
	if names[FoldName(name)] {
		return newSchemaError("duplicate %s name %q", kind, name)
	}
	names[FoldName(name)] = true
	return ValidateName(kind, name)
}

func (schema *Schema) validateHeader() error {
	switch {
	case !schema.Collation.isKnown():
		return newSchemaError("unknown default %v", schema.Collation)
	case len(schema.Columns) == 0 || len(schema.Columns) > MaxColumns:
		return newSchemaError("%d columns, expected 1 to %d", len(schema.Columns), MaxColumns)
	case schema.LastColumnID > MaxColumnID:
		return newSchemaError("column ID %d exceeds %d", schema.LastColumnID, MaxColumnID)
	case len(schema.Indexes) > MaxIndexes:
		return newSchemaError("%d secondary indexes exceed the limit of %d", len(schema.Indexes), MaxIndexes)
	case len(schema.Checks) > MaxConstraints || len(schema.ForeignKeys) > MaxConstraints:
		return newSchemaError("%d CHECK constraints and %d foreign keys, the limit is %d each", len(schema.Checks), len(schema.ForeignKeys), MaxConstraints)
	}
	return cmp.Or(ValidateName("database", schema.Database), ValidateName("table", schema.Name))
}

func (schema *Schema) finalizeColumns() error {
	schema.ordinalByID = slices.Repeat([]int16{-1}, int(schema.LastColumnID)+1)
	names := nameSet{}
	hasAutoIncrement := false
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		if column.ID == 0 || schema.ordinalByID[column.ID] >= 0 {
			return newSchemaError("column ID %d is zero or repeated", column.ID)
		}
		schema.ordinalByID[column.ID] = int16(ordinal)
		if err := names.addName("column", column.Name); err != nil {
			return err
		}
		if err := column.Type.Validate(); err != nil {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
		if err := column.Type.ValidateValue(column.Fill); err != nil {
			return newSchemaError("fill value of column %q: %v", column.Name, err)
		}
		if column.AutoIncrement && (hasAutoIncrement || !column.Type.IsInteger()) {
			return newSchemaError("AUTO_INCREMENT column %q must be the only one and have an integer type", column.Name)
		}
		hasAutoIncrement = hasAutoIncrement || column.AutoIncrement
		if column.Hidden && !schema.IsCellColumn(column.ID) && (len(schema.Columns) == 1 || !slices.Equal(schema.PrimaryKey, []ColumnID{column.ID}) || !column.Type.Equal(&Type{Kind: TypeBinary, Length: HiddenKeyLength})) {
			return newSchemaError("hidden column %q must be a binary(%d) primary key beside a visible column", column.Name, HiddenKeyLength)
		}
	}
	schema.ordinalsInIDOrder = make([]int, 0, len(schema.Columns))
	for _, ordinal := range schema.ordinalByID {
		if ordinal >= 0 {
			schema.ordinalsInIDOrder = append(schema.ordinalsInIDOrder, int(ordinal))
		}
	}
	return nil
}

func (schema *Schema) finalizeIndexes() error {
	schema.primary = Index{ID: PrimaryIndex, Name: "PRIMARY", Columns: schema.PrimaryKey, Unique: true}
	names := nameSet{}
	indexes := schema.ListIndexes()
	for position, index := range indexes {
		if position > 0 && index.ID <= indexes[position-1].ID {
			return newSchemaError("index ID %d follows %d, expected ascending IDs", index.ID, indexes[position-1].ID)
		}
		if err := names.addName("index", index.Name); err != nil {
			return err
		}
		if err := schema.finalizeIndex(index); err != nil {
			return fmt.Errorf("index %q: %w", index.Name, err)
		}
	}
	return nil
}

func (schema *Schema) finalizeIndex(index *Index) error {
	if err := schema.validateColumnList(index.Columns); err != nil {
		return err
	}
	if !slices.ContainsFunc(index.PrefixLengths, func(length uint16) bool { return length > 0 }) {
		index.PrefixLengths = nil
	} else if len(index.PrefixLengths) != len(index.Columns) {
		return newSchemaError("%d prefix lengths for %d columns", len(index.PrefixLengths), len(index.Columns))
	}
	index.columnSet = NewColumnSet(index.Columns...)
	index.ordinals = make([]int, len(index.Columns))
	for position, id := range index.Columns {
		index.ordinals[position] = schema.GetOrdinal(id)
		switch column := schema.GetColumn(id); {
		case column.Type.Kind == TypeJSON:
			return newSchemaError("JSON column %q cannot be indexed", column.Name)
		case index.ID == PrimaryIndex && column.Nullable:
			return newSchemaError("column %q must be NOT NULL", column.Name)
		case index.PrefixLengths != nil && index.PrefixLengths[position] > 0 && column.Type.ValueKind() != KindString:
			return newSchemaError("column %q of type %v cannot have a prefix length", column.Name, column.Type)
		}
	}
	return nil
}

func (schema *Schema) validateColumnList(ids []ColumnID) error {
	if len(ids) == 0 || len(ids) > MaxIndexColumns {
		return newSchemaError("%d columns, expected 1 to %d", len(ids), MaxIndexColumns)
	}
	for position, id := range ids {
		if schema.GetOrdinal(id) < 0 || slices.Contains(ids[:position], id) {
			return newSchemaError("column ID %d is unknown or repeated", id)
		}
	}
	return nil
}

func (schema *Schema) validateConstraints() error {
	checkNames, foreignKeyNames := nameSet{}, nameSet{}
	for _, check := range schema.Checks {
		if err := checkNames.addName("CHECK constraint", check.Name); err != nil {
			return err
		}
	}
	for _, key := range schema.ForeignKeys {
		if err := foreignKeyNames.addName("foreign key", key.Name); err != nil {
			return err
		}
		if err := schema.validateForeignKey(&key); err != nil {
			return err
		}
	}
	return nil
}
