package table

import (
	"slices"
	"unicode/utf8"
)

// ID identifies a table. It is never reused.
type ID uint64

// ColumnID identifies a column within its table, from 1. It is never reused and survives a rename.
type ColumnID uint16

// IndexID identifies an index within its table. It is never reused.
type IndexID uint32

// PrimaryIndex is the ID of every table's primary key.
const PrimaryIndex IndexID = 0

// PartyID has the values of proof.PartyID. That package imports this one.
type PartyID uint32

// ColumnSet is a set of columns with one bit for each column ID modulo 64. It is exact for tables whose
// column IDs are at most 64 and a superset otherwise, which can add a conflict but never hides one.
type ColumnSet uint64

// AllColumns contains every column.
const AllColumns = ^ColumnSet(0)

// NewColumnSet returns the set of the given columns.
func NewColumnSet(ids ...ColumnID) (set ColumnSet) {
	for _, id := range ids {
		set = set.With(id)
	}
	return set
}

// With returns the set plus one column. Use | for a union.
func (set ColumnSet) With(id ColumnID) ColumnSet { return set | 1<<((id-1)%64) }

// MayContain is false only if the column is not in the set.
func (set ColumnSet) MayContain(id ColumnID) bool { return set>>((id-1)%64)&1 != 0 }

// Intersects is false only if the sets have no column in common.
func (set ColumnSet) Intersects(other ColumnSet) bool { return set&other != 0 }

// Column describes one column. Its index in Schema.Columns is its ordinal.
type Column struct {
	ID            ColumnID
	Name          string
	Type          Type
	Nullable      bool
	AutoIncrement bool
	// Hidden marks the generated primary key of a table that was declared without one, and a cell column.
	Hidden bool
	// Default and OnUpdate are SQL expressions that the origin evaluates. They are empty if absent.
	Default, OnUpdate string
	Comment           string
	// Fill is the column's value in rows that were written before the column was added. It never changes.
	Fill Value
}

// Index describes the primary key or a secondary index. All columns are in ascending order.
type Index struct {
	ID      IndexID
	Name    string
	Columns []ColumnID
	// PrefixLengths is nil, or has for each column the number of leading characters (bytes for a binary
	// type) that are indexed, with 0 for the whole value.
	PrefixLengths []uint16
	Unique        bool
	Comment       string

	ordinals  []int
	columnSet ColumnSet
}

// Ordinals returns the ordinal of each of the index's columns. The caller must not modify the slice.
func (index *Index) Ordinals() []int { return index.ordinals }

// ColumnSet returns the index's columns as a set.
func (index *Index) ColumnSet() ColumnSet { return index.columnSet }

// Check is a CHECK constraint.
type Check struct {
	Name string
	// Expression is the encoded expression that replay evaluates. SQL is the text that it was compiled from.
	Expression  []byte
	SQL         string
	NotEnforced bool
}

// ReferentialAction is what the origin does to child rows when their parent row is deleted or its key changes.
type ReferentialAction uint8

// The numbers are part of the schema encoding.
const (
	ActionDefault ReferentialAction = iota // not declared: acts as RESTRICT
	ActionRestrict
	ActionNoAction
	ActionCascade
	ActionSetNull
)

// Schema is one version of a table's definition. Fill in the fields, then call Finalize; after that the
// schema is immutable and safe for concurrent use. To derive the next version, Clone it.
type Schema struct {
	ID       ID
	Database string
	Name     string
	Version  uint32
	Owner    PartyID
	// Columns is in declaration order.
	Columns    []Column
	PrimaryKey []ColumnID
	// Indexes holds the secondary indexes in ascending order of ID.
	Indexes     []Index
	Checks      []Check
	ForeignKeys []ForeignKey
	Policy      Policy
	// Collation is the default for new character columns.
	Collation Collation
	Comment   string
	// LastColumnID and LastIndexID are the highest IDs ever used, dropped ones included. Finalize raises them as needed.
	LastColumnID ColumnID
	LastIndexID  IndexID

	primary Index
	// ordinalByID maps a column ID to its ordinal, or to -1.
	ordinalByID []int16
	// ordinalsInIDOrder lists the ordinals in the order of the row encoding, which has no confidential column.
	ordinalsInIDOrder   []int
	policyInputs        *Schema
	hasPolicySections   bool
	confidentialColumns ColumnSet
	// ruleNumberByID maps a column ID to 1 plus the index of its ConfidentialRule, or to 0. It is nil without rules.
	ruleNumberByID []uint8
}

// HiddenKeyLength is the length in bytes of a hidden primary key.
const HiddenKeyLength = 16

// AddColumn appends column under the next unused ID and returns that ID.
func (schema *Schema) AddColumn(column Column) ColumnID {
	schema.raiseLastIDs()
	schema.LastColumnID++
	column.ID = schema.LastColumnID
	schema.Columns = append(schema.Columns, column)
	return column.ID
}

// AddIndex appends index under the next unused ID and returns that ID.
func (schema *Schema) AddIndex(index Index) IndexID {
	schema.raiseLastIDs()
	schema.LastIndexID++
	index.ID = schema.LastIndexID
	schema.Indexes = append(schema.Indexes, index)
	return index.ID
}

// AddHiddenPrimaryKey appends a hidden BINARY(16) column as the primary key. The origin generates its values.
func (schema *Schema) AddHiddenPrimaryKey() {
	schema.PrimaryKey = []ColumnID{schema.AddColumn(Column{Name: "_row_id", Type: Type{Kind: TypeBinary, Length: HiddenKeyLength}, Hidden: true})}
}

// HasHiddenPrimaryKey reports whether the table was declared without a primary key.
func (schema *Schema) HasHiddenPrimaryKey() bool {
	return schema.Columns[schema.primary.ordinals[0]].Hidden
}

// HasExactColumnSets reports whether each column has its own bit in a ColumnSet.
func (schema *Schema) HasExactColumnSets() bool { return schema.LastColumnID <= 64 }

func (schema *Schema) raiseLastIDs() {
	for ordinal := range schema.Columns {
		schema.LastColumnID = max(schema.LastColumnID, schema.Columns[ordinal].ID)
	}
	for position := range schema.Indexes {
		schema.LastIndexID = max(schema.LastIndexID, schema.Indexes[position].ID)
	}
}

// QualifiedName returns "database.table".
func (schema *Schema) QualifiedName() string {
	return FormatQualifiedName(schema.Database, schema.Name)
}

// GetOrdinal returns the index in Columns of the column with the given ID, or -1.
func (schema *Schema) GetOrdinal(id ColumnID) int {
	if int(id) >= len(schema.ordinalByID) {
		return -1
	}
	return int(schema.ordinalByID[id])
}

// GetColumn returns the column with the given ID, or nil.
func (schema *Schema) GetColumn(id ColumnID) *Column {
	if ordinal := schema.GetOrdinal(id); ordinal >= 0 {
		return &schema.Columns[ordinal]
	}
	return nil
}

// FindOrdinal returns the index in Columns of the column whose name is equal under FoldName, or -1.
// It also works before Finalize.
func (schema *Schema) FindOrdinal(name string) int {
	name = FoldName(name)
	for ordinal := range schema.Columns {
		if FoldName(schema.Columns[ordinal].Name) == name {
			return ordinal
		}
	}
	return -1
}

// GetIndex returns the index with the given ID, or nil. PrimaryIndex gives a unique index named PRIMARY.
func (schema *Schema) GetIndex(id IndexID) *Index {
	if id == PrimaryIndex {
		return &schema.primary
	}
	for position := range schema.Indexes {
		if schema.Indexes[position].ID == id {
			return &schema.Indexes[position]
		}
	}
	return nil
}

// ListIndexes returns the primary key and then the secondary indexes.
func (schema *Schema) ListIndexes() []*Index {
	indexes := []*Index{&schema.primary}
	for position := range schema.Indexes {
		indexes = append(indexes, &schema.Indexes[position])
	}
	return indexes
}

// FindIndex returns the index whose name is equal under FoldName, PRIMARY included, or nil.
func (schema *Schema) FindIndex(name string) *Index {
	for _, index := range schema.ListIndexes() {
		if FoldName(index.Name) == FoldName(name) {
			return index
		}
	}
	return nil
}

// FoldName returns the form in which identifiers compare: ASCII, Latin-1, Greek and Cyrillic capitals in
// lower case. The mapping is fixed, because strings.ToLower changes with the Unicode version.
func FoldName(name string) string {
	var folded []byte
	for offset, character := range name {
		lower := character
		switch {
		case character >= 'A' && character <= 'Z', character >= 'À' && character <= 'Þ' && character != '×',
			character >= 0x391 && character <= 0x3ab, character >= 0x410 && character <= 0x42f:
			lower += 0x20
		case character >= 0x400 && character <= 0x40f:
			lower += 0x50
		default:
			continue
		}
		if folded == nil {
			folded = []byte(name)
		}
		utf8.EncodeRune(folded[offset:], lower) // both cases have the same length
	}
	if folded == nil {
		return name
	}
	return string(folded)
}

// Clone returns a deep copy that may be modified and must be finalized before use.
func (schema *Schema) Clone() *Schema {
	clone := *schema
	clone.ruleNumberByID = nil
	clone.Columns = slices.Clone(schema.Columns)
	for ordinal := range clone.Columns {
		columnType := &clone.Columns[ordinal].Type
		columnType.Members = slices.Clone(columnType.Members)
	}
	clone.PrimaryKey = slices.Clone(schema.PrimaryKey)
	clone.Indexes = slices.Clone(schema.Indexes)
	for position := range clone.Indexes {
		index := &clone.Indexes[position]
		index.Columns, index.PrefixLengths = slices.Clone(index.Columns), slices.Clone(index.PrefixLengths)
	}
	clone.Checks = slices.Clone(schema.Checks)
	for position := range clone.Checks {
		clone.Checks[position].Expression = slices.Clone(clone.Checks[position].Expression)
	}
	clone.ForeignKeys = slices.Clone(schema.ForeignKeys)
	for position := range clone.ForeignKeys {
		key := &clone.ForeignKeys[position]
		key.Columns, key.ParentColumns = slices.Clone(key.Columns), slices.Clone(key.ParentColumns)
	}
	clone.Policy = schema.Policy.clone()
	return &clone
}
