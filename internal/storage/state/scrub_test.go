package state_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

// intactPeer is a synced store from whose disk the tests make damaged copies.
type intactPeer struct {
	disk  *crashfs.FS
	store *state.Store
	model *statetest.Model
}

func newIntactPeer(t testing.TB) intactPeer {
	disk := crashfs.New()
	peer := intactPeer{disk, statetest.Open(t, disk), statetest.NewModel(t, 5)}
	peer.model.ApplyBatches(peer.store, 200)
	require.NoError(t, peer.store.Sync())
	return peer
}

func (peer intactPeer) copyDisk() vfs.FS { return peer.disk.CrashClone(vfs.CrashCloneCfg{}) }

func scrubStore(store *state.Store, repair func(*state.DamageError) error) error {
	if repair == nil {
		repair = func(damage *state.DamageError) error { return damage }
	}
	return store.Scrub(state.ScrubHooks{Throttle: func(func() error) error { return nil }, Repair: repair})
}

// editRecordAndChecksum changes the last byte of one record as a deliberate editor would.
func editRecordAndChecksum(content []byte) []byte {
	for offset, index := 0, uint32(0); ; index++ {
		length, headerLength := binary.Uvarint(content[offset:])
		checksum, payload := content[offset+headerLength:], content[offset+headerLength+4:][:length]
		offset += headerLength + 4 + len(payload)
		if index == 100 {
			payload[length-1] ^= 1
			binary.LittleEndian.PutUint32(checksum, crc32.Update(^index, crc32.MakeTable(crc32.Castagnoli), payload))
			return content
		}
	}
}

func TestScrubRepairsVersionLogs(t *testing.T) {
	peer := newIntactPeer(t)
	for _, test := range []struct {
		name, extension string
		edit            func([]byte) []byte
	}{
		{"flipped bit", "records", statetest.FlipMiddleBit},
		{"valid checksum", "records", editRecordAndChecksum},
		{"zeroed first half", "records", func(content []byte) []byte { clear(content[:len(content)/2]); return content }},
		{"zeroed end", "records", func(content []byte) []byte { clear(content[len(content)-20:]); return content }},
		{"offset", "offsets", statetest.FlipMiddleBit},
		{"tree node", "tree", statetest.FlipMiddleBit},
	} {
		disk, path := peer.copyDisk(), statetest.GetLogPath(testTableID, test.extension)
		statetest.EditFile(t, disk, path, test.edit)
		store := statetest.Open(t, disk)
		require.NoError(t, scrubStore(store, func(damage *state.DamageError) error {
			_, err := store.ReadVersion(testTableID, damage.Index)
			require.ErrorIs(t, err, state.ErrCorrupt, test.name)
			return store.Repair(damage, statetest.Peer{Store: peer.store})
		}), test.name)

		expected, err := durable.ReadFile(peer.disk, path)
		require.NoError(t, err)
		actual, err := durable.ReadFile(disk, path)
		require.NoError(t, err)
		require.Equal(t, expected, actual, test.name)
		peer.model.RequireStore(store)
	}
}

func TestDamagedVersionsAreReportedAndNeverServed(t *testing.T) {
	peer := newIntactPeer(t)
	disk := peer.copyDisk()
	statetest.EditFile(t, disk, statetest.GetLogPath(testTableID, "records"), func(content []byte) []byte {
		clear(content[len(content)/8 : len(content)*7/8])
		return content
	})
	store, repairCount := statetest.Open(t, disk), 0
	for index := proof.VersionIndex(store.Snapshot().VersionCount(testTableID)); index > 0; index-- {
		expected, err := peer.store.ReadVersion(testTableID, index-1)
		require.NoError(t, err)
		actual, err := store.ReadVersion(testTableID, index-1)
		if errors.Is(err, state.ErrCorrupt) {
			require.NoError(t, store.Repair(<-store.Damage(), statetest.Peer{Store: peer.store}))
			actual, err = store.ReadVersion(testTableID, index-1)
			repairCount++
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, 1, repairCount, "one repair must cover the whole damaged range")
	require.NoError(t, scrubStore(store, nil))
}

func TestScrubDetectsDamageThatNeedsARebuild(t *testing.T) {
	peer := newIntactPeer(t)
	edits := map[string]func([]byte) []byte{
		"state/logs/results.records":                 editRecordAndChecksum,
		"state/logs/results.tree":                    statetest.FlipMiddleBit,
		statetest.GetLogPath(testTableID, "records"): func(content []byte) []byte { return content[:100] },
	}
	indexFiles, err := peer.disk.List("state/runs")
	require.NoError(t, err)
	for _, name := range indexFiles {
		if strings.HasSuffix(name, ".run") {
			edits["state/runs/"+name] = statetest.FlipMiddleBit
		}
	}
	require.Len(t, edits, 4)
	for path, edit := range edits {
		disk := peer.copyDisk()
		statetest.EditFile(t, disk, path, edit)
		store, err := state.Open(state.Options{Directory: statetest.Directory, FS: disk})
		if err == nil {
			err = scrubStore(store, func(damage *state.DamageError) error { return store.Repair(damage, statetest.Peer{Store: peer.store}) })
			_ = store.Close()
		}
		require.ErrorIs(t, err, state.ErrCorrupt, path)
	}
}

func TestScrubEndsIfARepairHasNoEffect(t *testing.T) {
	peer := newIntactPeer(t)
	for _, extension := range []string{"records", "tree"} {
		disk := peer.copyDisk()
		store, repairCount := statetest.Open(t, disk), 0
		peer.model.RequireStore(store) // This loads the last blocks, which a lost earlier chunk would leave intact.
		statetest.EditFile(t, disk, statetest.GetLogPath(testTableID, extension), func(content []byte) []byte { return content[:len(content)/2] })
		err := scrubStore(store, func(damage *state.DamageError) error {
			repairCount++
			require.Less(t, repairCount, 1000, "%s: %v", extension, damage)
			return store.Repair(damage, statetest.Peer{Store: peer.store})
		})
		require.ErrorIs(t, err, state.ErrCorrupt, extension)
		require.NotErrorAs(t, err, new(*state.DamageError), "the node must rebuild its state")
	}
}

func TestScrubFindsNothingInAStoreUnderLoad(t *testing.T) {
	peer := newIntactPeer(t)
	var scrubs errgroup.Group
	scrubs.Go(func() (err error) {
		for isLast := false; !isLast && err == nil; {
			isLast, err = peer.store.Height() == 500, scrubStore(peer.store, nil)
		}
		return err
	})
	for range 30 {
		peer.model.ApplyBatches(peer.store, 10)
		require.NoError(t, peer.store.Sync())
	}
	require.NoError(t, scrubs.Wait())
}

// scrubWithRestarts runs one pass, in which applyBatch and a restart follow every third step.
func scrubWithRestarts(t *testing.T, disk vfs.FS, applyBatch func(*state.Store)) (restartCount int, err error) {
	errInterrupted := errors.New("interrupted")
	for ; ; restartCount++ {
		require.Less(t, restartCount, 500, "the pass does not advance")
		store, stepCount := statetest.Open(t, disk), 0
		err = store.Scrub(state.ScrubHooks{
			Repair: func(damage *state.DamageError) error { return damage },
			Throttle: func(saveCursor func() error) error {
				stepCount++
				if stepCount < 3 {
					return nil
				}
				require.NoError(t, saveCursor())
				return errInterrupted
			},
		})
		if !errors.Is(err, errInterrupted) {
			return restartCount, err
		}
		applyBatch(store)
		require.NoError(t, store.Close())
	}
}

func TestScrubResumesAfterRestarts(t *testing.T) {
	peer := newIntactPeer(t)
	disk := peer.copyDisk()
	restartCount, err := scrubWithRestarts(t, disk, func(store *state.Store) { peer.model.ApplyBatches(store, 1) })
	require.NoError(t, err)
	require.Greater(t, restartCount, 10)
	_, err = disk.Stat("state/scrub")
	require.ErrorIs(t, err, fs.ErrNotExist, "the next pass must start at the beginning")

	for _, path := range []string{statetest.GetLogPath(testTableID, "records"), "state/logs/results.records"} {
		disk := peer.copyDisk()
		statetest.EditFile(t, disk, path, editRecordAndChecksum)
		restartCount, err := scrubWithRestarts(t, disk, func(*state.Store) {})
		require.ErrorIs(t, err, state.ErrCorrupt, path)
		require.Positive(t, restartCount, path)
	}
}

func TestScrubResumesInsideAnIndexThatChanges(t *testing.T) {
	const rowCount = 1000
	schema, disk := statetest.NewSchema(t, testTableID), vfs.NewMem()
	store := statetest.Open(t, disk)
	var writes []state.Write
	for key := range rowCount {
		writes = append(writes, statetest.NewWrite(schema, 2*key, key, nil))
	}
	commitWrites(t, store, createTable(t, store), writes...)
	require.NoError(t, store.Close())
	nextKey := 1
	_, err := scrubWithRestarts(t, disk, func(store *state.Store) {
		commitWrites(t, store, schema, statetest.NewWrite(schema, nextKey, 0, nil), statetest.NewWrite(schema, nextKey-1, rowCount, nil))
		nextKey += 2
	})
	require.NoError(t, err)
}

// FuzzScrubCursor checks that a damaged cursor file restarts the pass instead of failing it.
func FuzzScrubCursor(f *testing.F) {
	peer := newIntactPeer(f)
	errSaved := errors.New("saved")
	require.ErrorIs(f, peer.store.Scrub(state.ScrubHooks{Throttle: func(saveCursor func() error) error { return cmp.Or(saveCursor(), errSaved) }}), errSaved)
	f.Add(uint(45), byte(1))
	f.Fuzz(func(t *testing.T, offset uint, difference byte) {
		disk := peer.copyDisk()
		statetest.EditFile(t, disk, "state/scrub", func(content []byte) []byte { content[offset%uint(len(content))] ^= difference; return content })
		require.NoError(t, scrubStore(statetest.Open(t, disk), nil))
	})
}

// FuzzRepair changes one byte of a patch. The versions must be the original ones afterwards.
func FuzzRepair(f *testing.F) {
	peer := newIntactPeer(f)
	for offset := range uint(40) {
		f.Add(offset*offset*3, byte(1)<<(offset%8))
	}
	f.Fuzz(func(t *testing.T, offset uint, difference byte) {
		store := statetest.Open(t, peer.copyDisk())
		err := store.Repair(&state.DamageError{Table: testTableID, Index: 70}, statetest.Peer{Store: peer.store, Edit: func(patch []byte) []byte {
			patch[offset%uint(len(patch))] ^= difference
			return patch
		}})
		if err != nil {
			require.ErrorIs(t, err, state.ErrUnauthentic)
		}
		require.NoError(t, scrubStore(store, nil))
	})
}

func TestScrubDetectsEditedIndexes(t *testing.T) {
	schema := statetest.NewSchema(t, testTableID)
	oldWrite, newWrite := statetest.NewWrite(schema, 1, 1, nil), statetest.NewWrite(schema, 1, 2, nil)
	oldEntry, err := schema.AppendIndexEntry(nil, schema.GetIndex(1), oldWrite.Key, oldWrite.Data)
	require.NoError(t, err)
	for name, edit := range map[string]func(*state.Store) error{
		"superseded version": func(store *state.Store) error { return store.SetStoredEntry(testTableID, 0, oldWrite.Key, 0) },
		"missing key":        func(store *state.Store) error { return store.DeleteStoredEntry(testTableID, 0, oldWrite.Key) },
		"removed entry":      func(store *state.Store) error { return store.SetStoredEntry(testTableID, 1, oldEntry, 0) },
	} {
		fileSystem := vfs.NewMem()
		store := statetest.Open(t, fileSystem)
		commitWrites(t, store, createTable(t, store), oldWrite, newWrite)
		require.NoError(t, store.Close())
		store = statetest.Open(t, fileSystem)
		require.NoError(t, scrubStore(store, nil))
		require.NoError(t, edit(store))
		require.ErrorIs(t, scrubStore(store, nil), state.ErrCorrupt, name)
	}
}

func TestDamageAboveTheLastSyncPointNeedsNoRepair(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	schema := createTable(t, store)
	commitWrites(t, store, schema, listInserts(schema, 1)...)
	require.NoError(t, store.Repair(&state.DamageError{Table: schema.ID, Index: 1}, nil))
}

func TestDamagedResultTreeGivesNoWrongRoot(t *testing.T) {
	disk := vfs.NewMem()
	store := statetest.Open(t, disk)
	statetest.NewModel(t, 1).ApplyBatches(store, 40)
	require.NoError(t, store.Close())
	statetest.EditFile(t, disk, statetest.Directory+"/logs/results.tree", statetest.FlipMiddleBit)
	store = statetest.Open(t, disk)
	_, err := store.ResultRootAt(39)
	require.ErrorIs(t, err, state.ErrCorrupt)
	require.ErrorIs(t, store.Err(), state.ErrCorrupt, "the node rebuilds a failed store")
}
