package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

// Between a prefetch and its batch, up to eight others write the same keys, and some of them are committed or synced.
func TestAdoptedRowsAreCurrent(t *testing.T) {
	const batchCount, keysInUse = 600, 12
	store, random := statetest.Open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1))
	getKey := func(number int) []byte { return []byte{byte(number), byte(number >> 8)} }
	expected := map[int][]byte{}
	var prefetchers []*state.Prefetcher
	var uncommitted []*state.Writer
	for batch := range batchCount {
		for lead := random.IntN(9); len(prefetchers) <= batch+lead; {
			prefetcher := store.NewPrefetcher()
			for offset := range keysInUse {
				hints := []state.Hint{{}, state.HintVersion(proof.VersionIndex(max(0, 2*batch-random.IntN(9))))}
				prefetcher.Request(testTableID, getKey(len(prefetchers)/2+offset), hints[random.IntN(2)])
			}
			prefetcher.LoadRows()
			prefetchers = append(prefetchers, prefetcher)
		}
		writer, err := store.Begin()
		require.NoError(t, err)
		t.Cleanup(func() { writer.Abort(state.ErrClosed) })
		require.NoError(t, writer.AdoptRows(prefetchers[batch]))
		for number := batch / 2; number < batch/2+keysInUse; number++ {
			actual, err := writer.GetData(testTableID, getKey(number))
			require.NoError(t, err)
			require.Equal(t, expected[number], actual, "batch=%d number=%d", batch, number)
		}
		for range 2 {
			number := batch/2 + random.IntN(keysInUse)
			expected[number] = [][]byte{nil, getKey(batch), getKey(batch)}[random.IntN(3)]
			_, err := writer.Put(testTableID, nil, state.Write{Key: getKey(number), Data: expected[number]})
			require.NoError(t, err)
		}
		writer.Seal()
		for uncommitted = append(uncommitted, writer); len(uncommitted) > min(random.IntN(4), batchCount-1-batch); uncommitted = uncommitted[1:] {
			_, err := uncommitted[0].Commit(nil)
			require.NoError(t, err)
		}
		if random.IntN(12) == 0 {
			require.NoError(t, store.Sync())
		}
	}
}
