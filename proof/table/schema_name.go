package table

import "github.com/vinterhall/vinterdb/proof/canon"

// DecodeSchemaName returns the names in an encoded schema, at a small fraction of the cost of DecodeSchema.
// It does not validate the remainder.
func DecodeSchemaName(encoded []byte) (database, name string, err error) {
	reader := canon.NewReader(encoded)
	reader.ReadUint8()   // The format version.
	reader.ReadUvarint() // The table ID.
	database, name = reader.ReadString(), reader.ReadString()
	return database, name, reader.Err()
}
