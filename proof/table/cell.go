package table

import (
	"crypto/sha256"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// WrappedKeyLength is the length of a payload's key after its encryption under the key of a reader set.
const WrappedKeyLength = 24

// PayloadID identifies a payload by the transaction that attached it, and its index among that transaction's attachments.
// In a transaction's body, Position 0 means that transaction.
type PayloadID struct {
	Position uint64
	Index    uint32
}

// PayloadReference is the part of a Cell that stays the same when its readers change. Replay derives it from the
// attaching transaction. If Position is 0, the other fields besides Index are zero.
type PayloadReference struct {
	PayloadID
	Author PartyID
	// LastColumn is the highest column ID of the rule when the payload was attached.
	LastColumn ColumnID
	Length     uint32
	Hash       [sha256.Size]byte
}

// Cell is what a row holds in place of the columns of a ConfidentialRule.
type Cell struct {
	PayloadReference
	// ReaderSet is the position of the transaction that created the set, or 0 under BY ALL.
	ReaderSet  uint64
	WrappedKey [WrappedKeyLength]byte
}

// AppendEncoding appends the content of the cell column.
func (cell *Cell) AppendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, cell.Position), cell.Index)
	if cell.Position != 0 {
		buffer = canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(buffer, cell.Author), cell.LastColumn), cell.Length)
		buffer = append(buffer, cell.Hash[:]...)
	}
	return append(canon.AppendUvarint(buffer, cell.ReaderSet), cell.WrappedKey[:]...)
}

// DecodeCell decodes a sealed value, or a value of a cell column that is not NULL.
func DecodeCell(value Value) (cell Cell, err error) {
	reader := canon.NewReader(value.Bytes())
	cell.PayloadID = PayloadID{reader.ReadUvarint(), reader.ReadUvarint32()}
	if cell.Position != 0 {
		cell.Author, cell.LastColumn, cell.Length = readPartyID(&reader), ReadColumnID(&reader), reader.ReadUvarint32()
		reader.ReadInto(cell.Hash[:])
	}
	cell.ReaderSet = reader.ReadUvarint()
	reader.ReadInto(cell.WrappedKey[:])
	return cell, reader.Finish()
}

// SealedTextPrefix starts the text of a sealed value, and ErasedTextPrefix does so after MarkErased. The position and index of its payload follow.
const SealedTextPrefix, ErasedTextPrefix = "<confidential ", "<erased "

func (value Value) appendSealedText(buffer []byte) []byte {
	reader, prefix := canon.NewReader(value.Bytes()), SealedTextPrefix
	if value.IsMarkedErased() {
		prefix = ErasedTextPrefix
	}
	return fmt.Appendf(buffer, "%s%d.%d>", prefix, reader.ReadUvarint(), reader.ReadUvarint())
}

// MarkErased changes the text of the sealed values of rule in a decoded row.
func (schema *Schema) MarkErased(values []Value, rule *ConfidentialRule) {
	for _, id := range rule.Columns {
		values[schema.GetOrdinal(id)].scale = 1
	}
}

// IsMarkedErased reports whether MarkErased has changed the value.
func (value Value) IsMarkedErased() bool { return value.IsSealed() && value.scale != 0 }

// IsSealed reports whether the value stands for that of a confidential column. Its Bytes are the row's Cell.
func (value Value) IsSealed() bool { return value.kind == KindSealed }

// NewSealed is the inverse of Value.Bytes for a sealed value. cell must not change while the value is in use.
func NewSealed(cell []byte) Value { return Value{kind: KindSealed, text: aliasString(cell)} }

// GetComparable returns the encoded PayloadID of a sealed value as a string, and any other value unchanged. A policy compares
// these, so a change of the readers is no change of the value.
func (value Value) GetComparable() Value {
	if !value.IsSealed() {
		return value
	}
	reader := canon.NewReader(value.Bytes())
	reader.ReadUvarint()
	reader.ReadUvarint()
	return NewString(value.text[:reader.Offset()])
}

// DecodeCellValue returns the value of the cell column of rule in a stored row.
func (schema *Schema) DecodeCellValue(row []byte, rule *ConfidentialRule) (Value, error) {
	column := schema.GetColumn(rule.CellColumn)
	cell, offset := seekValue(row, 0, column)
	if offset < 0 {
		return Value{}, schema.newUndecodableColumnError(column)
	}
	return cell, nil
}

// VisitCells calls visit for each rule whose values in a decoded row are sealed. visit may replace them.
func (schema *Schema) VisitCells(values []Value, visit func(*ConfidentialRule, *Cell) error) error {
	for index := range schema.Policy.ConfidentialRules {
		rule := &schema.Policy.ConfidentialRules[index]
		if value := values[schema.GetOrdinal(rule.Columns[0])]; value.IsSealed() {
			cell, err := DecodeCell(value)
			if err == nil {
				err = visit(rule, &cell)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// sealValue returns the value of a confidential column in a row whose cell column has the value cell.
func (column *Column) sealValue(cell Value) Value {
	if cell.IsNull() {
		return column.Fill
	}
	return NewSealed(cell.Bytes())
}

// decodeSealedValues is DecodeColumns for the confidential columns.
func (schema *Schema) decodeSealedValues(values []Value, row []byte, columns ColumnSet) error {
	for index := range schema.Policy.ConfidentialRules {
		rule := &schema.Policy.ConfidentialRules[index]
		if !columns.Intersects(NewColumnSet(rule.Columns...)) {
			continue
		}
		cell, err := schema.DecodeCellValue(row, rule)
		if err != nil {
			return err
		}
		for _, id := range rule.Columns {
			if ordinal := schema.ordinalByID[id]; columns.MayContain(id) {
				values[ordinal] = schema.Columns[ordinal].sealValue(cell)
			}
		}
	}
	return nil
}
