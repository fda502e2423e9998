package state

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// WitnessBuilder collects the entries of one witness from its WitnessReaders. It is safe for concurrent use.
type WitnessBuilder struct {
	store    *Store
	snapshot *Snapshot
	// runHeight is the boundary up to which nodes may have their index entries only in base runs.
	runHeight proof.Height
	maxBytes  int

	mutex   sync.Mutex
	encoded []byte
	isAdded map[witness.ID]bool
	isFull  bool
	err     error
}

// effectiveRuns caches the boundary that the runs in effect reach at height.
type effectiveRuns struct{ height, runHeight proof.Height }

// BuildsWitnesses is false while the store has no reason to expect that any node's replay reads an archive.
func (store *Store) BuildsWitnesses() bool {
	return store.options.Archive != nil && store.options.Archive.IsRemote() && store.Snapshot().acceptsWitnesses()
}

// acceptsWitnesses is false in base 0, where a false ordinal would reach a base run.
func (snapshot *Snapshot) acceptsWitnesses() bool { return snapshot.VersionCount(catalog.BasesID) > 0 }

// NewWitnessBuilder starts a witness of at most maxBytes on the newest snapshot.
func (store *Store) NewWitnessBuilder(ctx context.Context, maxBytes int) (*WitnessBuilder, error) {
	snapshot, effective := store.Snapshot(), store.witnesses.effectiveRuns.Load()
	if effective == nil || effective.height != snapshot.height {
		runs, err := catalog.ReadRuns(snapshot.GetData)
		if err != nil {
			return nil, err
		}
		if effective = (&effectiveRuns{height: snapshot.height}); len(runs) > 0 {
			effective.runHeight = runs[len(runs)-1].LastHeight
		}
		store.witnesses.effectiveRuns.Store(effective)
	}
	runHeight := max(effective.runHeight, store.baseRuns.GetLastHeight())
	return &WitnessBuilder{store: store, snapshot: snapshot.WithContext(ctx), runHeight: runHeight, maxBytes: min(maxBytes, witness.MaxBytes)}, nil
}

// GetSnapshot returns the state that the builder's readers read.
func (builder *WitnessBuilder) GetSnapshot() *Snapshot { return builder.snapshot }

// IsEmpty reports whether the witness has no entry so far.
func (builder *WitnessBuilder) IsEmpty() bool {
	builder.mutex.Lock()
	defer builder.mutex.Unlock()
	return len(builder.encoded) == 0
}

// IsFinished reports whether further reads would add nothing, because the witness is full or a read has failed.
func (builder *WitnessBuilder) IsFinished() bool {
	builder.mutex.Lock()
	defer builder.mutex.Unlock()
	return builder.isFull || builder.err != nil
}

// Finish returns the witness, which may be empty, or the first error of a read.
func (builder *WitnessBuilder) Finish() ([]byte, error) {
	builder.mutex.Lock()
	defer builder.mutex.Unlock()
	return builder.encoded, builder.err
}

func (builder *WitnessBuilder) recordError(err error) {
	if err != nil {
		builder.mutex.Lock()
		defer builder.mutex.Unlock()
		builder.err = cmp.Or(builder.err, err)
	}
}

// addEntry omits what the other nodes still have from an earlier witness. With a nil readEntry it adds a reference.
func (builder *WitnessBuilder) addEntry(id witness.ID, readEntry func() (witness.Entry, error)) {
	cached, isShared := builder.store.witnesses.cache.FindEntry(id)
	entry, isSufficient := witness.Entry{ID: id}, cached != nil && (readEntry == nil || len(cached.Content) > 0)
	var err error
	switch {
	case isSufficient && isShared || builder.IsFinished():
		return
	case isSufficient:
		entry = *cached
	case readEntry != nil:
		entry, err = readEntry()
	}
	builder.mutex.Lock()
	defer builder.mutex.Unlock()
	if builder.err = cmp.Or(builder.err, err); builder.err != nil || builder.isAdded[id] || len(entry.Content) > builder.maxBytes {
		return
	}
	extended := entry.Append(builder.encoded)
	if builder.isFull = builder.isFull || len(extended) > builder.maxBytes || len(builder.isAdded) == witness.MaxEntryCount; builder.isFull {
		return
	} else if builder.isAdded == nil {
		builder.isAdded = map[witness.ID]bool{}
	}
	builder.encoded, builder.isAdded[id] = extended, true
}

// addVersion supplies the older half of the versions that an evicting table still has locally too, because other nodes may keep fewer.
func (builder *WitnessBuilder) addVersion(id table.ID, version *Version) {
	counts, index := builder.snapshot.getCounts(id), uint64(version.Index)
	switch target := counts.table; {
	case keepsLiveVersions(id):
	case target.isEvicted.Load() && index < min(target.cold.End(), (target.log.GetPrefix().End()+counts.versionCount)/2):
		payload := append(append(make([]byte, 0, 1+len(version.Encoded)), version.ordinal), version.Encoded...)
		builder.addEntry(witness.NewVersionID(id, index), func() (witness.Entry, error) {
			path, err := target.readWitnessPath(index)
			return witness.Entry{ID: witness.NewVersionID(id, index), Content: payload, Path: path}, err
		})
	case version.Height <= builder.runHeight:
		builder.addEntry(witness.NewVersionID(id, index), nil)
	}
}

// readWitnessPath requires an offloaded version, and reads the archive only for an evicted one.
func (target *tableStore) readWitnessPath(index uint64) (path []proof.Hash, err error) {
	if index < target.log.GetPrefix().End() {
		if path, err = target.cold.ReadPath(index); err != nil && !isArchiveOutage(err) {
			return nil, target.reportColdDamage(err)
		}
		return path, err
	}
	path = make([]proof.Hash, coldlog.KeptLevel)
	for level := uint8(0); level < coldlog.KeptLevel && err == nil; level++ {
		path[level], err = target.store.readNode(target.getLogID(), target.log, level, index>>level^1)
	}
	return path, err
}

func (builder *WitnessBuilder) addLeaves(space lsm.Space, search *baserun.Search) {
	if keepsLiveVersions(getTableID(space)) && spaceKind(space[0]) == sectionKinds[keyrun.KindCurrent] {
		return // Every node has these pages.
	}
	leaves, err := builder.store.lsm.ListBaseLeaves(space, search)
	builder.recordError(err)
	for _, leaf := range leaves {
		builder.addEntry(leaf.GetID(), leaf.ReadEntry)
	}
}

// WitnessReader is a SpeculativeReader that adds to a witness whatever another node's Writer would read from its archive for
// the same calls. It is not safe for concurrent use. The zero value needs Reset.
type WitnessReader struct {
	builder *WitnessBuilder
	// rows has the first results of Get, whose keys are in keyBytes.
	rows     []witnessedRow
	keyBytes []byte
	scans    []*witnessedScan
	search   baserun.Search
}

type witnessedRow struct {
	id  table.ID
	key []byte
	row Row
}

// witnessedScan follows an Iterator, because only its last row shows which leaves the scan needs.
type witnessedScan struct {
	builder *WitnessBuilder
	space   lsm.Space
	search  baserun.Search
}

// Reset starts reading for builder. Flush must follow the reads.
func (reader *WitnessReader) Reset(builder *WitnessBuilder) { reader.builder = builder }

// Flush adds the leaves of the scans, and releases the builder.
func (reader *WitnessReader) Flush() {
	for _, scan := range reader.scans {
		reader.builder.addLeaves(scan.space, &scan.search)
	}
	clear(reader.rows)
	*reader = WitnessReader{rows: reader.rows[:0], keyBytes: reader.keyBytes[:0], search: baserun.Search{Upper: reader.search.Upper}}
}

// Request is Get in place of Prefetcher.Request.
func (reader *WitnessReader) Request(id table.ID, key []byte, _ Hint) {
	_, _, _ = reader.Get(id, key) // The builder keeps the error.
}

// Get is as in Writer.
func (reader *WitnessReader) Get(id table.ID, key []byte) (row Row, isFound bool, err error) {
	const maxRowCount = 48
	for index := range reader.rows {
		if known := &reader.rows[index]; known.id == id && bytes.Equal(known.key, key) {
			return known.row, known.row.Data != nil, nil
		}
	}
	builder := reader.builder
	counts := builder.snapshot.getCounts(id)
	if counts.excludesKey(key) || counts.table.isDiscarded() || builder.snapshot.isExpiredKeyBucket(id) {
		return Row{}, false, nil
	}
	version, hasVersion, err := builder.snapshot.GetVersion(id, key)
	if builder.recordError(err); err != nil {
		return Row{}, false, err
	} else if !hasVersion {
		space := newSpace(spaceLive, id, table.PrimaryIndex)
		reader.search = baserun.Search{Lower: key, Upper: append(append(reader.search.Upper[:0], key...), 0), IsWholeKey: true}
		builder.addLeaves(space, &reader.search)
		builder.addLeaves(toDeadSpace(space), &reader.search)
	} else if builder.addVersion(id, &version); !version.IsTombstone {
		row = version.toRow()
	}
	if len(reader.rows) < maxRowCount {
		reader.keyBytes = append(reader.keyBytes, key...)
		reader.rows = append(reader.rows, witnessedRow{id, reader.keyBytes[len(reader.keyBytes)-len(key):], row})
	}
	return row, row.Data != nil, nil
}

// Scan is as in Writer, for a forward scan.
func (reader *WitnessReader) Scan(id table.ID, schema *table.Schema, bounds Range) *Iterator {
	iterator, space := SpeculativeReader{reader.builder.snapshot}.Scan(id, schema, bounds), newSpace(spaceLive, id, bounds.Index)
	if iterator.versionCount == 0 { // The range is known to be empty here, but other nodes may have other filters and gaps.
		reader.search = baserun.Search{Lower: bounds.Lower, Upper: append(reader.search.Upper[:0], bounds.Upper...)}
		reader.builder.addLeaves(space, &reader.search)
		return iterator
	}
	iterator.witnessed = &witnessedScan{reader.builder, space, baserun.Search{Lower: bytes.Clone(bounds.Lower), Upper: bytes.Clone(bounds.Upper)}}
	reader.scans = append(reader.scans, iterator.witnessed)
	return iterator
}

// ScanVersions adds nothing, because only batches of format versions without attachments use it.
func (reader *WitnessReader) ScanVersions(id table.ID, bounds Range) *Iterator {
	return reader.builder.snapshot.ScanVersions(id, bounds)
}

// recordStep follows each call of the iterator's Next.
func (scan *witnessedScan) recordStep(iterator *Iterator, isFound bool) {
	if scan.search.LastKey = nil; isFound {
		scan.search.LastKey = iterator.Key()
		scan.builder.addVersion(getTableID(scan.space), &iterator.reader.version)
	}
	scan.builder.recordError(iterator.Err())
}
