package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// spaceKind is the first byte of an LSM key. The numbers are part of the storage format.
type spaceKind byte

const (
	// spaceManifest holds the manifests of the last sync point.
	spaceManifest spaceKind = iota + 1
	// spaceBitmap holds the entries of package bitmap.
	spaceBitmap
	// spaceAnchor holds (primary key, version index) of one in anchorInterval versions of a key.
	spaceAnchor
	// spaceLive maps the current entries of an index to a version of their row: the newest one for
	// the primary index, otherwise one since which the row has had the entry.
	spaceLive
	// spaceDead maps each entry that was ever removed to the version that last removed it. Reads of
	// the current state skip this space, so history does not slow them down. spaceLive overrides it.
	spaceDead
	// spacePruning says what the logs and indexes have lost to pruning.
	spacePruning
	// spaceBaseBitmap is like spaceBitmap, for the versions that the prefix of a pruned log keeps.
	spaceBaseBitmap
	// spaceResultHash maps the first index of each sealed group of results to the hash of its records.
	spaceResultHash
	// spaceJoinedSharing maps a table ID to the first index of the versions that came with a join plan, if any of them
	// shares a value.
	spaceJoinedSharing
	// spaceColdObject maps the first index of each of a table's archive objects to its coldlog.Description.
	spaceColdObject
	// spaceBaseRuns says which base runs the indexes read, and how the local runs relate to the boundaries.
	spaceBaseRuns
)

func getTableID(space lsm.Space) table.ID { return table.ID(binary.BigEndian.Uint64(space[4:])) }

func getIndexID(space lsm.Space) table.IndexID {
	return table.IndexID(binary.BigEndian.Uint32(space[12:]))
}

func newSpace(kind spaceKind, id table.ID, index table.IndexID) (space lsm.Space) {
	space[0] = byte(kind)
	binary.BigEndian.PutUint64(space[4:], uint64(id))
	binary.BigEndian.PutUint32(space[12:], uint32(index))
	return space
}

func toDeadSpace(space lsm.Space) lsm.Space {
	space[0] = byte(spaceDead)
	return space
}

func appendAnchorKey(buffer, key []byte, index uint64) []byte {
	return canon.AppendUint64(canon.AppendBytes(buffer, key), index)
}

// hasPointLookups is true for the spaces of primary indexes.
func hasPointLookups(space lsm.Space) bool {
	kind := spaceKind(space[0])
	return (kind == spaceLive || kind == spaceDead) && getIndexID(space) == table.PrimaryIndex
}

// convertPebbleValue implements lsm.ConvertValue.
func convertPebbleValue(space lsm.Space, entry *sortedrun.Entry) error {
	if !slices.Contains([]spaceKind{spaceAnchor, spaceLive, spaceDead, spaceJoinedSharing}, spaceKind(space[0])) {
		return nil
	}
	version, length := binary.Uvarint(entry.Value)
	if length <= 0 {
		return fmt.Errorf("index value %x is not a version index", entry.Value)
	}
	entry.Version, entry.Value = version, nil
	return nil
}

// indexBuffer holds the index changes between two sync points.
type indexBuffer struct {
	// baseHeight is the height after which the changes begin.
	baseHeight proof.Height
	// number counts the index buffers since Open, from 1.
	number uint64
	spaces lsm.SpaceMap[overlay.Changes]
}

// getChanges returns nil if there are none.
func (buffer *indexBuffer) getChanges(space lsm.Space) *overlay.Changes {
	return buffer.spaces.Get(space)
}

// writeChanges writes an index buffer that no longer changes. If it crosses a boundary, a base run may have any of its new entries.
func (buffer *indexBuffer) writeChanges(writer *lsm.Writer, crossesBoundary bool) {
	sorter := sortedrun.Sorter{Pause: writer.PauseIfDue}
	var deadItems []overlay.Item
	for _, space := range slices.SortedFunc(maps.Keys(maps.Collect(buffer.spaces.Range)), lsm.CompareSpaces) {
		deadItems = deadItems[:0]
		for item := range buffer.getChanges(space).ListItems(&sorter) {
			if item.IsDead {
				deadItems = append(deadItems, *item)
			}
			if isNew := item.IsNew && !crossesBoundary; !item.IsDead || !isNew {
				writer.Put(space, &sortedrun.Entry{Key: item.Key, Version: item.Version, IsRemoved: item.IsDead, IsNew: isNew})
			}
		}
		for _, item := range deadItems {
			writer.Put(toDeadSpace(space), &sortedrun.Entry{Key: item.Key, Version: item.Version})
		}
	}
}

// indexLayers is the newest state of all indexes: active overrides previous, which overrides the LSM.
//
// The LSM holds everything up to previous.baseHeight, and previous too once its sync point is
// complete. It never holds part of active while these layers are current, so a reader that still finds
// its layers current after reading the LSM has seen a consistent state. previous stays in the layers
// after its sync point, as a cache of recent keys and so that recent snapshots can skip spaceDead.
type indexLayers struct {
	active, previous *indexBuffer
}

// findHint returns a version of a primary index that the index buffers have for hash. It is almost always the newest of the key.
func (layers *indexLayers) findHint(space lsm.Space, hash uint32) (index uint64, found bool) {
	index, found = layers.active.getChanges(space).GetHints().Get(hash)
	if found {
		return index, true
	}
	return layers.previous.getChanges(space).GetHints().Get(hash)
}

// prefetchKey starts loading the hints and the filter of key into the CPU cache.
func (layers *indexLayers) prefetchKey(store *Store, space lsm.Space, key []byte, hash uint32) {
	layers.prefetchHints(space, hash)
	store.lsm.PrefetchFilter(space, key)
}

func (layers *indexLayers) prefetchHints(space lsm.Space, hash uint32) {
	layers.active.getChanges(space).GetHints().Prefetch(hash)
	layers.previous.getChanges(space).GetHints().Prefetch(hash)
}

// findNewestVersion returns the index of a version of key that is at least as new as its version at
// height. It may miss a key that was deleted at or before height; pass height 0 to find those too.
func (target *tableStore) findNewestVersion(key []byte, height proof.Height) (index uint64, found bool, err error) {
	reader := target.newVersionReader()
	found, err = reader.readNewestVersion(key, height)
	return uint64(reader.version.Index), found, err
}

// readNewestVersion reads the version that findNewestVersion returns.
func (reader *versionReader) readNewestVersion(key []byte, height proof.Height) (found bool, err error) {
	target := reader.table
	store, space, hash := target.store, newSpace(spaceLive, target.id, table.PrimaryIndex), target.hashKey(key)
	for {
		layers := store.layers.Load()
		for _, buffer := range [...]*indexBuffer{layers.active, layers.previous} {
			if found, err = reader.searchHints(buffer.getChanges(space).GetHints(), key, hash); found || err != nil {
				return found, err
			}
		}
		found, err = reader.searchLSM(space, key, hash)
		if err == nil && !found && height < layers.previous.baseHeight {
			found, err = reader.searchLSM(toDeadSpace(space), key, hash)
		}
		if found || err != nil || store.layers.Load() == layers {
			return found, err
		}
	}
}

// searchHints reads the version that hints has for key. It fails only if an unreadable candidate may be that one.
func (reader *versionReader) searchHints(hints *overlay.HintTable, key []byte, hash uint32) (found bool, err error) {
	for index := range hints.ListCandidates(hash) {
		if readErr := reader.readVersion(index); readErr != nil {
			err = readErr
		} else if bytes.Equal(reader.version.Key, key) {
			return true, nil
		}
	}
	return false, err
}

// searchLSM reads the version that a space of the primary index has for key, or a newer one.
func (reader *versionReader) searchLSM(space lsm.Space, key []byte, hash uint32) (found bool, err error) {
	store := reader.table.store
	if store.lsm.IsKnownAbsent(space, key) {
		return false, nil
	}
	if found, err := reader.readWitnessedVersion(key); found || err != nil {
		return found, err
	}
	if index, found := store.hints.getHint(hash); found && index < store.Snapshot().VersionCount(reader.table.id) {
		if found, _ := reader.followHint(key, index); found { // The error may concern another key.
			return true, nil
		}
	}
	if reader.cursor.IsCacheOnly {
		return false, appendfile.ErrNotCached
	}
	index, found, err := store.lsm.GetVersion(space, key)
	if !found {
		return false, err
	}
	store.hints.putHint(hash, index)
	return reader.readVersionOfKey(index, key)
}

func (reader *versionReader) readVersionOfKey(index uint64, key []byte) (found bool, err error) {
	if err = reader.readVersion(index); err == nil {
		err = reader.checkKey(key)
	}
	return err == nil, err
}

// findVersion reads the newest version of key below versionCount. height is as for findNewestVersion.
func (reader *versionReader) findVersion(key []byte, versionCount uint64, height proof.Height) (found bool, err error) {
	if found, err = reader.readNewestVersion(key, height); !found || uint64(reader.version.Index) < versionCount {
		return found, err
	}
	if found, err = reader.rewindVersions(uint64(reader.version.Index), versionCount); err == nil {
		err = reader.checkKey(key)
	}
	return found && err == nil, err
}

// checkKey returns an error unless the version just read belongs to key.
func (reader *versionReader) checkKey(key []byte) error {
	if bytes.Equal(reader.version.Key, key) {
		return nil
	}
	return reader.newCorruptionError(fmt.Sprintf("expected key %x, actual %x", string(key), reader.version.Key))
}

// rewindVersions reads the newest version below versionCount of the key of the version at index.
func (reader *versionReader) rewindVersions(index, versionCount uint64) (found bool, err error) {
	if index >= versionCount {
		if err := reader.findOldestVersionFrom(index, versionCount); err != nil || !reader.version.HasPrevious {
			return false, err
		}
		index = uint64(reader.version.Previous)
	}
	err = reader.readVersion(index)
	return err == nil, err
}

// findOldestVersionFrom reads the oldest version at or above limit of the key of the version at
// index, which must itself be at or above limit.
func (reader *versionReader) findOldestVersionFrom(index, limit uint64) error {
	version := &reader.version
	for hasUsedAnchor := false; ; {
		err := reader.readVersion(index)
		if err != nil || !version.HasPrevious || uint64(version.Previous) < limit {
			return err
		}
		index = uint64(version.Previous)
		if version.isAnchor() && !hasUsedAnchor {
			hasUsedAnchor = true
			if index, err = reader.table.findAnchor(version.Key, limit, index); err != nil {
				return err
			}
		}
	}
}

// findAnchor returns the first anchor of key in [begin, end), or end if there is none.
func (target *tableStore) findAnchor(key []byte, begin, end uint64) (uint64, error) {
	var entries entryIterator
	bounds := Range{Lower: appendAnchorKey(nil, key, begin), Upper: appendAnchorKey(nil, key, end), ignoresSpans: true}
	entries.open(target.store, newSpace(spaceAnchor, target.id, 0), bounds, maxHeight, math.MaxUint64)
	defer entries.close()
	if entries.next() {
		return entries.item.Version, nil
	}
	return end, entries.err
}
