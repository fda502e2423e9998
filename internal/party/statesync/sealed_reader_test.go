package statesync

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

// newTestFetcher returns a peer that sends the first sentPercent of each response.
func newTestFetcher(store *state.Store, sentPercent int) state.Peer {
	return statetest.Peer{Store: store, Edit: func(response []byte) []byte { return response[:len(response)*sentPercent/100] }}
}

func TestSealedVersionsComeFromPeersDuringAnArchiveOutage(t *testing.T) {
	t.Parallel()
	const id = catalog.FirstUserTableID
	applyHistory := func(store *state.Store, seed uint64, batchCount int) *state.Store {
		model := statetest.NewModel(t, seed)
		model.WindowLength = 20
		for range batchCount / 100 { // A chunk ends only at a sync point.
			model.ApplyBatches(store, 100)
			require.NoError(t, store.Sync())
		}
		return store
	}
	disk := vfs.NewMem()
	options := statetest.NewPrunedOptions(disk, nil)
	var err error
	options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
	require.NoError(t, err)
	store := applyHistory(statetest.OpenWithOptions(t, options), 1, 1700)
	_, err = store.Seal(t.Context(), store.Height())
	require.NoError(t, errors.Join(err, options.Archive.Upload(t.Context()), store.Close(), disk.Rename("/remote", "/unmounted")))
	store = statetest.OpenWithOptions(t, options)
	honest, dishonest := applyHistory(statetest.Open(t, vfs.NewMem()), 1, 1700), applyHistory(statetest.Open(t, vfs.NewMem()), 2, 2000)

	var peers []state.Peer
	var peerErrors []error
	reader := &SealedReader{store: store, tryPeers: func(attempt func(state.Peer) error) error {
		peerErrors = nil
		for _, peer := range peers {
			err := attempt(peer)
			if err == nil {
				return nil
			}
			peerErrors = append(peerErrors, err)
		}
		return errors.Join(peerErrors...)
	}}
	compareVersions := func(begin, end proof.VersionIndex) error {
		for actual, err := range reader.ReadVersions(id, begin, end) {
			if err != nil {
				return err
			}
			expected, err := honest.ReadVersion(id, begin)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			begin++
		}
		require.Equal(t, end, begin)
		return nil
	}
	versionCount := proof.VersionIndex(store.Snapshot().VersionCount(id))

	peers = []state.Peer{newTestFetcher(dishonest, 100), newTestFetcher(honest, 30)}
	err = compareVersions(0, versionCount)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.NotErrorIs(t, err, durable.ErrCorrupt)
	require.ErrorIs(t, peerErrors[0], state.ErrUnauthentic)

	peers = append(peers, newTestFetcher(honest, 100))
	for _, bounds := range [][2]proof.VersionIndex{{0, versionCount}, {5, 6}, {31, 97}, {2000, versionCount}, {versionCount - 1, versionCount}} {
		require.NoError(t, compareVersions(bounds[0], bounds[1]), bounds)
	}
	for version, err := range reader.ReadVersions(id, 0, versionCount) {
		require.NoError(t, err)
		if version.Index == 40 {
			break // The runtime panics if the iterator continues.
		}
	}
}
