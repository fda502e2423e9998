package spill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

type countedSpace struct{ usedBytes, maxBytes uint64 }

func (space *countedSpace) ReserveTemporary(byteCount uint64) error {
	if space.usedBytes+byteCount > space.maxBytes {
		return errors.New("no space")
	}
	space.usedBytes += byteCount
	return nil
}

func (space *countedSpace) ReleaseTemporary(byteCount uint64) { space.usedBytes -= byteCount }

// newFile checks at the end of the test that Close releases all space.
func newFile(t *testing.T, maxBytes uint64) (*File, *countedSpace) {
	space := &countedSpace{maxBytes: maxBytes}
	file := &File{Disk: &Disk{Directory: t.TempDir(), Space: space}}
	t.Cleanup(func() {
		file.Close()
		require.Zero(t, space.usedBytes)
	})
	return file, space
}

type record struct{ key, value []byte }

// generateRecords has few distinct keys, with long common prefixes and trailing zeros, and some records that exceed a block.
func generateRecords(random *rand.Rand) []record {
	records := make([]record, random.IntN(3000))
	for index := range records {
		key := append(bytes.Repeat([]byte{7}, random.IntN(3)*9), make([]byte, random.IntN(3))...)
		for range random.IntN(3) {
			key = append(key, byte(random.IntN(12)))
		}
		paddingLength := random.IntN(200)
		if random.IntN(500) == 0 {
			paddingLength = random.IntN(3 * blockBytes)
		}
		records[index] = record{key, append(fmt.Append(nil, index), make([]byte, paddingLength)...)}
	}
	return records
}

func TestSorterAndTableMatchMemory(t *testing.T) {
	file, _ := newFile(t, 1<<30)
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		records, maxBytes := generateRecords(random), 1<<(seed%12*2)
		sorter, table, values := NewSorter(file, maxBytes, t.Context().Err), NewTable(file, maxBytes, t.Context().Err), map[string][][]byte{"absent": nil}
		for _, added := range records {
			require.NoError(t, errors.Join(sorter.AddRecord(added.key, added.value), table.AddRecord(added.key, added.value)))
			values[string(added.key)] = append(values[string(added.key)], added.value)
		}
		_, err := table.Finish()
		require.NoError(t, err)

		actual := []record{}
		require.NoError(t, sorter.VisitSorted(func(key, value []byte) error {
			actual = append(actual, record{append([]byte{}, key...), bytes.Clone(value)})
			return nil
		}))
		slices.SortStableFunc(records, func(left, right record) int { return bytes.Compare(left.key, right.key) })
		require.True(t, slices.EqualFunc(records, actual, func(left, right record) bool {
			return bytes.Equal(left.key, right.key) && bytes.Equal(left.value, right.value)
		}), "seed=%d", seed)

		var reader TableReader
		for key, expected := range values {
			var actual [][]byte
			require.NoError(t, reader.VisitValues(table, []byte(key), func(value []byte) error {
				actual = append(actual, bytes.Clone(value))
				return nil
			}))
			require.True(t, slices.EqualFunc(expected, actual, bytes.Equal), "seed=%d key=%x", seed, key)
		}
		table.Release()
		require.Len(t, file.freeBlocks, int(file.blockCount))
	}
}

const secret = "the price of a sealed bid"

func fillSorter(sorter *Sorter) (err error) {
	for index := 0; index < 20_000 && err == nil; index++ {
		err = sorter.AddRecord([]byte(secret), []byte(secret))
	}
	return err
}

func TestFileHasNoNameAndNoPlaintextAndDetectsDamage(t *testing.T) {
	file, space := newFile(t, 1<<30)
	sorter := NewSorter(file, 1<<18, t.Context().Err)
	require.NoError(t, fillSorter(sorter))
	entries, err := os.ReadDir(file.Disk.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	content, err := io.ReadAll(io.NewSectionReader(file.file, 0, 1<<30))
	require.NoError(t, err)
	require.EqualValues(t, space.usedBytes, len(content))
	require.Greater(t, len(content), blockBytes)
	require.NotContains(t, string(content), secret[:8])

	_, err = file.file.WriteAt(content[:pageBytes], pageBytes)
	require.NoError(t, err)
	require.ErrorContains(t, sorter.VisitSorted(func(_, _ []byte) error { return nil }), "authentication failed")
}

func TestSorterStopsAtTheLimitAndAtACancellation(t *testing.T) {
	file, _ := newFile(t, 2*blockBytes)
	require.True(t, sqlerror.HasCode(fillSorter(NewSorter(file, 1<<16, t.Context().Err)), sqlerror.CodeQueryMemoryExceeded))
	require.ErrorIs(t, fillSorter(NewSorter(file, 1<<20, func() error { return context.Canceled })), context.Canceled)
}

func TestRemoveOrphansKeepsOtherFiles(t *testing.T) {
	disk := Disk{Directory: t.TempDir()}
	for _, name := range []string{"spill-1.tmp", "key"} {
		require.NoError(t, os.WriteFile(filepath.Join(disk.Directory, name), nil, 0o600))
	}
	require.NoError(t, disk.RemoveOrphans())
	require.NoFileExists(t, filepath.Join(disk.Directory, "spill-1.tmp"))
	require.FileExists(t, filepath.Join(disk.Directory, "key"))
}
