package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/state/statetest"
	"github.com/vinterhall/vinterdb/proof/canon"
)

func TestStoredFilterHidesNoRowUnlessEditedWhichTheScrubDetects(t *testing.T) {
	const filterDirectory = "state/index/filters/"
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	openStore := func() *state.Store {
		store, err := state.Open(state.Options{Directory: statetest.Directory, FS: disk})
		require.NoError(t, err)
		return store
	}
	var sampledKeys [][]byte
	insertKeys := func(store *state.Store, keyCount int) {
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
	store := openStore()
	insertKeys(store, 270_000)
	var names []string
	for ; len(names) == 0; names, _ = disk.List(filterDirectory) {
		require.Less(t, int(store.Height()), 1000, "no filter was stored")
		insertKeys(store, 3000)
	}
	insertKeys(store, 1000)
	require.NoError(t, store.Close())

	store = openStore()
	for _, key := range sampledKeys {
		_, found, err := store.Snapshot().GetVersion(testTableID, key)
		require.NoError(t, err)
		require.True(t, found)
	}
	require.NoError(t, store.Close())

	statetest.EditFile(t, disk, filterDirectory+names[0], func(content []byte) []byte {
		_, afterHeader, _ := durable.DecodeRecord(content)
		words, _, err := durable.DecodeRecord(afterHeader)
		require.NoError(t, err)
		clear(words)
		durable.SealRecord(afterHeader[:durable.RecordHeaderSize+len(words)])
		return content
	})
	store = openStore()
	require.ErrorContains(t, scrubStore(store, nil), "index entry")
	require.NoError(t, store.Close())
}
