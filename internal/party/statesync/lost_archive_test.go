package statesync

import (
	"context"
	"errors"
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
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

func openArchivingStore(t *testing.T, disk vfs.FS) *state.Store {
	options := statetest.NewPrunedOptions(disk, nil)
	var err error
	options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive"})
	require.NoError(t, err)
	return statetest.OpenWithOptions(t, options)
}

// reopenWithLostObjects seals store and moves the archive to /lost on disk.
func reopenWithLostObjects(t *testing.T, store *state.Store, disk vfs.FS) *state.Store {
	_, err := store.Seal(t.Context(), store.Height())
	require.NoError(t, errors.Join(err, store.Close(), disk.Rename("/archive", "/lost")))
	return openArchivingStore(t, disk)
}

func openStoreWithLostObjects(t *testing.T, disk vfs.FS) *state.Store {
	return reopenWithLostObjects(t, applySealableHistory(t, openArchivingStore(t, disk)), disk)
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

// newRestoringClient returns a client without peers, whose second repair attempt moves /lost back to the archive.
func newRestoringClient(t *testing.T, disk vfs.FS) Client {
	client, attemptCount := connectPeers(t), 0
	client.ListPeers = func() []proof.Node {
		attemptCount++
		require.LessOrEqual(t, attemptCount, 2)
		if attemptCount == 2 {
			require.NoError(t, errors.Join(disk.RemoveAll("/archive"), disk.Rename("/lost", "/archive")))
		}
		return nil
	}
	return client
}

func TestRepairEndsWhenALostObjectReturns(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store, client := openStoreWithLostObjects(t, disk), newRestoringClient(t, disk)
	var damage *state.DamageError
	require.ErrorAs(t, readAllVersions(store), &damage)
	require.NoError(t, client.RepairWhenPossible(t.Context(), store, damage))
	require.NoError(t, readAllVersions(store))
}

func scrubWithoutPauses(store *state.Store, repair func(*state.DamageError) error) error {
	return store.Scrub(state.ScrubHooks{Throttle: func(func() error) error { return nil }, Repair: repair})
}

func TestScrubContinuesWhenLostObjectsReturn(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store, client := openStoreWithLostObjects(t, disk), newRestoringClient(t, disk)
	require.NoError(t, scrubWithoutPauses(store, func(damage *state.DamageError) error { return client.RepairWhenPossible(t.Context(), store, damage) }))
	require.NoError(t, readAllVersions(store))
}

func TestObjectsThatReturnOneAtATimeStartNoRebuild(t *testing.T) {
	t.Parallel()
	disk, schema := vfs.NewMem(), statetest.NewSchema(t, catalog.FirstUserTableID)
	store := openArchivingStore(t, disk)
	for id := range 3 * recordlog.PrefixAlignment {
		writer, err := store.Begin()
		require.NoError(t, err)
		if id == 0 {
			statetest.PutSystemRows(t, writer, (&catalog.Table{Schema: schema}).EncodeRow())
		}
		if id == 2*recordlog.PrefixAlignment {
			statetest.PutSystemRows(t, writer, catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: store.Height()}}}.EncodeRow())
		}
		value, isLarge := []byte("small"), id < 8
		if isLarge { // The first group spans one object per large version.
			value = make([]byte, 256<<10)
		}
		_, putErr := writer.Put(schema.ID, schema, statetest.NewWrite(schema, id, id, value))
		_, commitErr := writer.Commit(nil)
		require.NoError(t, errors.Join(putErr, commitErr))
		if isLarge {
			require.NoError(t, store.Sync())
		}
	}
	require.NoError(t, store.Sync())
	store, client, firstGroupRepairCount := reopenWithLostObjects(t, store, disk), connectPeers(t), 0
	require.NoError(t, disk.MkdirAll("/archive", 0o700))
	require.NoError(t, scrubWithoutPauses(store, func(damage *state.DamageError) error {
		if damage.Table == schema.ID && damage.Index == 0 {
			firstGroupRepairCount++
		}
		name := regexp.MustCompile(`[0-9a-f]{64}\.zst`).FindString(damage.Error())
		require.NoError(t, disk.Rename("/lost/"+name, "/archive/"+name))
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // The repair must succeed without a retry.
		return client.RepairWhenPossible(ctx, store, damage)
	}))
	require.Greater(t, firstGroupRepairCount, 3)
	require.NoError(t, readAllVersions(store))
}

// firstGroupPeer is like a pruned node that has only live rows in the first group of a table.
type firstGroupPeer struct{ statetest.Peer }

func (peer firstGroupPeer) Fetch(kind state.ExportKind, request []byte, readResponse func(io.Reader) error) error {
	reader := canon.NewReader(request)
	if _, firstIndex := reader.ReadUvarint(), reader.ReadUvarint(); firstIndex > 0 {
		return recordlog.ErrPruned
	}
	return peer.Peer.Fetch(kind, request, readResponse)
}

func TestPartialRepairKeepsAnObjectThatCanReturn(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store, peer := openStoreWithLostObjects(t, disk), statetest.Peer{Store: applySealableHistory(t, statetest.Open(t, vfs.NewMem()))}
	damage := store.FindSealedDamage(catalog.FirstUserTableID, 0)
	require.NotNil(t, damage)
	repairErr := store.Repair(damage, firstGroupPeer{peer})

	require.NoError(t, errors.Join(disk.RemoveAll("/archive"), disk.Rename("/lost", "/archive")))
	require.NoError(t, readAllVersions(store))
	require.ErrorIs(t, repairErr, recordlog.ErrPruned)
	require.NotErrorIs(t, repairErr, state.ErrCorrupt)
}

func TestLostObjectThatNoPeerHasNeedsARebuild(t *testing.T) {
	t.Parallel()
	store, lost, lagging := openStoreWithLostObjects(t, vfs.NewMem()), openStoreWithLostObjects(t, vfs.NewMem()), statetest.Open(t, vfs.NewMem())
	var damage *state.DamageError
	require.ErrorAs(t, readAllVersions(store), &damage)
	repairFrom := func(rebuildDelay time.Duration, peers ...*state.Store) error {
		client := connectPeers(t, peers...)
		for index := range peers {
			client.ListPeers()[index].Role = proof.RoleVerifier
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		listPeers, attemptCount := client.ListPeers, 0
		client.RebuildDelay, client.ListPeers = rebuildDelay, func() []proof.Node {
			if attemptCount++; attemptCount == 2 {
				cancel()
			}
			return listPeers()
		}
		return client.RepairWhenPossible(ctx, store, damage)
	}
	require.ErrorIs(t, repairFrom(time.Nanosecond, lost), state.ErrCorrupt)
	require.ErrorIs(t, repairFrom(time.Hour, lost), context.Canceled, "the object may still return")
	require.ErrorIs(t, repairFrom(0, lost), context.Canceled, "a replica node waits for its verifier")
	require.ErrorIs(t, repairFrom(time.Nanosecond, lost, lagging), context.Canceled, "a verifier that rebuilds will have the versions")
}
