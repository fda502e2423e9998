package keyrun_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/keyrun"
)

var exampleLeaf = []byte{2, 2, 'a', 'b', 10, 5, 2, 'c', 'd', 3}

func TestLeafEncoding(t *testing.T) {
	var writer keyrun.LeafWriter
	require.False(t, writer.Add(keyrun.LeafEntry{Key: []byte("ab"), Version: 5, IsNew: true}, 1))
	require.False(t, writer.Add(keyrun.LeafEntry{Key: []byte("acd"), Version: 3, IsRemoved: true}, 1))
	require.Equal(t, exampleLeaf, writer.Finish())
	require.Equal(t, []byte("ab"), keyrun.GetFirstKey(exampleLeaf))
	require.True(t, writer.Add(keyrun.LeafEntry{Key: bytes.Repeat([]byte("z"), 1020)}, 0), "1,024 encoded bytes fill a leaf")
}

func FuzzLeafRoundTrip(f *testing.F) {
	f.Add(exampleLeaf)
	f.Add(exampleLeaf[:9])
	f.Add([]byte{9, 0, 0})
	f.Fuzz(func(t *testing.T, leaf []byte) {
		var reader keyrun.LeafReader
		var writer keyrun.LeafWriter
		listEntries := func(leaf []byte) (entries []keyrun.LeafEntry) {
			for reader.Reset(leaf); reader.Next(); {
				entries = append(entries, reader.LeafEntry)
				entries[len(entries)-1].Key = append([]byte{}, reader.Key...)
			}
			return entries
		}
		expected, firstKey := listEntries(leaf), keyrun.GetFirstKey(leaf)
		for _, entry := range expected {
			writer.Add(entry, 0)
		}
		require.Equal(t, expected, listEntries(writer.Finish()))
		require.NoError(t, reader.Err())
		require.True(t, len(expected) == 0 || bytes.Equal(expected[0].Key, firstKey))
	})
}

func TestScheduleMatchesItsStepwiseDefinition(t *testing.T) {
	var spans []keyrun.Span
	var generations []int
	for base := range uint64(4000) {
		first, generation := len(spans), 0
		var expectedInputs []keyrun.Span
		span := keyrun.Span{FirstBase: base, LastBase: base}
		if len(spans) == keyrun.MaxScheduledRuns {
			last := generations[len(spans)-1]
			first, generation = slices.Index(generations, last), last+1
			expectedInputs = append(slices.Clone(spans[first:]), span)
			span.FirstBase = spans[first].FirstBase
		}
		spans, generations = append(spans[:first], span), append(generations[:first], generation)
		require.Equal(t, spans, keyrun.ListSpans(base+1))
		require.Equal(t, expectedInputs, keyrun.ListMergeInputs(base))
		require.True(t, span.IsScheduled())
		require.False(t, keyrun.Span{FirstBase: span.FirstBase - 1, LastBase: base}.IsScheduled())
	}
}
