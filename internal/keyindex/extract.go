package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// backfillVersionsPerInterval bounds the old versions that one interval reads for new indexes, so
// that CREATE INDEX on a large table does not stall countersigning. Changing it changes the roots.
const backfillVersionsPerInterval = 1 << 16

// backfill is a secondary index that still lacks the entries of the versions [next, end).
type backfill struct {
	keyrun.SectionID
	next, end proof.VersionIndex
}

// definition says how to derive the entries of one index during an interval.
type definition struct {
	id keyrun.SectionID
	// schema is the newest one that has index. Both are nil for a primary key.
	schema *table.Schema
	index  *table.Index
	// dropHeight is the height that dropped the index, or 0.
	dropHeight proof.Height
}

// extractor derives the entries of one interval from the version logs.
type extractor struct {
	*sorter
	store         *state.Store
	before, after *state.Snapshot
	// definitions holds every secondary index that exists at any height of the interval.
	definitions map[table.ID]map[table.IndexID]*definition
	backfills   []backfill
}

// buildRun returns the run of the heights after previous up to lastHeight, and the remaining backfills.
func (storage *storage) buildRun(ctx context.Context, previous *layout, lastHeight proof.Height) (*run, []backfill, error) {
	before, beforeErr := storage.Store.SnapshotAt(previous.height)
	after, afterErr := storage.Store.SnapshotAt(lastHeight)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, nil, err
	}
	extractor := extractor{
		sorter: &sorter{storage: storage, firstHeight: previous.height + 1, lastHeight: lastHeight, sections: map[keyrun.SectionID]*unsortedSection{}},
		store:  storage.Store, before: before, after: after,
		definitions: map[table.ID]map[table.IndexID]*definition{}, backfills: slices.Clone(previous.backfills),
	}
	defer extractor.close()
	for _, step := range []func() error{extractor.readSchemaChanges, extractor.addNewVersions, extractor.advanceBackfills} {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	built, err := extractor.finish(ctx)
	return built, extractor.backfills, err
}

// getDefinitions returns the secondary indexes of a table, initially those before the interval.
func (extractor *extractor) getDefinitions(id table.ID) map[table.IndexID]*definition {
	if extractor.definitions[id] == nil {
		extractor.definitions[id] = map[table.IndexID]*definition{}
		if schema := extractor.before.Catalog().GetSchema(id); schema != nil {
			extractor.defineIndexes(schema)
		}
	}
	return extractor.definitions[id]
}

func (extractor *extractor) defineIndexes(schema *table.Schema) {
	for _, index := range schema.ListIndexes()[1:] {
		extractor.definitions[schema.ID][index.ID] = &definition{id: keyrun.SectionID{Table: schema.ID, Index: index.ID}, schema: schema, index: index}
	}
}

// readSchemaChanges applies each schema change of the interval. Comparing only the catalogs at its
// ends would miss an index that is dropped inside it, whose earlier heights must stay provable.
func (extractor *extractor) readSchemaChanges() error {
	begin, end := extractor.getVersionRange(catalog.TablesID)
	for version, err := range extractor.store.ReadVersions(catalog.TablesID, begin, end) {
		described := version
		if err == nil && version.IsTombstone {
			described, err = extractor.store.ReadVersion(catalog.TablesID, version.Previous)
		}
		if err != nil {
			return err
		}
		if described.IsTombstone || version.IsTombstone && !version.HasPrevious {
			continue // One transaction created and dropped the table.
		}
		entry, err := catalog.DecodeTable(described.Row)
		if err != nil {
			return err
		}
		extractor.applySchemaChange(entry.Schema, version.Height, version.IsTombstone)
	}
	return nil
}

func (extractor *extractor) applySchemaChange(schema *table.Schema, height proof.Height, isDropped bool) {
	definitions := extractor.getDefinitions(schema.ID)
	for _, existing := range definitions {
		existing.dropHeight = cmp.Or(existing.dropHeight, height)
	}
	if isDropped {
		return
	}
	oldVersionCount, _ := extractor.getVersionRange(schema.ID)
	for _, index := range schema.Indexes {
		if definitions[index.ID] == nil {
			extractor.backfills = append(extractor.backfills, backfill{keyrun.SectionID{Table: schema.ID, Index: index.ID}, 0, oldVersionCount})
		}
	}
	extractor.defineIndexes(schema)
}

func (extractor *extractor) getVersionRange(id table.ID) (begin, end proof.VersionIndex) {
	return proof.VersionIndex(extractor.before.VersionCount(id)), proof.VersionIndex(extractor.after.VersionCount(id))
}

func (extractor *extractor) addNewVersions() error {
	for _, id := range extractor.after.ListTableIDs() {
		if begin, end := extractor.getVersionRange(id); id >= catalog.FirstUserTableID && begin < end {
			definitions := slices.AppendSeq([]*definition{{id: keyrun.SectionID{Table: id}}}, maps.Values(extractor.getDefinitions(id)))
			if err := extractor.addVersions(id, begin, end, definitions); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceBackfills spends the interval's budget, on the shortest backfill first. A backfill that is
// unfinished when its index is dropped is abandoned, and that index never becomes provable.
func (extractor *extractor) advanceBackfills() error {
	slices.SortFunc(extractor.backfills, func(left, right backfill) int {
		return cmp.Or(cmp.Compare(left.end-left.next, right.end-right.next), left.Compare(right.SectionID))
	})
	var remaining []backfill
	budget := proof.VersionIndex(backfillVersionsPerInterval)
	for _, job := range extractor.backfills {
		source, count := extractor.getDefinitions(job.Table)[job.Index], min(budget, job.end-job.next)
		if source == nil {
			return fmt.Errorf("%w: the key index backfills index=%d of table=%d, which the state lacks", ErrCorrupt, job.Index, job.Table)
		}
		if err := extractor.addVersions(job.Table, job.next, job.next+count, []*definition{source}); err != nil {
			return err
		}
		budget, job.next = budget-count, job.next+count
		if job.next == job.end {
			extractor.getSection(job.SectionID).completesIndex = true
		} else if source.dropHeight == 0 {
			remaining = append(remaining, job)
		}
	}
	extractor.backfills = remaining
	return nil
}

// mayAddEntry reports whether version can have an entry that no earlier version of its key had.
func (source *definition) mayAddEntry(version *proof.Version) bool {
	if source.index == nil {
		return !version.HasPrevious
	}
	return !version.IsTombstone && (source.dropHeight == 0 || version.Height < source.dropHeight) &&
		(!version.HasPrevious || version.Columns.Intersects(source.index.ColumnSet()))
}

func (extractor *extractor) addVersions(id table.ID, begin, end proof.VersionIndex, definitions []*definition) error {
	sections := make([]*unsortedSection, len(definitions))
	for index, source := range definitions {
		sections[index] = extractor.getSection(source.id)
	}
	var buffer []byte
	for version, err := range extractor.store.ReadVersions(id, begin, end) {
		if err != nil {
			return err
		}
		for index, source := range definitions {
			if !source.mayAddEntry(&version.Version) {
				continue
			}
			key := version.Key
			if source.index != nil {
				if buffer, err = source.schema.AppendIndexEntry(buffer[:0], source.index, version.Key, version.Row); err != nil {
					return fmt.Errorf("derive index=%d of table=%d from version=%d: %w", source.id.Index, id, version.Index, err)
				}
				key = buffer
			}
			if err := extractor.addEntry(sections[index], key, version.Height); err != nil {
				return err
			}
		}
	}
	return nil
}
