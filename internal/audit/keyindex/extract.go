package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// These bound the old versions that one interval reads for new indexes, so that CREATE INDEX on a large
// table does not stall countersigning. Changing them changes the roots.
const (
	backfillVersionsPerInterval = 1 << 16
	backfillBytesPerInterval    = 32 << 20
)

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
	// createHeight is the height in the interval that created the index, or 0. The versions up to it are left
	// to the backfill, and backfillEnd follows the last of them.
	createHeight proof.Height
	backfillEnd  proof.VersionIndex
}

// extractor derives the entries of one interval from the version logs.
type extractor struct {
	*sorter
	store         *state.Store
	rules         format.Rules
	before, after *state.Snapshot
	// definitions holds every secondary index that exists at any height of the interval.
	definitions map[table.ID]map[table.IndexID]*definition
	backfills   []backfill
	baseRuns    []keyrun.BaseRun
	entryBuffer []byte
}

// buildRun returns the run of the heights after previousHeight up to that of next, whose backfills and base runs it updates.
func (storage *storage) buildRun(ctx context.Context, previousHeight proof.Height, next *layout, rules format.Rules) (*run, error) {
	before, beforeErr := storage.Store.SnapshotAt(previousHeight)
	after, afterErr := storage.Store.SnapshotAt(next.height)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	initialBackfills := slices.Clone(next.backfills)
	extractor := extractor{
		sorter: &sorter{storage: storage, firstHeight: previousHeight + 1, lastHeight: next.height, sections: map[keyrun.SectionID]*unsortedSection{}},
		store:  storage.Store, rules: rules, before: before, after: after,
		definitions: map[table.ID]map[table.IndexID]*definition{}, backfills: next.backfills, baseRuns: next.baseRuns,
	}
	defer extractor.close()
	for _, step := range []func() error{extractor.readSchemaChanges, extractor.addNewVersions, extractor.readBaseRuns, extractor.advanceBackfills} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	next.backfills, next.baseRuns = extractor.backfills, extractor.baseRuns
	built, err := extractor.finish(ctx)
	if err == nil {
		built.initialBackfills = initialBackfills
	}
	return built, err
}

// getDefinitions returns the secondary indexes of a table, initially those before the interval.
func (extractor *extractor) getDefinitions(id table.ID) map[table.IndexID]*definition {
	if extractor.definitions[id] == nil {
		extractor.definitions[id] = map[table.IndexID]*definition{}
		if schema := extractor.before.Catalog().GetSchema(id); schema != nil {
			extractor.defineIndexes(schema, 0)
		}
	}
	return extractor.definitions[id]
}

func (extractor *extractor) defineIndexes(schema *table.Schema, height proof.Height) {
	for _, index := range schema.ListIndexes()[1:] {
		defined := &definition{id: keyrun.SectionID{Table: schema.ID, Index: index.ID}, schema: schema, index: index}
		if previous := extractor.definitions[schema.ID][index.ID]; previous != nil {
			defined.createHeight = previous.createHeight
		} else if extractor.rules.BoundsKeyIndexWork() {
			defined.createHeight = height
		}
		extractor.definitions[schema.ID][index.ID] = defined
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
	extractor.defineIndexes(schema, height)
}

func (extractor *extractor) getVersionRange(id table.ID) (begin, end proof.VersionIndex) {
	return proof.VersionIndex(extractor.before.VersionCount(id)), proof.VersionIndex(extractor.after.VersionCount(id))
}

func (extractor *extractor) addNewVersions() error {
	for _, id := range extractor.after.ListTableIDs() {
		if begin, end := extractor.getVersionRange(id); id >= catalog.FirstUserTableID && id < catalog.FirstKeyBucketID && begin < end {
			definitions := slices.AppendSeq([]*definition{{id: keyrun.SectionID{Table: id}}}, maps.Values(extractor.getDefinitions(id)))
			if _, _, err := extractor.addVersions(id, begin, end, definitions, math.MaxInt); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceBackfills spends the interval's budget, on the shortest backfill first. A backfill that is
// unfinished when its index is dropped is abandoned, and that index never becomes provable.
func (extractor *extractor) advanceBackfills() error {
	for i, job := range extractor.backfills {
		source := extractor.getDefinitions(job.Table)[job.Index]
		if source == nil {
			return fmt.Errorf("%w: the key index backfills index=%d of table=%d, which the state lacks", ErrCorrupt, job.Index, job.Table)
		}
		extractor.backfills[i].end, source.createHeight = max(job.end, source.backfillEnd), 0
	}
	slices.SortFunc(extractor.backfills, func(left, right backfill) int {
		return cmp.Or(cmp.Compare(left.end-left.next, right.end-right.next), left.Compare(right.SectionID))
	})
	var remaining []backfill
	versionBudget, byteBudget := proof.VersionIndex(backfillVersionsPerInterval), math.MaxInt
	if extractor.rules.BoundsKeyIndexWork() {
		byteBudget = backfillBytesPerInterval
	}
	for _, job := range extractor.backfills {
		source := extractor.getDefinitions(job.Table)[job.Index]
		next, byteCount, err := extractor.addVersions(job.Table, job.next, min(job.next+versionBudget, job.end), []*definition{source}, byteBudget)
		if err != nil {
			return err
		}
		versionBudget, byteBudget, job.next = versionBudget-(next-job.next), byteBudget-byteCount, next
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

// addVersions adds the entries of the versions [begin, end), until it has processed maxBytes. next is the first
// version that it has not added.
func (extractor *extractor) addVersions(
	id table.ID, begin, end proof.VersionIndex, definitions []*definition, maxBytes int,
) (next proof.VersionIndex, byteCount int, _ error) {
	sections := make([]*unsortedSection, len(definitions))
	for index, source := range definitions {
		sections[index] = extractor.getSection(source.id)
	}
	for version, err := range extractor.storage.ReadVersions(id, begin, end) {
		if err != nil {
			return 0, 0, err
		}
		if byteCount >= maxBytes {
			return version.Index, byteCount, nil
		}
		byteCount += len(version.Row)
		for index, source := range definitions {
			if version.Height <= source.createHeight {
				source.backfillEnd = version.Index + 1
				continue
			}
			entryBytes, err := extractor.addVersion(sections[index], source, &version.Version)
			if err != nil {
				return 0, 0, fmt.Errorf("derive index=%d of table=%d from version=%d: %w", source.id.Index, id, version.Index, err)
			}
			byteCount += entryBytes
		}
	}
	return end, byteCount, nil
}

// addVersion returns the length of the derived entry plus that of the fill values of the index's columns.
func (extractor *extractor) addVersion(section *unsortedSection, source *definition, version *proof.Version) (byteCount int, err error) {
	switch {
	case !source.mayAddEntry(version):
		return 0, nil
	case source.index == nil:
		return len(version.Key), extractor.addEntry(section, version.Key, version.Height)
	}
	entry, err := source.schema.AppendIndexEntry(extractor.entryBuffer[:0], source.index, version.Key, version.Row)
	if err != nil {
		return 0, err
	}
	extractor.entryBuffer, byteCount = entry, len(entry)
	for _, ordinal := range source.index.Ordinals() {
		byteCount += len(source.schema.Columns[ordinal].Fill.Text())
	}
	if len(entry)-len(version.Key) > table.MaxKeyLength && extractor.rules.BoundsKeyIndexWork() {
		return byteCount, nil // Replay refuses such an entry, so the version was never live under the index.
	}
	return byteCount, extractor.addEntry(section, entry, version.Height)
}
