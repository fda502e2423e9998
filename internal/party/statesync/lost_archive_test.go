package statesync

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

func applySealableHistory(t *testing.T, store *state.Store) *state.Store {
	model := statetest.NewModel(t, 1)
	model.WindowLength = 20
	for range 17 { // A chunk ends only at a sync point.
		model.ApplyBatches(store, 100)
		require.NoError(t, store.Sync())
	}
	return store
}

// openStoreWithLostObjects moves the archive to /lost on disk.
func openStoreWithLostObjects(t *testing.T, disk vfs.FS) *state.Store {
	openStore := func() *state.Store {
		options := statetest.NewPrunedOptions(disk, nil)
		var err error
		options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive"})
		require.NoError(t, err)
		return statetest.OpenWithOptions(t, options)
	}
	store := applySealableHistory(t, openStore())
	_, err := store.Seal(t.Context(), store.Height())
	require.NoError(t, errors.Join(err, store.Close(), disk.Rename("/archive", "/lost")))
	return openStore()
}

func readAllVersions(store *state.Store) error {
	const id = catalog.FirstUserTableID
	for _, err := range store.ReadVersions(id, 0, proof.VersionIndex(store.Snapshot().VersionCount(id))) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestOneFailedReadRepairsAllOfALostObject(t *testing.T) {
	t.Parallel()
	store := openStoreWithLostObjects(t, vfs.NewMem())
	scrubber := Scrubber{Store: store, Client: connectPeers(t, applySealableHistory(t, statetest.Open(t, vfs.NewMem()))), OnDamage: func(*state.DamageError) {}}
	require.ErrorIs(t, readAllVersions(store), state.ErrCorrupt)
	for len(store.Damage()) > 0 {
		require.NoError(t, scrubber.repairReportedDamage(t.Context(), time.Millisecond))
	}
	require.NoError(t, readAllVersions(store))
}

func TestRepairEndsWhenALostObjectReturns(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store, client := openStoreWithLostObjects(t, disk), connectPeers(t)
	var damage *state.DamageError
	require.ErrorAs(t, readAllVersions(store), &damage)
	attemptCount := 0
	client.ListPeers = func() []proof.Node {
		attemptCount++
		require.LessOrEqual(t, attemptCount, 2)
		if attemptCount == 2 {
			require.NoError(t, errors.Join(disk.RemoveAll("/archive"), disk.Rename("/lost", "/archive")))
		}
		return nil
	}
	require.NoError(t, client.RepairWhenPossible(t.Context(), store, damage))
	require.NoError(t, readAllVersions(store))
}

func TestLostObjectThatNoPeerHasNeedsARebuild(t *testing.T) {
	t.Parallel()
	store, client := openStoreWithLostObjects(t, vfs.NewMem()), connectPeers(t, openStoreWithLostObjects(t, vfs.NewMem()))
	var damage *state.DamageError
	require.ErrorAs(t, readAllVersions(store), &damage)
	client.ListPeers()[0].Role = proof.RoleVerifier
	err := client.RepairDamage(t.Context(), store, damage)
	require.ErrorContains(t, err, "peer refused the request")
	var violation error
	if !errors.Is(err, state.ErrCorrupt) {
		violation = fmt.Errorf("expected state.ErrCorrupt, actual a retryable error: %w", err)
	}
	bugtest.ExpectFailure(t, "journal/bugs/all-verifiers-lose-an-object.md", violation)
}
