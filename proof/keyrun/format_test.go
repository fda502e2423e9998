package keyrun_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/keyrun"
)

var exampleBlock = []byte{0, 2, 'a', 'b', 10, 1, 2, 'c', 'd', 3}

func TestBlockEncoding(t *testing.T) {
	var writer keyrun.BlockWriter
	require.False(t, writer.Add([]byte("ab"), 5))
	require.False(t, writer.Add([]byte("acd"), 3))
	require.Equal(t, exampleBlock, writer.Finish())
	require.True(t, writer.Add(bytes.Repeat([]byte("z"), 1020), 1), "1,024 encoded bytes fill a block")
}

func FuzzBlockRoundTrip(f *testing.F) {
	f.Add(exampleBlock)
	f.Add([]byte{9, 0, 0})
	f.Fuzz(func(t *testing.T, block []byte) {
		var reader keyrun.BlockReader
		var writer keyrun.BlockWriter
		var expected, actual []string
		for reader.Reset(block); reader.Next(); {
			expected = append(expected, fmt.Sprintf("%x %d", reader.Key, reader.Height))
			writer.Add(reader.Key, reader.Height)
		}
		for reader.Reset(writer.Finish()); reader.Next(); {
			actual = append(actual, fmt.Sprintf("%x %d", reader.Key, reader.Height))
		}
		require.NoError(t, reader.Err())
		require.Equal(t, expected, actual)
	})
}
