package durable

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// ErrUnsupportedVersion reports an intact file in a format version that this binary does not read.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// Format identifies a kind of stored data. Its encoding is one record that holds Name (string),
// Version (uint32) and the payload.
type Format struct {
	Name    string
	Version uint32
}

// AppendRecord appends payload as a record of this format, such as the header of a larger file.
func (format Format) AppendRecord(buffer, payload []byte) []byte {
	return AppendRecord(buffer, canon.AppendUint32(canon.AppendString(nil, format.Name), format.Version), payload)
}

// DecodeRecord is the inverse of AppendRecord. It also returns the bytes after the record.
func (format Format) DecodeRecord(input []byte) (payload, remainder []byte, err error) {
	content, remainder, err := DecodeRecord(input)
	if err != nil {
		return nil, nil, err
	}
	reader := canon.NewReader(content)
	name, version := reader.ReadString(), reader.ReadUint32()
	if reader.Err() != nil || name != format.Name {
		return nil, nil, fmt.Errorf("%w: format=%.64q, expected %q", ErrCorrupt, name, format.Name)
	}
	if version != format.Version {
		return nil, nil, fmt.Errorf("%w: %s has version=%d and this binary reads version %d; run the release that wrote it or a later one",
			ErrUnsupportedVersion, name, version, format.Version)
	}
	return content[reader.Offset():], remainder, nil
}

// WriteFile atomically replaces the file at path with one record of this format.
func (format Format) WriteFile(fileSystem vfs.FS, path string, payload []byte) error {
	return WriteFile(fileSystem, path, format.AppendRecord(nil, payload))
}

// ReadFile returns the payload that WriteFile stored. The error wraps fs.ErrNotExist, ErrCorrupt or
// ErrUnsupportedVersion where one applies.
func (format Format) ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	content, err := ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	payload, remainder, err := format.DecodeRecord(content)
	if err == nil && len(remainder) > 0 {
		err = fmt.Errorf("%w: %d trailing bytes", ErrCorrupt, len(remainder))
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return payload, nil
}

// FileHeaderSize is the offset of the first data byte in a file from OpenFile.
const FileHeaderSize = 64

// OpenFile opens a file for reads and writes at offsets from FileHeaderSize onward. It checks the
// header of an existing file, and durably creates a missing one. Name must be at most 51 bytes.
func (format Format) OpenFile(fileSystem vfs.FS, path string) (vfs.File, error) {
	header := make([]byte, FileHeaderSize)
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		copy(header, format.AppendRecord(nil, nil))
		err = WriteFile(fileSystem, path, header)
	}
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = ReadAt(file, header, 0); err == nil {
		_, _, err = format.DecodeRecord(header)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	return file, nil
}
