package durable

import (
	"bytes"
	"encoding/binary"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
)

var testFormat = Format{Name: "test data", Version: 1}

func TestWriteFileIsAtomicAtEveryFailedOperation(t *testing.T) {
	for operationIndex := int32(0); ; operationIndex++ {
		memory := crashfs.New()
		require.NoError(t, MakeDirectory(memory, "/a/b"))
		require.NoError(t, testFormat.WriteFile(memory, "/a/b/file", []byte("old")))
		failing := errorfs.Wrap(memory, errorfs.ErrInjected.If(errorfs.OnIndex(operationIndex)))
		writeErr := testFormat.WriteFile(failing, "/a/b/file", []byte("new"))
		actual, err := testFormat.ReadFile(memory.CrashClone(vfs.CrashCloneCfg{}), "/a/b/file")
		require.NoError(t, err)
		if writeErr == nil {
			require.Equal(t, "new", string(actual))
			require.Positive(t, operationIndex)
			return
		}
		require.Contains(t, []string{"old", "new"}, string(actual))
	}
}

func TestReadFileClassifiesErrors(t *testing.T) {
	memory := vfs.NewMem()
	_, err := testFormat.ReadFile(memory, "file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	for format, expected := range map[Format]error{{testFormat.Name, 2}: ErrUnsupportedVersion, {"other data", 1}: ErrCorrupt} {
		require.NoError(t, format.WriteFile(memory, "file", nil))
		_, err = testFormat.ReadFile(memory, "file")
		require.ErrorIs(t, err, expected)
	}
}

func TestDecodeRecordRejectsEveryBitFlipAndTruncation(t *testing.T) {
	record := AppendRecord(nil, []byte("two "), []byte("parts"))
	damagedRecords := [][]byte{make([]byte, 64)}
	for bit := range 8 * len(record) {
		flipped := slices.Clone(record)
		flipped[bit/8] ^= 1 << (bit % 8)
		damagedRecords = append(damagedRecords, flipped, record[:bit/8])
	}
	for _, damaged := range damagedRecords {
		_, _, err := DecodeRecord(damaged)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestArrayReadsSpanFileAndMemory(t *testing.T) {
	array, err := OpenArray(vfs.NewMem(), "/array", testFormat, 8)
	require.NoError(t, err)
	var expected []byte
	for index := range uint64(20_000) {
		expected = binary.BigEndian.AppendUint64(expected, index)
		require.NoError(t, array.Append(expected[8*index:]))
	}
	for _, index := range []uint64{0, 15_000, 19_999} {
		copy(expected[8*index:], "replaced")
		require.NoError(t, array.Overwrite(index, []byte("replaced")))
	}
	actual := make([]byte, len(expected))
	require.NoError(t, array.Read(0, actual))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, array.Read(1, actual), "exceed count=20000")
	require.NoError(t, array.Close())
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(testFormat.AppendRecord(nil, []byte("payload")))
	f.Add([]byte{0, 0, 0, 9, 1, 2, 3, 4, 5})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, input []byte) {
		payload, remainder, err := DecodeRecord(input)
		streamed, streamErr := ReadRecord(bytes.NewReader(input), len(input))
		switch {
		case len(input) == 0:
			require.ErrorIs(t, streamErr, io.EOF)
		case err != nil:
			require.ErrorIs(t, streamErr, ErrCorrupt)
		default:
			require.Equal(t, payload, streamed)
			require.Equal(t, input, append(AppendRecord(nil, payload), remainder...))
		}
		if payload, remainder, err := testFormat.DecodeRecord(input); err == nil {
			require.Equal(t, input, append(testFormat.AppendRecord(nil, payload), remainder...))
		}
	})
}
