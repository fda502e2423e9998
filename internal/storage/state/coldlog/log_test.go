package coldlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// newTestLog returns a log of one object, whose record 1 has two large values and record 2 a long remainder.
func newTestLog(t testing.TB) (*Log, [][]byte, *merkle.Tree) {
	const valueBytes = 9000
	store, err := archive.New(archive.Options{FS: vfs.NewMem(), Directory: "/archive"})
	require.NoError(t, err)
	log := NewLog(Options{Archive: store, HashPayload: merkle.HashLeaf, ListLargeValues: func(payload []byte) ([]Span, uint64, bool) {
		if len(payload) != 2*valueBytes+2 {
			return nil, 0, false
		}
		return []Span{{1, 1 + valueBytes}, {2 + valueBytes, len(payload)}}, 0, false
	}})
	payloads, tree := make([][]byte, 1<<MinLevel), merkle.NewTree(nil)
	for index := range payloads {
		payloads[index] = bytes.Repeat([]byte{byte(index)}, map[int]int{1: 2*valueBytes + 1, 2: maxInlineBytes}[index]+index%7)
		tree.Append(merkle.HashLeaf(payloads[index]))
	}
	writer := log.NewWriter(t.Context(), WriterOptions{Subtree: Subtree{Level: MinLevel, Root: tree.Root()}})
	for _, payload := range payloads {
		require.NoError(t, writer.AddRecord(payload))
	}
	description, err := writer.Finish()
	require.NoError(t, err)
	require.NoError(t, log.Append(description))
	return log, payloads, tree
}

func TestEveryRecordAndNodeIsReadable(t *testing.T) {
	log, payloads, tree := newTestLog(t)
	for level := range uint8(MinLevel + 1) {
		log.options.Archive.ClearCache()
		for index := range tree.Size() >> level {
			expected, _ := tree.ReadNode(level, index)
			actual, err := log.ReadNode(level, index)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "level=%d index=%d", level, index)
		}
	}
	var cursor Cursor
	for step := range payloads {
		index := step*5%len(payloads) ^ step%2
		actual, err := log.ReadRecord(&cursor, uint64(index), Limits{})
		require.NoError(t, err)
		require.True(t, bytes.Equal(payloads[index], actual), index)
	}
}

func TestWriterRefusesRecordsOfAnotherRoot(t *testing.T) {
	log, payloads, _ := newTestLog(t)
	writer := log.NewWriter(t.Context(), WriterOptions{Subtree: log.FindSubtree(0)})
	for _, payload := range append(payloads[1:], payloads[0]) {
		require.NoError(t, writer.AddRecord(payload))
	}
	_, err := writer.Finish()
	require.ErrorIs(t, err, durable.ErrCorrupt)
}

// An archive that replaces a group's frame gets the true records or an error.
func FuzzGroupFrame(f *testing.F) {
	log, payloads, _ := newTestLog(f)
	valid, err := log.readGroup(0, false)
	require.NoError(f, err)
	for offset := 0; offset < len(valid); offset += 3 {
		altered := bytes.Clone(valid)
		altered[offset] ^= 1 << (offset % 8)
		f.Add(altered)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var forged archive.ObjectBuilder
		forged.AddRawFrame(frame)
		require.NoError(t, log.options.Archive.PutObject(t.Context(), log.FindSubtree(0).ComputeObjectName(), &forged))
		log.options.Archive.ClearCache()
		for index, expected := range payloads[:groupLength] {
			if actual, err := log.ReadRecord(new(Cursor), uint64(index), Limits{}); err != nil {
				require.ErrorIs(t, err, durable.ErrCorrupt)
			} else {
				require.True(t, bytes.Equal(expected, actual))
			}
		}
	})
}
