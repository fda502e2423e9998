package sortedrun

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// buildRun returns a run whose summary has been encoded and decoded, and its bytes.
func buildRun(t testing.TB, entries []Entry, hasFilters bool) (*Run, []byte) {
	var output bytes.Buffer
	writer := Writer{Output: &output, HasFilters: hasFilters}
	for index := range entries {
		writer.Add(&entries[index])
	}
	summary, err := writer.Finish()
	require.NoError(t, err)
	require.EqualValues(t, output.Len(), summary.Length)
	summary, err = ReadSummary(new(canon.NewReader(AppendSummary(nil, &summary))))
	require.NoError(t, err)
	return &Run{Summary: summary, File: bytes.NewReader(output.Bytes())}, output.Bytes()
}

func buildAscendingEntries(entryCount int) []Entry {
	entries := make([]Entry, entryCount)
	for index := range entries {
		entries[index] = Entry{Key: binary.BigEndian.AppendUint64(nil, uint64(2*index)), Version: uint64(index), IsRemoved: index%7 == 0}
	}
	return entries
}

func areEqual(left, right *Entry) bool {
	return bytes.Equal(left.Key, right.Key) && left.Version == right.Version && left.IsRemoved == right.IsRemoved && bytes.Equal(left.Value, right.Value)
}

func TestMergerAgreesWithAMap(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Long keys and values make deep trees and oversized blocks.
		prefix, suffix := strings.Repeat("p", []int{0, 3, 40}[seed%3]), strings.Repeat("s", []int{0, 0, 200, 3000}[seed%4])
		drawKey := func() []byte {
			digits := []byte{byte(random.IntN(40)), byte(random.IntN(40))}[:min(random.IntN(20), 2)]
			return []byte(prefix[:len(prefix)*min(random.IntN(50), 1)] + string(digits) + suffix[:len(suffix)*random.IntN(2)])
		}
		var runs []*Run
		newest, version := map[string]Entry{}, uint64(0)
		for number := range 1 + random.IntN(5) {
			changes := map[string]Entry{}
			for range random.IntN(1 << random.IntN(13)) {
				version++
				entry := Entry{Key: drawKey(), Version: version, IsRemoved: random.IntN(4) == 0, Value: bytes.Repeat([]byte{byte(version)}, 9000*(random.IntN(500)/499)+random.IntN(2))}
				changes[string(entry.Key)] = entry
			}
			maps.Copy(newest, changes)
			run, _ := buildRun(t, sortEntries(changes), random.IntN(2) == 0)
			run.FileID, runs = uint64(number), append(runs, run)
		}
		merger, sorted := NewMerger(runs, NewCache(int64(random.IntN(200_000)))), sortEntries(newest)
		if seed%5 == 0 {
			merger = NewSequentialMerger(runs, 10_000)
		}
		for range 40 {
			key := drawKey()
			expected, exists := newest[string(key)]
			actual := merger.Find(key)
			require.True(t, exists == (actual != nil) && (!exists || areEqual(&expected, actual)), "seed=%d key=%x", seed, key)

			selection := Selection{drawKey(), drawKey(), random.Uint64N(version+2) * random.Uint64N(2), random.IntN(2) == 0}
			if random.IntN(3) == 0 {
				selection.Lower, selection.Upper = nil, nil
			}
			selected := slices.DeleteFunc(slices.Clone(sorted), func(entry Entry) bool {
				return entry.Version < selection.MinVersion || bytes.Compare(entry.Key, selection.Lower) < 0 || selection.Upper != nil && bytes.Compare(entry.Key, selection.Upper) >= 0
			})
			if selection.IsReverse {
				slices.Reverse(selected)
			}
			merger.Select(selection)
			for index := range selected {
				if actual := merger.Next(); actual == nil || !areEqual(&selected[index], actual) {
					t.Fatalf("seed=%d selection=%+v: expected %+v, actual %+v", seed, selection, selected[index], actual)
				}
			}
			require.Nil(t, merger.Next(), "seed=%d", seed)
			require.NoError(t, merger.Err())
		}
	}
}

func sortEntries(entries map[string]Entry) []Entry {
	return slices.SortedFunc(maps.Values(entries), func(left, right Entry) int { return bytes.Compare(left.Key, right.Key) })
}

func TestWriterRefusesKeysOutOfOrder(t *testing.T) {
	for _, keys := range [][2]string{{"", ""}, {"a", "a"}, {"ab", "a"}, {"ab", "aa"}} {
		writer := Writer{Output: io.Discard}
		writer.Add(&Entry{Key: []byte(keys[0])})
		writer.Add(&Entry{Key: []byte(keys[1])})
		_, err := writer.Finish()
		require.ErrorContains(t, err, "is not above")
	}
}

func TestBytesDependOnlyOnTheEntries(t *testing.T) {
	entries := buildAscendingEntries(30_000)
	_, expected := buildRun(t, entries, true)
	hash := sha256.Sum256(expected)
	require.Equal(t, "460983247d0a4f5d7c164baa4be8d7d47dba7d7030478b8215f86362d1164ac1", hex.EncodeToString(hash[:]), "the stored format has changed")

	var output bytes.Buffer
	writer := Writer{Output: &output, HasFilters: true}
	for _, written := range [][]Entry{entries[5:9000], entries} {
		output.Reset()
		for index := range written {
			writer.Add(&written[index])
		}
		_, err := writer.Finish()
		require.NoError(t, err)
	}
	require.Equal(t, expected, output.Bytes())
}

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (reader *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	reader.readCount++
	return reader.ReaderAt.ReadAt(buffer, offset)
}

func TestFiltersVersionsAndTheCacheSaveReads(t *testing.T) {
	const entryCount = 200_000
	entries := buildAscendingEntries(entryCount)
	run, _ := buildRun(t, entries, true)
	file := &countingReader{ReaderAt: run.File}
	run.File = file
	cursor := run.NewCursor(nil)
	require.True(t, cursor.SeekForward(nil, entryCount-1))
	require.Equal(t, run.levelCount, file.readCount)

	cache := NewCache(16 << 20)
	countReads := func(remainder uint64) int {
		file.readCount, cursor = 0, run.NewCursor(cache)
		for number := remainder; number < 2*entryCount; number += 2000 {
			key := binary.BigEndian.AppendUint64(nil, number)
			require.Equal(t, remainder == 0, cursor.Find(key, HashKey(key)))
		}
		return file.readCount
	}
	branchCount := countReads(1)
	require.Less(t, countReads(3), 20)
	require.Greater(t, countReads(0), branchCount)
	require.Zero(t, countReads(0))
}

func readEverything(run *Run) error {
	merger := NewMerger([]*Run{run}, nil)
	for _, selection := range []Selection{{}, {IsReverse: true}, {Lower: []byte{0, 0, 0, 0, 0, 0, 3}}, {Upper: []byte{0, 0, 0, 0, 0, 0, 3}, IsReverse: true}} {
		for merger.Select(selection); merger.Next() != nil; {
		}
		merger.Find(selection.Lower)
	}
	return merger.Err()
}

func TestEveryDamagedByteIsReported(t *testing.T) {
	run, content := buildRun(t, buildAscendingEntries(1100), true)
	require.Equal(t, 2, run.levelCount)
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, readEverything(run), durable.ErrCorrupt)
		content[offset] ^= 1 << (offset % 8)
	}
	require.NoError(t, readEverything(run))
	run.File = bytes.NewReader(content[:len(content)-1])
	require.ErrorIs(t, readEverything(run), durable.ErrCorrupt)
}

// FuzzBlock reads arbitrary content with a valid checksum, as the root above a valid run and as the only block.
func FuzzBlock(f *testing.F) {
	valid, content := buildRun(f, buildAscendingEntries(1100), true)
	_, leaf := buildRun(f, buildAscendingEntries(40), false)
	f.Add(content[valid.Length-valid.rootLength:len(content)-checksumBytes], uint8(1))
	f.Add(leaf[:len(leaf)-checksumBytes], uint8(0))
	f.Fuzz(func(t *testing.T, root []byte, branchCount uint8) {
		file := binary.LittleEndian.AppendUint32(slices.Concat(content, root), computeChecksum(root, valid.Length))
		run := &Run{Summary: valid.Summary, File: bytes.NewReader(file)}
		run.Length, run.rootLength, run.levelCount = uint64(len(file)), uint64(len(file)-len(content)), 1+int(branchCount%3)
		if err := readEverything(run); err != nil {
			require.ErrorIs(t, err, durable.ErrCorrupt)
		}
		_, _ = ReadSummary(new(canon.NewReader(root)))
	})
}
