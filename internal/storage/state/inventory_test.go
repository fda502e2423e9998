package state_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const inventoryDirectory = "/inventory"

// inventoryFixture is a verifier with sealed results, and another party's with objects of other sizes.
type inventoryFixture struct {
	t               *testing.T
	shared          *bucket
	model           *statetest.Model
	verifier, other *coldStore
}

func newBuilderOptions(disk vfs.FS) state.Options {
	options := statetest.NewPrunedOptions(disk, nil)
	options.BaseRunRole = state.BuildsBaseRuns
	return options
}

func newInventoryFixture(t *testing.T) *inventoryFixture {
	fixture := &inventoryFixture{t: t, shared: newBucket(t), model: statetest.NewModel(t, 8)}
	fixture.model.BaseLength, fixture.model.WindowLength = 500, windowLength
	fixture.verifier, fixture.other = fixture.shared.openStore(newBuilderOptions(vfs.NewMem())), newBucket(t).openStore(newBuilderOptions(vfs.NewMem()))
	for range 3 {
		fixture.model.ApplyBatches(fixture.verifier.Store, 1100)
		statetest.BuildBaseRuns(t, fixture.verifier.Store)
		fixture.verifier.offloadAll()
	}
	fixture.verifier.sealAll()
	require.NoError(t, fixture.verifier.options.Archive.Upload(t.Context()))
	statetest.ImportHeights(t, fixture.other.Store, fixture.verifier.Store, fixture.verifier.Height())
	fixture.other.evictAll()
	return fixture
}

// exportInventory returns a new disk with the verifier's inventory.
func (fixture *inventoryFixture) exportInventory() (vfs.FS, *state.Inventory) {
	disk := vfs.NewMem()
	_, err := fixture.verifier.ExportInventory(inventory.NewDirectoryWriter(disk, inventoryDirectory), fixture.verifier.BaseRuns().ListActive())
	require.NoError(fixture.t, err)
	stored, err := state.ReadInventory(disk, inventoryDirectory)
	require.NoError(fixture.t, err)
	return disk, stored
}

func (fixture *inventoryFixture) joinStore(disk vfs.FS, stored *state.Inventory) *coldStore {
	options := fixture.shared.addArchive(newBuilderOptions(disk))
	peers := []state.Peer{statetest.Peer{Store: fixture.other.Store, Edit: statetest.FlipMiddleBit}, statetest.Peer{Store: fixture.other.Store}}
	joined, err := state.Join(fixture.t.Context(), options, state.JoinOptions{Inventory: stored, Peers: peers})
	require.NoError(fixture.t, err)
	fixture.t.Cleanup(func() { _ = joined.Close() }) // Some tests close it.
	return &coldStore{joined, fixture.t, options}
}

func TestStoreThatJoinsFromAnInventoryIsComplete(t *testing.T) {
	t.Parallel()
	fixture := newInventoryFixture(t)
	verifier, model := fixture.verifier, fixture.model
	disk, stored := fixture.exportInventory()
	_, err := disk.Stat(inventoryDirectory + "/logs/results.records.sealed")
	require.NoError(t, err)
	objectsBefore, _ := fixture.shared.listObjects("versions")
	require.NoError(t, fixture.shared.Remove(objectsBefore[0]))

	joined := fixture.joinStore(disk, stored)
	require.Zero(t, joined.BaseHeight())
	require.Equal(t, verifier.BaseRuns().GetLastHeight(), joined.Height())
	actual, actualErr := stored.HashJoinedResults(t.Context(), joined.Store)
	expected, err := fixture.other.HashResults(t.Context(), stored.Height())
	require.NoError(t, errors.Join(actualErr, err))
	require.Equal(t, expected, actual)
	model.RequireStore(joined.Store)
	require.NoError(t, scrubStore(joined.Store, nil))

	model.ApplyBatches(verifier.Store, 2000)
	statetest.ImportHeights(t, joined.Store, verifier.Store, verifier.Height())
	statetest.BuildBaseRuns(t, verifier.Store)
	statetest.BuildBaseRuns(t, joined.Store)
	require.Equal(t, verifier.BaseRuns().ListActive(), joined.BaseRuns().ListActive())
	joined.offloadAll()
	joined.sealAll()
	joined.evictAll()
	model.RequireStore(joined.Store)
	require.NoError(t, scrubStore(joined.Store, nil))
}

func TestInventoryOfAnotherPartyIsVerified(t *testing.T) {
	t.Parallel()
	fixture := newInventoryFixture(t)
	verifier := fixture.verifier
	disk, stored := fixture.exportInventory()
	runs, objects := verifier.BaseRuns().ListActive(), verifier.options.Archive
	root, rootErr := verifier.ResultRootAt(verifier.Height())
	cover, err := merkle.AppendCover(nil, verifier.ResultTree(), uint64(stored.Height()), uint64(verifier.Height()))
	require.NoError(t, errors.Join(rootErr, err))
	statement := proof.Statement{LastHeight: verifier.Height(), ResultRoot: root}
	require.NoError(t, stored.Verify(statement, cover, runs))
	require.ErrorIs(t, stored.Verify(statement, cover, runs[:len(runs)-1]), state.ErrUnauthentic)
	require.ErrorIs(t, stored.Verify(proof.Statement{LastHeight: verifier.Height()}, cover, runs), state.ErrUnauthentic)
	require.NoError(t, stored.CheckRuns(t.Context(), objects))
	require.ErrorContains(t, stored.CheckRuns(t.Context(), fixture.other.options.Archive), "lacks the base run")

	// A wrong hash of a sealed group changes the hash that a quorum confirms, and the group is never returned.
	path := inventoryDirectory + "/result-hashes"
	hashes, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	hashes[0] ^= 1
	require.NoError(t, durable.WriteFile(disk, path, hashes))
	joined := fixture.joinStore(disk, stored)
	actual, actualErr := stored.HashJoinedResults(t.Context(), joined.Store)
	expected, err := verifier.HashResults(t.Context(), stored.Height())
	require.NoError(t, errors.Join(actualErr, err))
	require.NotEqual(t, expected, actual)
	_, err = joined.ReadResult(5)
	require.ErrorIs(t, err, state.ErrCorrupt)

	// The description ends with the last table's row count.
	disk, _ = fixture.exportInventory()
	format, path := durable.Format{Name: "vinterdb state inventory", Version: 1}, inventoryDirectory+"/description"
	description, err := format.ReadFile(disk, path)
	require.NoError(t, err)
	description[len(description)-1] ^= 1
	require.NoError(t, format.WriteFile(disk, path, description))
	stored, err = state.ReadInventory(disk, inventoryDirectory)
	require.NoError(t, err)
	_, err = stored.HashJoinedResults(t.Context(), fixture.joinStore(disk, stored).Store)
	require.ErrorIs(t, err, state.ErrUnauthentic)
}

func FuzzReadInventory(f *testing.F) {
	f.Add(make([]byte, 8))
	f.Add(append([]byte{0, 1, 1, 11}, make([]byte, 80)...))
	f.Fuzz(func(t *testing.T, description []byte) {
		disk := vfs.NewMem()
		require.NoError(t, durable.Format{Name: "vinterdb state inventory", Version: 1}.WriteFile(disk, "description", description))
		if stored, err := state.ReadInventory(disk, ""); err == nil {
			require.Error(t, stored.Verify(proof.Statement{LastHeight: stored.Height()}, nil, nil))
		}
	})
}
