package state

import (
	"bytes"
	"errors"
	"runtime"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxPrefetchBytes bounds the rows that AdoptRows loads. Get loads the others on demand.
	maxPrefetchBytes = 256 << 20
	// maxSpeculativeLength is the longest record that is read for a hint or a prefetch. Replay does not
	// meter those reads, so a small transaction must not be able to make them expensive.
	maxSpeculativeLength = 16 << 10
	// maxConcurrentReads applies to one batch or scan.
	maxConcurrentReads = 64
)

// getSlot returns the slot of key, which is valid until the next call. A new one starts as a copy from
// the uncommitted batches, so that a key which is still unloaded has the same version as in writer.base.
func (writer *Writer) getSlot(target *tableStore, key []byte) *keySlot {
	slot := writer.buffers.slots.findNearbySlot(target, key)
	if slot == nil {
		slot = writer.findOrAddSlot(target, key)
	}
	writer.buffers.slots.advanceTo(int(slot.index))
	return slot
}

func (writer *Writer) findOrAddSlot(target *tableStore, key []byte) *keySlot {
	hash := target.hashKey(key)
	if slot := writer.buffers.slots.findSlot(target, key, hash); slot != nil {
		return slot
	}
	slot := writer.buffers.slots.addSlot(target, key, hash)
	writer.copyUncommittedVersion(slot)
	return slot
}

func (writer *Writer) copyUncommittedVersion(slot *keySlot) {
	for index := len(writer.previous) - 1; index >= 0; index-- {
		if previous := writer.previous[index].slots.findSlot(slot.table, slot.key, slot.hash); previous != nil && previous.isLoaded {
			slot.newestVersion = previous.newestVersion
			return
		}
	}
}

func (writer *Writer) getLoadedSlot(target *tableStore, key []byte) (*keySlot, error) {
	slot := writer.getSlot(target, key)
	if slot.isLoaded {
		return slot, nil
	}
	return slot, writer.getLoader().loadSlot(slot, recordlog.Limits{})
}

// Request queues a lookup for Prefetch, of a key that the batch may read or write. It copies key.
func (writer *Writer) Request(id table.ID, key []byte, hint Hint) {
	if target := writer.findTable(id); target != nil && !target.isDiscarded() {
		writer.getSlot(target, key).addHint(hint, writer.base.VersionCount(id))
	}
}

// Prefetch resolves the queued lookups.
func (writer *Writer) Prefetch() error {
	return writer.getLoader().loadSlots(writer.buffers.slots.slots, maxPrefetchBytes)
}

func (slot *keySlot) addHint(hint Hint, versionCount uint64) {
	if hint.isSet && uint64(hint.index) < versionCount {
		slot.hint = Hint{max(slot.hint.index, hint.index), true}
	}
}

// slotLoader reads the versions that keys have in base.
type slotLoader struct {
	store *Store
	base  *Snapshot
	// isCacheOnly leaves the slots unloaded that need I/O. readSlots, unless nil, limits those reads across loaders.
	isCacheOnly bool
	readSlots   chan struct{}
	// waitsForArchive is set for a Writer, which must not fail during an outage.
	waitsForArchive bool
}

func (writer *Writer) getLoader() slotLoader {
	return slotLoader{store: writer.store, base: writer.base, waitsForArchive: true}
}

func (slot *keySlot) getSpace() lsm.Space {
	return newSpace(spaceLive, slot.table.id, table.PrimaryIndex)
}

// loadSlots loads slots until it holds maxBytes. It divides those of a bulk write among the cores.
func (loader slotLoader) loadSlots(slots []keySlot, maxBytes int64) error {
	const minChunkLength, maxChunkCount = 2048, 8
	if len(slots) < 2*minChunkLength {
		return loader.loadChunk(slots, maxBytes)
	}
	chunkCount := min(len(slots)/minChunkLength, maxChunkCount, runtime.GOMAXPROCS(0))
	return runTasks(chunkCount, chunkCount, true, func(index int) error {
		return loader.loadChunk(slots[index*len(slots)/chunkCount:(index+1)*len(slots)/chunkCount], maxBytes/int64(chunkCount))
	})
}

// loadChunk loads first the slots that memory answers, then the others in parallel.
func (loader slotLoader) loadChunk(slots []keySlot, maxBytes int64) error {
	var loadedBytes atomic.Int64
	loadSlot := func(slot *keySlot, isCacheOnly bool) error {
		if loadedBytes.Load() >= maxBytes {
			return nil
		}
		err := loader.loadSlot(slot, recordlog.Limits{MaxLength: maxSpeculativeLength, IsCacheOnly: isCacheOnly})
		if slot.hasVersion {
			loadedBytes.Add(int64(max(len(slot.row.Data), appendfile.BlockSize)))
		}
		if errors.Is(err, recordlog.ErrRecordTooLong) {
			return nil
		}
		return err
	}
	var uncached []*keySlot
	for index := range slots {
		if index%cpucache.GroupLength == 0 {
			loader.searchGroup(slots[index:min(index+cpucache.GroupLength, len(slots))])
		}
		if slots[index].isLoaded {
			continue
		}
		if err := loadSlot(&slots[index], true); errors.Is(err, appendfile.ErrNotCached) {
			uncached = append(uncached, &slots[index])
		} else if err != nil {
			return err
		}
	}
	if len(uncached) == 0 || loader.isCacheOnly {
		return nil
	}
	return runTasks(len(uncached), maxConcurrentReads, loader.store.IsDiskSlow() || len(uncached) >= minParallelCount, func(index int) error {
		if loader.readSlots != nil {
			loader.readSlots <- struct{}{}
			defer func() { <-loader.readSlots }()
		}
		slot := uncached[index]
		err := loadSlot(slot, false)
		if err == nil && slot.hasVersion {
			// A lookup without the hint, and an update of the live bit, then read nothing either.
			loader.store.hints.putHint(slot.hash, uint64(slot.row.Index))
			_, err = slot.table.bitmap.IsSet(uint64(slot.row.Index))
		}
		return err
	})
}

var emptyIndexBuffer indexBuffer

// omitSyncedBuffer returns the layers whose entries a later read of the LSM may lack. Ruling out a key needs only those.
func (layers *indexLayers) omitSyncedBuffer(store *Store) indexLayers {
	if store.SyncedHeight() >= layers.active.baseHeight {
		return indexLayers{layers.active, &emptyIndexBuffer}
	}
	return *layers
}

// searchGroup searches the index buffers for up to cpucache.GroupLength slots together, so that the
// cache misses overlap. It loads the slots of keys that are known to be absent, and prefetches the hinted
// records of the others into the CPU cache.
func (loader slotLoader) searchGroup(slots []keySlot) {
	var records recordlog.Prefetcher
	var counts tableCounts
	store := loader.store
	searched, layers := make([]*keySlot, 0, cpucache.GroupLength), store.layers.Load()
	unsynced := layers.omitSyncedBuffer(store)
	for index := range slots {
		slot := &slots[index]
		if slot.isLoaded {
			continue
		}
		if slot.table != counts.table {
			counts = loader.base.getCounts(slot.table.id)
		}
		if hinted := uint64(slot.hint.index); slot.hint.isSet && slot.table.bitmap.IsLoaded(hinted) {
			slot.hint.isSet, _ = slot.table.bitmap.IsSet(hinted) // The hint of a hot row is mostly outdated.
		}
		switch {
		case slot.hint.isSet:
			records.AddRecord(slot.table.log, uint64(slot.hint.index))
		case counts.excludesKey(slot.key):
			slot.isLoaded = true
		default:
			space := slot.getSpace()
			searched = append(searched, slot)
			unsynced.prefetchKey(store, space, slot.key, slot.hash)
		}
	}
	stored := searched[:0]
	followCandidate := func(slot *keySlot, index uint64) {
		slot.addHint(HintVersion(proof.VersionIndex(index)), loader.base.VersionCount(slot.table.id))
		if slot.hint.isSet {
			records.AddRecord(slot.table.log, index)
		}
	}
	for _, slot := range searched {
		space := slot.getSpace()
		switch index, found := unsynced.findHint(space, slot.hash); {
		case found:
			followCandidate(slot, index)
		case store.lsm.IsKnownAbsent(space, slot.key) && store.lsm.IsKnownAbsent(toDeadSpace(space), slot.key):
			slot.isLoaded = store.layers.Load() == layers
		default:
			layers.previous.getChanges(space).GetHints().Prefetch(slot.hash)
			cpucache.PrefetchValue(store.hints.findSlot(slot.hash))
			stored = append(stored, slot)
		}
	}
	for _, slot := range stored {
		index, found := layers.findHint(slot.getSpace(), slot.hash)
		if !found {
			index, found = store.hints.getHint(slot.hash)
		}
		if found {
			followCandidate(slot, index)
		}
	}
	records.LoadRecords()
}

// loadSlot reads the newest version of a slot's key in loader.base. Different slots may load concurrently.
func (loader slotLoader) loadSlot(slot *keySlot, limits recordlog.Limits) error {
	for {
		if err := loader.tryLoadSlot(slot, limits); err == nil || !loader.waitsForArchive || !loader.store.WaitForArchive(err) {
			return err
		}
	}
}

func (loader slotLoader) tryLoadSlot(slot *keySlot, limits recordlog.Limits) (err error) {
	reader, hasVersion := slot.table.newVersionReader(), false
	versionCount := loader.base.VersionCount(slot.table.id)
	if slot.hint.isSet {
		reader.cursor.Limits = recordlog.Limits{MaxLength: maxSpeculativeLength, IsCacheOnly: limits.IsCacheOnly}
		hasVersion, err = reader.followHint(slot.key, uint64(slot.hint.index))
	}
	if !hasVersion && err == nil {
		reader.cursor.Limits = limits
		hasVersion, err = reader.findVersion(slot.key, versionCount, 0)
	}
	if err != nil {
		return err
	}
	slot.isLoaded, slot.hasVersion = true, hasVersion
	if hasVersion {
		slot.row, slot.ordinal, slot.valueHashes = reader.version.toRow(), reader.version.ordinal, reader.version.ValueHashes
	}
	return nil
}

// followHint reads the version at index if it is the newest of key.
func (reader *versionReader) followHint(key []byte, index uint64) (found bool, err error) {
	if reader.cursor.IsCacheOnly && !reader.table.bitmap.IsLoaded(index) {
		return false, appendfile.ErrNotCached
	}
	if isLive, err := reader.table.bitmap.IsSet(index); !isLive {
		return false, err
	}
	if err = reader.readVersion(index); errors.Is(err, recordlog.ErrRecordTooLong) {
		return false, nil
	}
	return err == nil && bytes.Equal(reader.version.Key, key), err
}

// Get returns the row with the given primary key, with this batch's writes.
func (writer *Writer) Get(id table.ID, key []byte) (row Row, found bool, err error) {
	target := writer.findTable(id)
	if target == nil {
		return Row{}, false, nil
	}
	slot, err := writer.getLoadedSlot(target, key)
	if err != nil || slot.row.Data == nil {
		return Row{}, false, err
	}
	return slot.row, true, nil
}

// GetData is Get for the encoded row alone, which is nil if it does not exist. It is a catalog.Getter.
func (writer *Writer) GetData(id table.ID, key []byte) ([]byte, error) {
	row, _, err := writer.Get(id, key)
	return row.Data, err
}

// Scan visits rows with this batch's writes. schema is needed for a secondary index. The iterator
// must be closed before the next Put to the same table. Scan waits for the commit of the previous batch
// if the uncommitted batches may have changed the range.
//
// In a forward scan, Next passes only the removed entries before the row that it returns, so the caller can tell which range was slow.
func (writer *Writer) Scan(id table.ID, schema *table.Schema, bounds Range) *Iterator {
	bounds.isLazy = !bounds.IsReverse
	return writer.openIterator(id, schema, bounds, false)
}

// ScanVersions is Scan of the primary index with tombstones. bounds.Index is ignored.
func (writer *Writer) ScanVersions(id table.ID, bounds Range) *Iterator {
	bounds.Index = table.PrimaryIndex
	return writer.openIterator(id, nil, bounds, true)
}

func (writer *Writer) openIterator(id table.ID, schema *table.Schema, bounds Range, includesTombstones bool) *Iterator {
	target := writer.findTable(id)
	if target == nil {
		return &Iterator{}
	}
	bounds.ignoresSpans, bounds.waitsForArchive = true, true
	if writer.isUnchangedSinceBase(target, schema, &bounds) {
		iterator := writer.acquireIterator().open(writer.base.getCounts(id), writer.base.height, schema, bounds, includesTombstones)
		iterator.entries.coversIndex = false // Other ranges may have changed.
		return iterator
	}
	if err := writer.applyPendingWrites(target); err != nil {
		return &Iterator{entries: entryIterator{entrySources: entrySources{err: err}}}
	}
	return writer.acquireIterator().open(target.getCounts(), writer.height, schema, bounds, includesTombstones)
}

// applyPendingWrites puts all writes so far into the log, bitmap and indexes of target.
func (writer *Writer) applyPendingWrites(target *tableStore) error {
	err := writer.WaitForPrevious()
	if err == nil {
		err = writer.buffers.useTable(target).applyWrites()
	}
	if err != nil && !errors.Is(err, ErrDiscarded) {
		writer.store.setFailure(err)
	}
	return err
}

// ReleaseIterator closes iterator and reuses it for the next scan, so the caller must drop it. The keys and rows that
// it has returned stay valid.
func (writer *Writer) ReleaseIterator(iterator *Iterator) {
	iterator.Close()
	unusedKeyBuffer := iterator.keyBuffer
	*iterator = Iterator{}
	iterator.keyBuffer, writer.idleIterator = unusedKeyBuffer, iterator
}

func (writer *Writer) acquireIterator() *Iterator {
	iterator := writer.idleIterator
	if iterator == nil {
		iterator = new(Iterator)
	}
	writer.idleIterator, iterator.waitsForArchive = nil, true
	return iterator
}
