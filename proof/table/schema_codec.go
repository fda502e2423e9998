package table

import (
	"bytes"
	"fmt"
	"math"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
)

// GetFormatVersion returns the lowest format version that can express the schema, which is the first byte of
// its encoding. Encoded expressions are opaque here and have their own version.
func (schema *Schema) GetFormatVersion() uint32 {
	version := max(schema.Collation.GetFormatVersion(), schema.Policy.getFormatVersion())
	for ordinal := range schema.Columns {
		version = max(version, schema.Columns[ordinal].Type.Collation.GetFormatVersion())
	}
	if schema.HasUnvalidatedForeignKey() {
		version = max(version, 3)
	}
	return version
}

// AppendEncoding appends the canonical encoding of a finalized schema.
func (schema *Schema) AppendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, byte(schema.GetFormatVersion())), schema.ID)
	buffer = canon.AppendString(canon.AppendString(buffer, schema.Database), schema.Name)
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, schema.Version), schema.Owner)
	buffer = canon.AppendString(append(buffer, byte(schema.Collation)), schema.Comment)
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, schema.LastColumnID), schema.LastIndexID)
	buffer = appendList(buffer, schema.Columns, appendColumn)
	buffer = appendList(buffer, schema.PrimaryKey, canon.AppendUvarint)
	buffer = appendList(buffer, schema.Indexes, appendIndex)
	buffer = appendList(buffer, schema.Checks, appendCheck)
	buffer = appendList(buffer, schema.ForeignKeys, appendForeignKey)
	return schema.Policy.appendEncoding(buffer)
}

// DecodeSchema decodes and finalizes an untrusted schema of any supported format version. The result does not alias encoded.
func DecodeSchema(encoded []byte) (*Schema, error) {
	input := canon.NewReader(encoded)
	reader := &input
	format.Rules{}.ReadVersion(reader)
	schema := &Schema{
		ID:           ID(reader.ReadUvarint()),
		Database:     reader.ReadString(),
		Name:         reader.ReadString(),
		Version:      reader.ReadUvarint32(),
		Owner:        readPartyID(reader),
		Collation:    ReadCollation(reader),
		Comment:      reader.ReadString(),
		LastColumnID: ReadColumnID(reader),
		LastIndexID:  IndexID(reader.ReadUvarint32()),
		Columns:      readList(reader, MaxColumns, readColumn),
		PrimaryKey:   readList(reader, MaxIndexColumns, ReadColumnID),
		Indexes:      readList(reader, MaxIndexes, readIndex),
		Checks:       readList(reader, MaxConstraints, readCheck),
		ForeignKeys:  readList(reader, MaxConstraints, readForeignKey),
		Policy:       readPolicy(reader),
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode schema: %w", err)
	}
	if err := schema.Finalize(); err != nil {
		return nil, err
	}
	if !bytes.Equal(schema.AppendEncoding(make([]byte, 0, len(encoded))), encoded) {
		return nil, fmt.Errorf("decode schema of table %q: %w: not in canonical form", schema.Name, canon.ErrMalformed)
	}
	return schema, nil
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = canon.AppendCount(buffer, len(elements))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func readList[T any](reader *canon.Reader, maxCount int, readElement func(*canon.Reader) T) (elements []T) {
	count := reader.ReadCount(1)
	if count > maxCount {
		reader.Failf("count=%d exceeds %d", count, maxCount)
	}
	for ; count > 0 && reader.Err() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}

func readUvarint16(reader *canon.Reader) uint16 {
	number := reader.ReadUvarint()
	if number > math.MaxUint16 {
		reader.Failf("uvarint=%d exceeds 16 bits", number)
	}
	return uint16(number)
}

// ReadColumnID reads a column ID that was written as a uvarint.
func ReadColumnID(reader *canon.Reader) ColumnID { return ColumnID(readUvarint16(reader)) }

func readPartyID(reader *canon.Reader) PartyID { return PartyID(reader.ReadUvarint32()) }

func appendColumn(buffer []byte, column Column) []byte {
	columnType := &column.Type
	buffer = canon.AppendString(canon.AppendUvarint(buffer, column.ID), column.Name)
	buffer = canon.AppendBool(append(buffer, byte(columnType.Kind)), columnType.Unsigned)
	buffer = append(buffer, columnType.Precision, columnType.Scale, byte(columnType.Collation))
	buffer = appendList(canon.AppendUvarint(buffer, columnType.Length), columnType.Members, canon.AppendString)
	buffer = canon.AppendBool(canon.AppendBool(canon.AppendBool(buffer, column.Nullable), column.AutoIncrement), column.Hidden)
	buffer = canon.AppendString(canon.AppendString(canon.AppendString(buffer, column.Default), column.OnUpdate), column.Comment)
	return column.Fill.AppendEncoding(buffer)
}

func readColumn(reader *canon.Reader) Column {
	return Column{
		ID:   ReadColumnID(reader),
		Name: reader.ReadString(),
		Type: Type{
			Kind: TypeKind(reader.ReadUint8()), Unsigned: reader.ReadBool(), Precision: reader.ReadUint8(), Scale: reader.ReadUint8(),
			Collation: ReadCollation(reader), Length: reader.ReadUvarint32(), Members: readList(reader, maxEnumMembers, (*canon.Reader).ReadString),
		},
		Nullable: reader.ReadBool(), AutoIncrement: reader.ReadBool(), Hidden: reader.ReadBool(),
		Default: reader.ReadString(), OnUpdate: reader.ReadString(), Comment: reader.ReadString(),
		Fill: ReadValue(reader).Clone(),
	}
}

func appendIndex(buffer []byte, index Index) []byte {
	buffer = canon.AppendString(canon.AppendUvarint(buffer, index.ID), index.Name)
	buffer = appendList(appendList(buffer, index.Columns, canon.AppendUvarint), index.PrefixLengths, canon.AppendUvarint)
	return canon.AppendString(canon.AppendBool(buffer, index.Unique), index.Comment)
}

func readIndex(reader *canon.Reader) Index {
	return Index{
		ID: IndexID(reader.ReadUvarint32()), Name: reader.ReadString(),
		Columns: readList(reader, MaxIndexColumns, ReadColumnID), PrefixLengths: readList(reader, MaxIndexColumns, readUvarint16),
		Unique: reader.ReadBool(), Comment: reader.ReadString(),
	}
}

func appendCheck(buffer []byte, check Check) []byte {
	buffer = canon.AppendString(canon.AppendBytes(canon.AppendString(buffer, check.Name), check.Expression), check.SQL)
	return canon.AppendBool(buffer, check.NotEnforced)
}

func readCheck(reader *canon.Reader) Check {
	return Check{
		Name: reader.ReadString(), Expression: bytes.Clone(reader.ReadBytes()), SQL: reader.ReadString(),
		NotEnforced: reader.ReadBool(),
	}
}
