package policy

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// NameHistory is what the applications that use one table name may rely on. An application names columns or counts on their
// order, and knows nothing of policies. So no later schema with that name may send its values to more readers.
type NameHistory struct {
	// SoleWriter is the owner if no other party could ever write, and otherwise 0.
	SoleWriter table.PartyID
	// Columns are the confidential and reader columns that the name has had, each as it was first declared.
	Columns []NamedColumn
}

// NamedColumn is an element of a NameHistory.
type NamedColumn struct {
	FoldedName string
	// Position counts the visible columns before this one.
	Position uint32
	Secrecy  Secrecy
	// ReaderColumns has the folded name, a NUL and the default of each reader column, if Secrecy is SecrecyRestricted.
	ReaderColumns []string
	ReaderParties []table.PartyID
}

// Secrecy orders the kinds of columns by how much they hide.
type Secrecy uint8

// The numbers are part of the format.
const (
	SecrecyPublic     Secrecy = iota
	SecrecyErasable           // SELECT BY ALL
	SecrecyRestricted         // SELECT BY a list of readers
)

func describeColumn(schema *table.Schema, column *table.Column, position uint32) NamedColumn {
	described := NamedColumn{FoldedName: table.FoldName(column.Name), Position: position}
	switch rule := schema.GetConfidentialRule(column.ID); {
	case rule == nil:
	case rule.IsPublic:
		described.Secrecy = SecrecyErasable
	default:
		described.Secrecy, described.ReaderParties = SecrecyRestricted, rule.Readers.Parties
		for _, id := range rule.Readers.Columns {
			reader := schema.GetColumn(id)
			described.ReaderColumns = append(described.ReaderColumns, table.FoldName(reader.Name)+"\x00"+reader.Default)
		}
	}
	return described
}

// reveals reports whether a value written to column would have a reader that it did not have in earlier.
func (column *NamedColumn) reveals(earlier *NamedColumn) bool {
	return column.Secrecy < earlier.Secrecy || earlier.Secrecy == SecrecyRestricted &&
		(slices.ContainsFunc(column.ReaderColumns, func(name string) bool { return !slices.Contains(earlier.ReaderColumns, name) }) ||
			!table.RestrictTo(earlier.ReaderParties...).Includes(table.RestrictTo(column.ReaderParties...)))
}

// EndsBefore reports whether the only party that relied on the history has itself given the name to schema, which is another table.
func (history *NameHistory) EndsBefore(schema *table.Schema) bool {
	isNew := schema.Version == 0
	return history.SoleWriter == schema.Owner && (isNew || !schema.Policy.BindsOwner && !schema.Policy.IsAlteredByVote())
}

// AddSchema records a finalized schema that takes or keeps the name, and returns the value of its Policy.NeedsColumnList.
// If revealing is not nil, the schema is not allowed, and the history must be discarded.
func (history *NameHistory) AddSchema(schema *table.Schema) (needsColumnList bool, revealing *table.Column) {
	indexes := make(map[string]int, len(history.Columns))
	for index := range history.Columns {
		indexes[history.Columns[index].FoldedName] = index
	}
	position, unmovedCount := uint32(0), 0
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		if column.Hidden {
			continue
		}
		described := describeColumn(schema, column, position)
		position++
		switch index, isKnown := indexes[described.FoldedName]; {
		case isKnown && described.reveals(&history.Columns[index]):
			return false, column
		case isKnown:
			earlier := &history.Columns[index]
			if described.Position == earlier.Position {
				unmovedCount++
			}
			if described.Secrecy > earlier.Secrecy {
				described.Position = earlier.Position
				*earlier = described
			}
		case described.Secrecy != SecrecyPublic || isReaderColumn(schema, column.ID):
			history.Columns = append(history.Columns, described)
		}
	}
	if len(indexes) == 0 {
		history.SoleWriter = schema.Owner
	}
	if schema.Owner != history.SoleWriter || schema.AllowsOtherWriters() {
		history.SoleWriter = 0
	}
	return unmovedCount < len(indexes), nil
}

func isReaderColumn(schema *table.Schema, id table.ColumnID) bool {
	return slices.ContainsFunc(schema.Policy.ConfidentialRules, func(rule table.ConfidentialRule) bool { return slices.Contains(rule.Readers.Columns, id) })
}

// AppendEncoding appends the canonical encoding.
func (history *NameHistory) AppendEncoding(buffer []byte) []byte {
	buffer = canon.AppendCount(canon.AppendUvarint(buffer, history.SoleWriter), len(history.Columns))
	for _, column := range history.Columns {
		buffer = append(canon.AppendUvarint(canon.AppendString(buffer, column.FoldedName), column.Position), byte(column.Secrecy))
		buffer = canon.AppendCount(buffer, len(column.ReaderColumns))
		for _, name := range column.ReaderColumns {
			buffer = canon.AppendString(buffer, name)
		}
		buffer = canon.AppendCount(buffer, len(column.ReaderParties))
		for _, party := range column.ReaderParties {
			buffer = canon.AppendUvarint(buffer, party)
		}
	}
	return buffer
}

// ReadNameHistory is the inverse of NameHistory.AppendEncoding.
func ReadNameHistory(reader *canon.Reader) NameHistory {
	history := NameHistory{SoleWriter: table.PartyID(reader.ReadUvarint32())}
	for range reader.ReadCount(1) {
		column := NamedColumn{FoldedName: reader.ReadString(), Position: reader.ReadUvarint32(), Secrecy: Secrecy(reader.ReadUint8())}
		for range reader.ReadCount(1) {
			column.ReaderColumns = append(column.ReaderColumns, reader.ReadString())
		}
		for range reader.ReadCount(1) {
			column.ReaderParties = append(column.ReaderParties, table.PartyID(reader.ReadUvarint32()))
		}
		history.Columns = append(history.Columns, column)
	}
	return history
}

// MeasureNameHistory bounds the bytes that AddSchema builds for schema, whose columns each repeat their rule's readers.
func MeasureNameHistory(schema *table.Schema) (byteCount int) {
	const maxNameBytes, maxPartyBytes = 4 * table.MaxNameLength, 5
	for _, rule := range schema.Policy.ConfidentialRules {
		columnBytes := maxNameBytes + maxPartyBytes*len(rule.Readers.Parties)
		for _, id := range rule.Readers.Columns {
			columnBytes += maxNameBytes + len(schema.GetColumn(id).Default)
		}
		byteCount += columnBytes * len(rule.Columns)
	}
	return byteCount
}
