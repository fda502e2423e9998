package statesync

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

func generateHistory(t testing.TB, fileSystem vfs.FS, seed uint64, height int) (*state.Store, *statetest.Model) {
	store, model := statetest.Open(t, fileSystem), statetest.NewModel(t, seed)
	model.ApplyBatches(store, height)
	return store, model
}

func getTarget(t testing.TB, store *state.Store) Target {
	root, err := store.ResultRootAt(store.Height())
	require.NoError(t, err)
	return NewTarget(proof.Statement{LastHeight: store.Height(), ResultRoot: root})
}

func encodeTransfer(t testing.TB, store *state.Store, firstHeight proof.Height) []byte {
	var stream bytes.Buffer
	require.NoError(t, WriteTransfer(t.Context(), &stream, store, Span{firstHeight, store.Height(), store.Height()}))
	return stream.Bytes()
}

func TestInterruptedTransferResumes(t *testing.T) {
	source, model := generateHistory(t, vfs.NewMem(), 1, heightsPerChunk+200)
	fileSystem, target, stream := vfs.NewMem(), getTarget(t, source), encodeTransfer(t, source, 1)
	store := statetest.Open(t, fileSystem)
	require.Error(t, ReadTransfer(t.Context(), bytes.NewReader(stream[:len(stream)/10]), store, target))
	require.NoError(t, store.Close())

	store = statetest.Open(t, fileSystem)
	require.InDelta(t, 120, int(store.Height()), 100)
	model.RequireStore(store)
	require.NoError(t, ReadTransfer(t.Context(), bytes.NewReader(encodeTransfer(t, source, store.Height()+1)), store, target))
	require.Equal(t, target, getTarget(t, store))
	model.RequireStore(store)
}

func TestForeignHistoryIsRejected(t *testing.T) {
	honest, _ := generateHistory(t, vfs.NewMem(), 1, 20)
	dishonest, _ := generateHistory(t, vfs.NewMem(), 2, 20)
	diverged, _ := generateHistory(t, vfs.NewMem(), 2, 5)
	empty, target := statetest.Open(t, vfs.NewMem()), getTarget(t, honest)

	require.ErrorIs(t, ReadTransfer(t.Context(), bytes.NewReader(encodeTransfer(t, dishonest, 1)), empty, target), state.ErrUnauthentic)
	require.ErrorContains(t, ReadTransfer(t.Context(), bytes.NewReader(encodeTransfer(t, honest, 2)), empty, target), "does not lead to target")
	require.Zero(t, empty.Height())
	for _, firstHeight := range []proof.Height{1, 6} {
		require.ErrorIs(t, ReadTransfer(t.Context(), bytes.NewReader(encodeTransfer(t, honest, firstHeight)), diverged, target), state.ErrUnauthentic)
		require.Equal(t, proof.Height(5), diverged.Height())
	}
}

func TestNewerSnapshotFormatIsRefused(t *testing.T) {
	stream := durable.Format{Name: transferFormat.Name, Version: 2}.AppendRecord(nil, nil)
	require.ErrorIs(t, ReadTransfer(t.Context(), bytes.NewReader(stream), statetest.Open(t, vfs.NewMem()), Target{}), durable.ErrUnsupportedVersion)
}

// FuzzReadTransfer replaces one record, with a valid checksum. The store must end as a usable prefix
// of the true history.
func FuzzReadTransfer(f *testing.F) {
	source, _ := generateHistory(f, vfs.NewMem(), 2, 3)
	target, original := getTarget(f, source), encodeTransfer(f, source, 1)
	var records [][]byte
	for remainder := original; len(remainder) > 0; {
		payload, next, err := durable.DecodeRecord(remainder)
		require.NoError(f, err)
		f.Add(uint(len(records)), payload[:len(payload)-1])
		f.Add(uint(len(records)), statetest.FlipMiddleBit(bytes.Clone(payload)))
		records, remainder = append(records, payload), next
	}
	f.Add(uint(1), target.ResultRoot[:])
	f.Fuzz(func(t *testing.T, replacedIndex uint, replacement []byte) {
		var stream []byte
		for index, payload := range records {
			if uint(index) == replacedIndex%uint(len(records)) {
				payload = replacement
			}
			stream = durable.AppendRecord(stream, payload)
		}
		store := statetest.Open(t, vfs.NewMem())
		if err := ReadTransfer(t.Context(), bytes.NewReader(stream), store, target); err != nil {
			require.NotErrorIs(t, err, state.ErrCorrupt, "a peer must not be able to make a node delete its state")
			require.NoError(t, ReadTransfer(t.Context(), bytes.NewReader(original), store, target))
		}
		require.Equal(t, target, getTarget(t, store))
	})
}

func TestSnapshotRestoresAnyEarlierHeight(t *testing.T) {
	var stream bytes.Buffer
	source, model := generateHistory(t, vfs.NewMem(), 1, 60)
	target := getTarget(t, source)
	model.ApplyBatches(source, 5)
	require.NoError(t, WriteTransfer(t.Context(), &stream, source, Span{1, 60, 60}))

	store := statetest.Open(t, vfs.NewMem())
	for _, target.Height = range []proof.Height{25, 60} {
		require.NoError(t, ReadTransfer(t.Context(), bytes.NewReader(stream.Bytes()), store, target))
		require.Equal(t, target.Height, store.Height())
		model.RequireStore(store)
	}
	require.ErrorIs(t, WriteTransfer(t.Context(), &stream, source, Span{1, 66, 66}), state.ErrHeightNotApplied)
}

func TestRollBackState(t *testing.T) {
	options := state.Options{Directory: statetest.Directory, FS: vfs.NewMem()}
	store, _ := generateHistory(t, options.FS, 1, 80)
	require.NoError(t, store.Close())
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, RollBackState(canceled, options, 50, nil), context.Canceled)
	require.NoError(t, RollBackState(t.Context(), options, 50, nil))
	require.NoError(t, RollBackState(t.Context(), options, 50, nil))

	_, model := generateHistory(t, vfs.NewMem(), 1, 50)
	store = statetest.Open(t, options.FS)
	model.RequireStore(store)
	model.ApplyBatches(store, 10)
	model.RequireStore(store)
	require.NoError(t, store.Close())

	require.NoError(t, durable.RemoveDirectory(options.FS, options.Directory))
	remainingNames, err := options.FS.List("")
	require.NoError(t, err)
	require.Empty(t, remainingNames)
}

func TestPrunedStateIsRolledBackWithoutItsHistory(t *testing.T) {
	generate := func(store *state.Store, height int) *statetest.Model {
		model := statetest.NewModel(t, 1)
		model.WindowLength = 20
		model.ApplyBatches(store, height)
		require.NoError(t, store.Sync())
		return model
	}
	complete := statetest.Open(t, vfs.NewMem())
	surviving := generate(complete, 1700)
	options := statetest.NewPrunedOptions(vfs.NewMem(), complete.ServeHistory)
	store := statetest.OpenWithOptions(t, options)
	generate(store, 1750)
	_, err := store.Prune(t.Context(), 1650)
	require.NoError(t, err)
	require.NoError(t, store.Close())

	options.History = nil
	require.ErrorIs(t, RollBackState(t.Context(), options, 1660, nil), ErrRollbackPruned, "the conflict window starts before the base")
	require.NoError(t, RollBackState(t.Context(), options, 1700, nil))
	store = statetest.OpenWithOptions(t, options)
	require.Equal(t, getTarget(t, complete), getTarget(t, store))
	surviving.ApplyBatches(store, 10)
	surviving.RequireSnapshot(store.Snapshot())
}

func TestJoinStartsOverIfItsBaseIsInsideTheConflictWindow(t *testing.T) {
	source, model := statetest.Open(t, vfs.NewMem()), statetest.NewModel(t, 1)
	model.WindowLength = 20
	model.ApplyBatches(source, 100)
	target := getTarget(t, source)
	model.ApplyBatches(source, 10)
	laterTarget, options := getTarget(t, source), statetest.NewPrunedOptions(vfs.NewMem(), nil)
	store, err := state.Join(t.Context(), options, state.JoinOptions{RootHeight: laterTarget.RootHeight, ResultRoot: laterTarget.ResultRoot, Peers: []state.Peer{state.LocalPeer{Store: source}}})
	require.NoError(t, err)
	require.NoError(t, store.Close())

	client := connectPeers(t, source)
	require.ErrorIs(t, client.Join(t.Context(), options, target), errUselessJoin)
	require.NoError(t, client.Join(t.Context(), options, target))
	require.EqualValues(t, 80, statetest.OpenWithOptions(t, options).BaseHeight())
}
