package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/replay/conflict"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// These numbers decide which snapshots are too old, so they are part of the format.
const (
	generationsPerWindow = 16
	// A write weighs 1, and more if it is large, which bounds the window's memory and its rebuild time.
	bytesPerWeight     = 256
	bytesPerEntry      = 24
	rowBytesPerKeyByte = 16
)

// window holds the recent writes against which reads are checked.
//
// It is divided into generations, which are dropped whole, so that eviction costs nothing per write.
// Only their boundaries are state. Their content is a cache of the version logs: after a restart the
// newest generation is read at once and the others when a transaction needs them.
type window struct {
	store       *state.Store
	generations []*generation
}

type generation struct {
	catalog.WindowGeneration
	tables map[table.ID]*tableWrites
	// isComplete is true if tables has every table that the generation wrote.
	isComplete bool
	// previousTables predicts the sizes of the newest generation, which reuses the memory of droppedTables.
	previousTables, droppedTables map[table.ID]*tableWrites
}

// tableWrites holds a generation's writes above schemaHeight. Older ones cannot matter: a transaction
// with a snapshot below schemaHeight aborts anyway.
type tableWrites struct {
	conflict.TableWrites
	schemaHeight proof.Height
}

func newGeneration(stored catalog.WindowGeneration, isComplete bool) *generation {
	return &generation{WindowGeneration: stored, tables: map[table.ID]*tableWrites{}, isComplete: isComplete}
}

func loadWindow(store *state.Store) (*window, error) {
	snapshot := store.Snapshot()
	layout, err := catalog.ReadWindowLayout(snapshot.GetData)
	if err != nil {
		return nil, err
	}
	window := &window{store: store}
	for i, stored := range layout.Generations {
		window.generations = append(window.generations, newGeneration(stored, i == len(layout.Generations)-1))
	}
	summaries, err := store.ReadTables(snapshot.Height())
	if err != nil {
		return nil, err
	}
	newest := window.getNewest()
	baseSummaries, err := store.ReadTables(newest.BaseHeight)
	if err != nil {
		return nil, err
	}
	for _, summary := range summaries {
		written := snapshot.Catalog().GetTable(summary.Table)
		if written != nil && summary.VersionCount > getVersionCount(baseSummaries, summary.Table) {
			// Every change of a table stores the layout, so later writes were weighed under the current schema.
			weight, err := window.loadTable(newest, written, summary.VersionCount, layout.Height)
			if err != nil {
				return nil, err
			}
			newest.Weight += weight
		}
	}
	return window, nil
}

func getVersionCount(summaries []proof.TableSummary, id table.ID) uint64 {
	index, isFound := slices.BinarySearchFunc(summaries, id, func(summary proof.TableSummary, id table.ID) int { return cmp.Compare(summary.Table, id) })
	if !isFound {
		return 0
	}
	return summaries[index].VersionCount
}

// loadTable adds a generation's versions of a table, which end at index end, and returns the weight of
// those above weighedHeight.
func (window *window) loadTable(target *generation, written *catalog.Table, end uint64, weighedHeight proof.Height) (weight uint64, err error) {
	writes := target.getWrites(written)
	summaries, err := window.store.ReadTables(max(target.BaseHeight, written.SchemaHeight))
	if err != nil {
		return 0, err
	}
	return writes.loadVersions(window.store, written.Schema, getVersionCount(summaries, written.Schema.ID), end, weighedHeight)
}

// loadVersions adds the versions in [first, end), and returns the weight of those above weighedHeight.
func (writes *tableWrites) loadVersions(store *state.Store, schema *table.Schema, first, end uint64, weighedHeight proof.Height) (weight uint64, err error) {
	id := schema.ID
	var entries entryList
	for version, err := range store.AwaitChanges(id, proof.VersionIndex(first), proof.VersionIndex(end)) {
		if err != nil {
			return 0, err
		}
		change := rowChange{schema: schema, key: version.Key, oldRow: version.OldRow, newRow: version.Row, columns: version.Columns}
		entries.reset()
		if err := entries.addChange(&change); err != nil {
			return 0, fmt.Errorf("%w: version %d of table ID %d has no valid index entries: %s", state.ErrCorrupt, version.Index, id, err.Error())
		}
		if changeWeight := writes.addChange(&change, &entries, version.Height, version.Position); version.Height > weighedHeight {
			weight += changeWeight
		}
	}
	return weight, nil
}

func (window *window) getNewest() *generation { return window.generations[len(window.generations)-1] }

// getOldestSnapshot returns the lowest height above which the window has all writes.
func (window *window) getOldestSnapshot() proof.Height { return window.generations[0].BaseHeight }

func (window *window) addChange(change *rowChange, entries *entryList, height proof.Height, position proof.Position) {
	newest := window.getNewest()
	newest.Weight += newest.getWrites(change.table).addChange(change, entries, height, position)
}

// reserveRepetitions makes room for the changes that follow the one just added, if they are a bulk write to its table.
func (window *window) reserveRepetitions(added *rowChange, following []rowChange) {
	count := 0
	for count < len(following) && following[count].table == added.table {
		count++
	}
	if count >= minRowsPerWorker {
		window.getNewest().getWrites(added.table).ReserveRepetitions(count)
	}
}

// getWrites returns the generation's writes under the table's current schema.
func (generation *generation) getWrites(written *catalog.Table) *tableWrites {
	writes := generation.tables[written.Schema.ID]
	if writes == nil || writes.schemaHeight != written.SchemaHeight {
		writes = &tableWrites{schemaHeight: written.SchemaHeight}
		if previous := generation.previousTables[written.Schema.ID]; previous != nil && previous.schemaHeight == written.SchemaHeight {
			writes.ReserveLike(&previous.TableWrites, &cmp.Or(generation.droppedTables[written.Schema.ID], new(tableWrites)).TableWrites)
			delete(generation.droppedTables, written.Schema.ID)
		}
		generation.tables[written.Schema.ID] = writes
	}
	return writes
}

// addChange returns the weight of change.
func (writes *tableWrites) addChange(change *rowChange, entries *entryList, height proof.Height, position proof.Position) uint64 {
	changesPresence := change.oldRow == nil || change.newRow == nil
	writes.AddRow(change.key, conflict.Mask{Columns: change.columns, Presence: changesPresence}, height, position)
	byteCount := len(change.key) + (len(change.oldRow)+len(change.newRow))/rowBytesPerKeyByte
	for _, entry := range entries.entries[change.firstEntry:change.endEntry] {
		writes.AddEntry(entry.index, entries.getKey(entry), conflict.Mask{Columns: change.columns, Presence: entry.isMoved})
		byteCount += bytesPerEntry + int(entry.length)
	}
	return 1 + uint64(byteCount/bytesPerWeight)
}

// rotateGenerations ends the newest generation at height if it is full, drops the generations that capacity does
// not need, and reports whether anything changed.
func (window *window) rotateGenerations(height proof.Height, capacity uint64) bool {
	if window.getNewest().Weight < max(1, capacity/generationsPerWindow) {
		return false
	}
	first := len(window.generations)
	for weight := uint64(0); first > 0 && weight < capacity; {
		first--
		weight += window.generations[first].Weight
	}
	next := newGeneration(catalog.WindowGeneration{BaseHeight: height}, true)
	ended := window.getNewest()
	next.previousTables, ended.previousTables, ended.droppedTables = ended.tables, nil, nil
	if first > 0 {
		next.droppedTables = window.generations[first-1].tables
	}
	window.generations = append(slices.Delete(window.generations, 0, first), next)
	return true
}

func (window *window) getLayout(height proof.Height) catalog.WindowLayout {
	layout := catalog.WindowLayout{Height: height}
	for _, generation := range window.generations {
		layout.Generations = append(layout.Generations, generation.WindowGeneration)
	}
	return layout
}

// countGenerations returns the number of generations that cover heights above snapshotHeight.
func (window *window) countGenerations(snapshotHeight proof.Height) int {
	count := 1
	for count < len(window.generations) && window.generations[len(window.generations)-count].BaseHeight > snapshotHeight {
		count++
	}
	return count
}

// appendWrites appends a table's writes in each generation that covers heights above snapshotHeight, newest first.
func (window *window) appendWrites(list []*tableWrites, writer *state.Writer, read *catalog.Table, snapshotHeight proof.Height) ([]*tableWrites, error) {
	for age := range window.countGenerations(snapshotHeight) {
		index := len(window.generations) - 1 - age
		generation := window.generations[index]
		if !generation.isComplete && generation.tables[read.Schema.ID] == nil {
			if err := writer.WaitForPrevious(); err != nil {
				return nil, err
			}
			if err := window.loadSealedTable(generation, read, window.generations[index+1].BaseHeight); err != nil {
				return nil, err
			}
		}
		if writes := generation.tables[read.Schema.ID]; writes != nil && writes.schemaHeight == read.SchemaHeight {
			list = append(list, writes)
		}
	}
	return list, nil
}

func (window *window) loadSealedTable(sealed *generation, read *catalog.Table, lastHeight proof.Height) error {
	summaries, err := window.store.ReadTables(lastHeight)
	if err != nil {
		return err
	}
	_, err = window.loadTable(sealed, read, getVersionCount(summaries, read.Schema.ID), lastHeight)
	return err
}
