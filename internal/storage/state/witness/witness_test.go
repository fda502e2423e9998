package witness

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

func newLeafID(index uint64) ID {
	section := keyrun.BaseSectionID{SectionID: keyrun.SectionID{Table: 1000, Index: 2}, Kind: keyrun.KindRemoved}
	return ID{Kind: KindLeaf, Section: section, Span: keyrun.Span{FirstBase: 3, LastBase: 9}, Index: index}
}

func FuzzDecode(f *testing.F) {
	var encoded []byte
	for _, entry := range []Entry{{ID: NewVersionID(1000, 7)}, {NewVersionID(1000, 1<<40), []byte("row"), make([]merkle.Hash, 10)}, {newLeafID(70), []byte("leaf"), []merkle.Hash{{1}}}} {
		encoded = entry.Append(encoded)
		f.Add(bytes.Clone(encoded))
	}
	f.Fuzz(func(t *testing.T, expected []byte) {
		entries, err := Decode(expected)
		if err != nil {
			require.ErrorIs(t, err, canon.ErrMalformed)
			return
		}
		actual := []byte{}
		for _, entry := range entries {
			actual = entry.Append(actual)
		}
		require.Equal(t, string(expected), string(actual))
	})
}

func TestDecodeEnforcesItsLimits(t *testing.T) {
	reference := (&Entry{ID: NewVersionID(1000, 7)}).Append(nil)
	entries, err := Decode(bytes.Repeat(reference, MaxEntryCount))
	require.NoError(t, err)
	require.Len(t, entries, MaxEntryCount)
	for _, encoded := range [][]byte{
		bytes.Repeat(reference, MaxEntryCount+1),
		(&Entry{ID: newLeafID(0), Content: make([]byte, MaxBytes)}).Append(nil),
		(&Entry{ID: newLeafID(0), Path: make([]merkle.Hash, maxPathLength+1)}).Append(nil),
	} {
		_, err := Decode(encoded)
		require.ErrorIs(t, err, canon.ErrMalformed)
	}
}

func TestCacheKeepsAnEntryForLongerThanOriginsOmitIt(t *testing.T) {
	var cache Cache
	cache.Add(Entry{ID: newLeafID(65), Content: []byte("leaf")}, nil)
	cache.Add(Entry{ID: NewVersionID(1000, 0), Content: []byte("row")}, []byte("key"))
	sharedCount, cachedCount := 0, 0
	for entry, isShared := cache.FindEntry(NewVersionID(1000, 0)); entry != nil; entry, isShared = cache.FindEntry(NewVersionID(1000, 0)) {
		if cachedCount++; isShared {
			sharedCount++
			require.EqualValues(t, 2, cache.FindLeaves(newLeafID(64)))
		}
		cache.Add(Entry{ID: NewVersionID(1001, 0), Content: make([]byte, 100_000)}, []byte("key"))
	}
	require.InDelta(t, cacheBytes/100_000, cachedCount, 3)
	require.InDelta(t, cachedCount/2, sharedCount, 2)
	require.Empty(t, cache.pages)
	require.Len(t, cache.items, 1)
	require.Len(t, cache.newestVersions, 1)
}

func TestLaterEntriesHideNeitherContentNorANewerVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		cache.Add(Entry{ID: NewVersionID(1000, 5), Content: []byte("row")}, []byte("key"))
		cache.Add(Entry{ID: NewVersionID(1000, 5)}, []byte("key"))
		cache.Add(Entry{ID: NewVersionID(1000, 4), Content: []byte("old row")}, []byte("key"))
		index, _ := cache.FindVersion(1000, []byte("key"))
		require.Equal(t, "row", string(cache.GetContent(NewVersionID(1000, index))))
		time.Sleep(maxSharedAge)
		entry, isShared := cache.FindEntry(NewVersionID(1000, 5))
		require.NotNil(t, entry)
		require.False(t, isShared)
	})
}
