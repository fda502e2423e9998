package statetest

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

// NewPrunedOptions returns options with small caches and chunks.
func NewPrunedOptions(fileSystem vfs.FS, history readthrough.Source) state.Options {
	return state.Options{Directory: Directory, FS: fileSystem, CacheBytes: 2 << 20, ChunkBytes: 32 << 10, History: history}
}

// OpenWithOptions opens a store, and closes it when the test ends.
func OpenWithOptions(t testing.TB, options state.Options) *state.Store {
	store, err := state.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // Some tests make the store fail.
	return store
}

// PruneAll syncs store and prunes all that it may.
func PruneAll(t testing.TB, store *state.Store) {
	require.NoError(t, store.Sync())
	for isDone := false; !isDone; {
		var err error
		isDone, err = store.Prune(t.Context(), store.Height())
		require.NoError(t, err)
	}
}

// Peer is a state.Peer in the same process.
type Peer struct {
	Store *state.Store
	// Edit, if set, changes each response.
	Edit func(response []byte) []byte
}

func (peer Peer) String() string { return "test peer" }

// Fetch implements state.Peer.
func (peer Peer) Fetch(kind state.ExportKind, request []byte, readResponse func(io.Reader) error) error {
	var response []byte
	err := state.LocalPeer{Store: peer.Store}.Fetch(kind, request, func(stream io.Reader) (err error) {
		response, err = io.ReadAll(stream)
		return err
	})
	if err != nil {
		return err
	} else if peer.Edit != nil {
		response = peer.Edit(response)
	}
	return readResponse(bytes.NewReader(response))
}
