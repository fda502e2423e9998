package proof

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	versionFlagTombstone = 1 << iota
	versionFlagHasPrevious
	versionFlagHasValueHashes
)

// Version is one entry of a table's version log: one write of one row.
type Version struct {
	// Key is the encoded primary key.
	Key []byte
	// Row is the whole encoded row. It is nil for a tombstone.
	Row []byte
	// ValueHashes has the SHA-256 of each of the row's large values, in order. It is nil if there is none,
	// and for a version that format version 1 wrote.
	ValueHashes []byte
	// Columns is the set of columns that the transaction wrote.
	Columns table.ColumnSet
	Height  Height
	// Position is that of the responsible transaction, or 0 for a system row that replay wrote on
	// its own. For a row that a schema change copied, it lies in an earlier batch than Height.
	Position Position
	// Previous is the index of the key's preceding version, if HasPrevious.
	Previous    VersionIndex
	HasPrevious bool
	IsTombstone bool
}

// Append appends the canonical encoding, which HashVersion hashes.
func (version *Version) Append(buffer []byte) []byte {
	var flags byte
	if version.IsTombstone {
		flags |= versionFlagTombstone
	}
	if version.HasPrevious {
		flags |= versionFlagHasPrevious
	}
	if len(version.ValueHashes) > 0 {
		flags |= versionFlagHasValueHashes
	}
	buffer = canon.AppendUvarint(append(buffer, flags), version.Height)
	buffer = canon.AppendUvarint(buffer, version.Position)
	if version.HasPrevious {
		buffer = canon.AppendUvarint(buffer, version.Previous)
	}
	buffer = canon.AppendBytes(buffer, version.Key)
	// In zigzag form, the full set of an insert takes one byte.
	buffer = canon.AppendVarint(buffer, int64(version.Columns))
	if len(version.ValueHashes) > 0 {
		buffer = canon.AppendBytes(buffer, version.ValueHashes)
	}
	if !version.IsTombstone {
		buffer = canon.AppendBytes(buffer, version.Row)
	}
	return buffer
}

// ReadVersion is the inverse of Version.Append. It does not allocate.
func ReadVersion(reader *canon.Reader) (version Version) {
	version.readFields(reader)
	return version
}

func (version *Version) readFields(reader *canon.Reader) {
	version.Previous, version.Row, version.ValueHashes = 0, nil, nil
	flags := reader.ReadUint8()
	if flags&^(versionFlagTombstone|versionFlagHasPrevious|versionFlagHasValueHashes) != 0 {
		reader.Failf("unknown version flags=%#x", flags)
	}
	version.IsTombstone, version.HasPrevious = flags&versionFlagTombstone != 0, flags&versionFlagHasPrevious != 0
	version.Height = Height(reader.ReadUvarint())
	version.Position = Position(reader.ReadUvarint())
	if version.HasPrevious {
		version.Previous = VersionIndex(reader.ReadUvarint())
	}
	version.Key = reader.ReadBytes()
	version.Columns = table.ColumnSet(reader.ReadVarint())
	if flags&versionFlagHasValueHashes != 0 {
		version.ValueHashes = reader.ReadBytes()
		if len(version.ValueHashes) == 0 {
			reader.Failf("version flags=%#x without value hashes", flags)
		}
	}
	if !version.IsTombstone {
		version.Row = reader.ReadBytes()
	}
}

// DecodeVersion decodes a version. It does not allocate.
func DecodeVersion(encoded []byte) (version Version, err error) {
	err = version.Decode(encoded)
	return version, err
}

// Decode is DecodeVersion in place, which saves a scan two copies of each version.
func (version *Version) Decode(encoded []byte) error {
	reader := canon.NewReader(encoded)
	version.readFields(&reader)
	if err := reader.Finish(); err != nil {
		*version = Version{}
		return fmt.Errorf("decode version: %w", err)
	}
	return nil
}
