package appendfile

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFileMatchesSlice(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})
	directory := NewDirectory(vfs.NewMem(), "", 8*BlockSize)
	defer directory.Close()
	file := directory.OpenFile("data", 0)
	var expected []byte
	for range 1000 {
		data := make([]byte, 1+random.IntN(2*BlockSize))
		_, _ = source.Read(data)
		switch flushedSize := file.FlushedSize(); random.IntN(8) {
		case 0, 1:
			require.NoError(t, file.Flush(file.Size()-random.Uint64N(min(file.Size(), 2*BlockSize)+1)))
		case 2:
			file, expected = directory.OpenFile("data", flushedSize), expected[:flushedSize]
		case 3:
			offset := flushedSize - random.Uint64N(min(flushedSize, 3*BlockSize)+1)
			require.NoError(t, file.Overwrite(offset, data))
			copy(expected[offset:flushedSize], data)
		case 4:
			data = data[:min(len(data), BlockSize-len(expected)%BlockSize)]
		}
		require.NoError(t, file.Append(data))
		expected = append(expected, data...)

		for _, offset := range []int{random.IntN(len(expected)), max(0, len(expected)-5*BlockSize)} {
			length := min(len(expected)-offset, 5*BlockSize)
			reader := file.NewReader(uint64(offset))
			actual, err := reader.ReadBytes(uint64(length))
			require.NoError(t, err)
			require.Equal(t, expected[offset:offset+length], actual)
		}
	}
	reader := file.NewReader(file.Size())
	_, err := reader.ReadBytes(1 << 40)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDescriptorsAreBounded(t *testing.T) {
	directory := NewDirectory(vfs.NewMem(), "", 0)
	defer directory.Close()
	for index := range 2 * maxOpenHandles {
		file := directory.OpenFile(fmt.Sprint(index), 0)
		require.NoError(t, file.Append([]byte{7}))
		require.NoError(t, file.Flush(1))
		reader := file.NewUncachedReader(0)
		actual, err := reader.ReadUvarint()
		require.NoError(t, err)
		require.Equal(t, uint64(7), actual)
	}
	require.Len(t, directory.handles, maxOpenHandles)
}
