package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/canon"
)

func openStoreWithDefaultCache(t *testing.T, disk vfs.FS) *state.Store {
	store, err := state.Open(state.Options{Directory: statetest.Directory, FS: disk})
	require.NoError(t, err)
	return store
}

// fillStoredFilter returns the path of a filter whose journal has keys. insertKeys must end with a sync point.
func fillStoredFilter(t *testing.T, disk vfs.FS, insertKeys func(keyCount int)) string {
	const filterDirectory = "state/runs/filters/"
	insertKeys(270_000)
	var names []string
	for round := 0; len(names) == 0; round++ {
		require.Less(t, round, 1000, "no filter was stored")
		insertKeys(3000)
		names, _ = disk.List(filterDirectory)
	}
	insertKeys(1000)
	return filterDirectory + names[0]
}

func TestStoredFilterHidesNoRowUnlessEditedWhichTheScrubDetects(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	store := openStoreWithDefaultCache(t, disk)
	var sampledKeys [][]byte
	insertKeys := func(keyCount int) {
		writer, err := store.Begin()
		for index := 0; index < keyCount && err == nil; index++ {
			key := canon.AppendUint64(nil, random.Uint64())
			if _, err = writer.Put(testTableID, nil, state.Write{Key: key, Data: key}); index%100 == 0 {
				sampledKeys = append(sampledKeys, key)
			}
		}
		require.NoError(t, err)
		_, err = writer.Commit(nil)
		require.NoError(t, err)
		require.NoError(t, store.Sync())
	}
	path := fillStoredFilter(t, disk, insertKeys)
	require.NoError(t, store.Close())

	store = openStoreWithDefaultCache(t, disk)
	for _, key := range sampledKeys {
		_, found, err := store.Snapshot().GetVersion(testTableID, key)
		require.NoError(t, err)
		require.True(t, found)
	}
	require.NoError(t, store.Close())
	requireScrubDetectsClearedFilter(t, disk, path)
}

func requireScrubDetectsClearedFilter(t *testing.T, disk vfs.FS, path string) {
	statetest.EditFile(t, disk, path, func(content []byte) []byte {
		_, afterHeader, _ := durable.DecodeRecord(content)
		words, _, err := durable.DecodeRecord(afterHeader)
		require.NoError(t, err)
		clear(words)
		durable.SealRecord(afterHeader[:durable.RecordHeaderSize+len(words)])
		return content
	})
	store := openStoreWithDefaultCache(t, disk)
	require.ErrorContains(t, scrubStore(store, nil), "index entry")
	require.NoError(t, store.Close())
}
