package state

import (
	"encoding/binary"

	"github.com/vinterhall/vinterdb/proof/table"
)

// RowEntries holds the result of Schema.AppendIndexEntry for one row and each of Schema.Indexes: the offset of each entry and of their
// end, in two bytes each, and then the entries.
type RowEntries []byte

// BuildRowEntries reuses buffer. values is a whole row of schema, whose primary key is primaryKey. A result of 64 KiB or more is invalid.
func BuildRowEntries(buffer []byte, schema *table.Schema, primaryKey []byte, values []table.Value) RowEntries {
	buffer = append(buffer[:0], make([]byte, 2*(1+len(schema.Indexes)))...)
	binary.LittleEndian.PutUint16(buffer, uint16(len(buffer)))
	for position := range schema.Indexes {
		buffer = append(schema.AppendIndexKey(buffer, &schema.Indexes[position], values), primaryKey...)
		binary.LittleEndian.PutUint16(buffer[2*(position+1):], uint16(len(buffer)))
	}
	return buffer
}

// GetEntry returns the entry in the index at position.
func (entries RowEntries) GetEntry(position int) []byte {
	start, end := binary.LittleEndian.Uint16(entries[2*position:]), binary.LittleEndian.Uint16(entries[2*position+2:])
	return entries[start:end:end]
}
