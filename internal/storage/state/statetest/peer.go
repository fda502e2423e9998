package statetest

import (
	"bytes"
	"errors"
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

func (peer Peer) editResponse(response []byte) []byte {
	if peer.Edit == nil {
		return response
	}
	return peer.Edit(response)
}

// FetchPatch implements state.Peer.
func (peer Peer) FetchPatch(request state.PatchRequest) ([]byte, error) {
	patch, err := peer.Store.ExportPatch(request)
	return peer.editResponse(patch), err
}

func (peer Peer) transferStream(write func(io.Writer) error, read func(io.Reader) error) error {
	var response bytes.Buffer
	if err := write(&response); err != nil {
		return errors.New(err.Error()) // As over a network, only the text arrives.
	}
	return read(bytes.NewReader(peer.editResponse(response.Bytes())))
}

// FetchSegment implements state.Peer.
func (peer Peer) FetchSegment(request []byte, readEntries func(io.Reader) error) error {
	return peer.transferStream(func(output io.Writer) error { return peer.Store.ExportSegment(output, request) }, readEntries)
}

// FetchJoinPlan implements state.Peer.
func (peer Peer) FetchJoinPlan(request state.PlanRequest, readPlan func(io.Reader) error) error {
	return peer.transferStream(func(output io.Writer) error { return peer.Store.ExportJoinPlan(output, request) }, readPlan)
}
