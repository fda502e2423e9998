package statetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/table"
)

// GetLogPath returns the path of a table's "records", "offsets" or "tree" file in a store from Open.
func GetLogPath(id table.ID, extension string) string {
	return fmt.Sprintf("%s/logs/table-%d.%s", Directory, id, extension)
}

// EditFile replaces the file at path with the result of edit.
func EditFile(t testing.TB, fileSystem vfs.FS, path string, edit func(content []byte) []byte) {
	content, err := durable.ReadFile(fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(fileSystem, path, edit(content)))
}

// FlipMiddleBit is an argument for EditFile.
func FlipMiddleBit(content []byte) []byte {
	content[len(content)/2] ^= 1
	return content
}

// ReplaceInRecords returns an argument for EditFile that edits a "records" file and corrects its checksums.
// original and replacement must have the same length.
func ReplaceInRecords(original, replacement string) func(content []byte) []byte {
	return func(content []byte) []byte {
		content = bytes.ReplaceAll(content, []byte(original), []byte(replacement))
		for index, unread := uint32(0), content; len(unread) > 0; index++ {
			length, lengthSize := binary.Uvarint(unread)
			length &= 1<<30 - 1 // The next bit marks a record with references.
			checksum, payload := unread[lengthSize:], unread[lengthSize+crc32.Size:][:length]
			binary.LittleEndian.PutUint32(checksum, crc32.Update(^index, crc32.MakeTable(crc32.Castagnoli), payload))
			unread = checksum[crc32.Size+length:]
		}
		return content
	}
}
