package state

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// tableCounts is the size of one table at one height. table is nil if versionCount is 0.
type tableCounts struct {
	id                     table.ID
	table                  *tableStore
	versionCount, rowCount uint64
	// largestKey is the largest primary key that has a version, or empty if it is unknown.
	largestKey string
}

// excludesKey is true only if key has no version. It answers for ascending keys without an index search.
func (counts *tableCounts) excludesKey(key []byte) bool {
	return counts.versionCount == 0 || counts.largestKey != "" && string(key) > counts.largestKey
}

// isPruned reports whether the table must be read remotely at these counts.
func (counts *tableCounts) isPruned() bool {
	return counts.versionCount < counts.table.minLocalCount.Load()
}

// isIndexPruned reports whether an index that existed at height may have been deleted after it was dropped.
func (counts *tableCounts) isIndexPruned(id table.IndexID, height proof.Height) bool {
	store := counts.table.store
	if id == table.PrimaryIndex || height >= store.BaseHeight() {
		return false
	}
	schema := store.Snapshot().catalog.GetSchema(counts.id)
	return schema == nil || schema.GetIndex(id) == nil
}

// Snapshot is the immutable state at one height. It holds no resources, may be kept indefinitely,
// and is safe for concurrent use.
type Snapshot struct {
	height  proof.Height
	catalog *catalog.Catalog
	tables  []tableCounts // The tables with versions, in ascending order of ID.
	// superseded is closed when the next height is published. It is nil for a result of SnapshotAt.
	superseded chan struct{}
	// resultRoot never came from the stored tree nodes. It is set together with superseded.
	resultRoot proof.Hash
	// ctx is nil except in a result of WithContext.
	ctx context.Context
}

// WithContext returns the same state, whose reads stop waiting for pruned rows when ctx ends.
func (snapshot *Snapshot) WithContext(ctx context.Context) *Snapshot {
	if ctx == snapshot.GetContext() {
		return snapshot
	}
	bound := *snapshot
	bound.ctx = ctx
	return &bound
}

// GetContext returns the argument of WithContext, or the background context.
func (snapshot *Snapshot) GetContext() context.Context {
	return cmp.Or(snapshot.ctx, context.Background())
}

// Snapshot returns the newest applied height, at the cost of one atomic load.
func (store *Store) Snapshot() *Snapshot { return store.snapshot.Load() }

// SnapshotAt returns the state at any applied height, with the catalog of that height.
func (store *Store) SnapshotAt(height proof.Height) (*Snapshot, error) {
	snapshot, err := store.readCounts(height)
	if err != nil || snapshot.catalog != nil {
		return snapshot, err
	}
	if newest := store.Snapshot(); newest.countCatalogVersions() == snapshot.countCatalogVersions() {
		snapshot.catalog = newest.catalog
	} else {
		snapshot.catalog, err = store.catalogs.getCatalog(snapshot)
		if err != nil {
			return nil, err
		}
	}
	return snapshot, nil
}

// readCounts is SnapshotAt, except that the result may have no catalog.
func (store *Store) readCounts(height proof.Height) (*Snapshot, error) {
	if newest := store.Snapshot(); newest.height == height {
		return newest, nil
	}
	results, err := store.readTableResults(height)
	if err != nil {
		return nil, err
	}
	newest, snapshot := store.Snapshot(), &Snapshot{height: height, tables: make([]tableCounts, len(results))}
	for index, result := range results {
		snapshot.tables[index] = tableCounts{result.Table, newest.getCounts(result.Table).table, result.VersionCount, result.rowCount, ""}
	}
	return snapshot, nil
}

// Height returns the snapshot's height.
func (snapshot *Snapshot) Height() proof.Height { return snapshot.height }

// Catalog returns the schemas at the snapshot's height.
func (snapshot *Snapshot) Catalog() *catalog.Catalog { return snapshot.catalog }

func (snapshot *Snapshot) checkApplied(height proof.Height) error {
	if height > snapshot.height {
		return fmt.Errorf("%w: height=%d, newest height=%d", ErrHeightNotApplied, height, snapshot.height)
	}
	return nil
}

func (snapshot *Snapshot) findTable(id table.ID) (index int, found bool) {
	// slices.BinarySearchFunc would copy each element that it visits.
	tables := snapshot.tables
	for end := len(tables); index < end; {
		if middle := (index + end) / 2; tables[middle].id < id {
			index = middle + 1
		} else {
			end = middle
		}
	}
	return index, index < len(tables) && tables[index].id == id
}

func (snapshot *Snapshot) getCounts(id table.ID) tableCounts {
	if index, found := snapshot.findTable(id); found {
		return snapshot.tables[index]
	}
	return tableCounts{id: id}
}

// ListTableIDs returns the IDs of all tables with versions, dropped ones included, in ascending order.
func (snapshot *Snapshot) ListTableIDs() []table.ID {
	ids := make([]table.ID, len(snapshot.tables))
	for index, counts := range snapshot.tables {
		ids[index] = counts.id
	}
	return ids
}

// VersionCount returns the length of a table's version log. A table is unchanged between two
// snapshots exactly if their counts are equal.
func (snapshot *Snapshot) VersionCount(id table.ID) uint64 {
	return snapshot.getCounts(id).versionCount
}

// RowCount returns the exact number of rows of a table.
func (snapshot *Snapshot) RowCount(id table.ID) uint64 { return snapshot.getCounts(id).rowCount }

// CountVersionsAndRows adds up all tables.
func (snapshot *Snapshot) CountVersionsAndRows() (versionCount, rowCount uint64) {
	for _, counts := range snapshot.tables {
		versionCount, rowCount = versionCount+counts.versionCount, rowCount+counts.rowCount
	}
	return versionCount, rowCount
}

// Get returns the row with the given primary key.
func (snapshot *Snapshot) Get(id table.ID, key []byte) (row Row, found bool, err error) {
	version, found, err := snapshot.findVersion(id, key, snapshot.height)
	if !found || version.IsTombstone {
		return Row{}, false, err
	}
	return version.toRow(), true, nil
}

// GetData returns the encoded row with the given primary key, or nil. It is a catalog.Getter.
func (snapshot *Snapshot) GetData(id table.ID, key []byte) ([]byte, error) {
	row, _, err := snapshot.Get(id, key)
	return row.Data, err
}

// GetVersion returns the newest version of key, even if it is a tombstone.
func (snapshot *Snapshot) GetVersion(id table.ID, key []byte) (version Version, found bool, err error) {
	return snapshot.findVersion(id, key, 0)
}

func (snapshot *Snapshot) findVersion(id table.ID, key []byte, height proof.Height) (Version, bool, error) {
	counts := snapshot.getCounts(id)
	if counts.excludesKey(key) {
		return Version{}, false, nil
	}
	reader := counts.table.newVersionReader()
	reader.ctx = snapshot.ctx
	var found bool
	var err error
	if !counts.isPruned() {
		found, err = reader.findVersion(key, counts.versionCount, height)
	}
	if counts.isPruned() { // Pruning may have overlapped the search.
		found, err = reader.fetchVersion(key, snapshot.height)
	}
	if !found {
		return Version{}, false, err
	}
	return reader.version, true, nil
}

// fetchVersion reads the newest version of key at a pruned height.
func (reader *versionReader) fetchVersion(key []byte, height proof.Height) (found bool, _ error) {
	upper := computeSuccessor(key)
	entry, err := reader.table.newRemoteScan(height, Range{Lower: upper[:len(key)], Upper: upper}, true).readRow(reader)
	return entry != nil && err == nil, err
}

// Scan visits the rows in a range of one of the table's indexes.
func (snapshot *Snapshot) Scan(id table.ID, bounds Range) *Iterator {
	var schema *table.Schema
	if bounds.Index != table.PrimaryIndex {
		schema = snapshot.catalog.GetSchema(id)
	}
	if index := findSoughtUniqueIndex(schema, bounds); index != nil && snapshot.ExcludesUniqueKey(id, index, bounds.Lower) {
		return &Iterator{}
	}
	return snapshot.openIterator(id, schema, bounds, false)
}

// ScanVersions visits the newest version of each primary key in a range, tombstones included. Over a
// whole table, these are the versions whose live bit is set. bounds.Index is ignored.
func (snapshot *Snapshot) ScanVersions(id table.ID, bounds Range) *Iterator {
	bounds.Index = table.PrimaryIndex
	return snapshot.openIterator(id, nil, bounds, true)
}

func (snapshot *Snapshot) openIterator(id table.ID, schema *table.Schema, bounds Range, includesTombstones bool) *Iterator {
	bounds.ignoresSpans = bounds.Index != table.PrimaryIndex && schema != snapshot.catalog.GetSchema(id)
	iterator := new(Iterator).open(snapshot.getCounts(id), snapshot.height, schema, bounds, includesTombstones)
	iterator.reader.ctx = snapshot.ctx
	return iterator
}

func (snapshot *Snapshot) loadCatalog() (*catalog.Catalog, error) {
	return catalog.Load(func(id table.ID, visit func(key, row []byte) error) error {
		rows := snapshot.Scan(id, Range{})
		defer rows.Close()
		for rows.Next() {
			if err := visit(rows.Row().Key, rows.Row().Data); err != nil {
				return err
			}
		}
		return rows.Err()
	})
}

// countCatalogVersions identifies the catalog: it grows with every change to one of its tables.
func (snapshot *Snapshot) countCatalogVersions() (count uint64) {
	for _, id := range catalog.ListSourceTables() {
		count += snapshot.VersionCount(id)
	}
	return count
}

// catalogCache holds a few past catalogs, by countCatalogVersions.
type catalogCache struct {
	mutex    sync.Mutex
	catalogs map[uint64]*catalog.Catalog
}

func (cache *catalogCache) getCatalog(snapshot *Snapshot) (*catalog.Catalog, error) {
	const capacity = 8
	key := snapshot.countCatalogVersions()
	cache.mutex.Lock()
	cached := cache.catalogs[key]
	cache.mutex.Unlock()
	if cached != nil {
		return cached, nil
	}
	// At a pruned height this waits for the verifier, so it must not hold the mutex.
	loaded, err := snapshot.loadCatalog()
	if err != nil {
		return nil, fmt.Errorf("load catalog: height=%d: %w", snapshot.height, err)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := cache.catalogs[key]; cached != nil {
		return cached, nil
	}
	if len(cache.catalogs)%capacity == 0 {
		cache.catalogs = map[uint64]*catalog.Catalog{}
	}
	cache.catalogs[key] = loaded
	return loaded, nil
}
