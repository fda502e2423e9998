package state

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// transactionTable is the table ID under which base runs map transaction hashes to positions.
const transactionTable table.ID = 0

// TransactionSource passes the first 8 bytes of the hash and the position of each transaction in the heights
// (afterHeight, lastHeight] to visit, in ascending order of both, until that returns false.
type TransactionSource func(ctx context.Context, afterHeight, lastHeight proof.Height, visit func(hashPrefix uint64, position proof.Position) bool) error

// FindTransactionCandidates returns the positions in the active runs whose transaction hashes start with the same 8 bytes as hash.
func (runs *BaseRuns) FindTransactionCandidates(hash proof.Hash) (positions []proof.Position, _ error) {
	const prefixLength, keyLength = 8, 16
	selection := sortedrun.Selection{Lower: hash[:prefixLength], Upper: slices.Concat(hash[:prefixLength], bytes.Repeat([]byte{0xff}, keyLength))}
	entries, err := runs.store.lsm.Scan(newSpace(spaceLive, transactionTable, 0), selection, nil)
	if entries == nil {
		return nil, err
	}
	defer entries.Close()
	for entry := entries.Next(); entry != nil; entry = entries.Next() {
		reader := canon.NewReader(entry.Key[prefixLength:])
		positions = append(positions, proof.Position(reader.ReadUint64()))
	}
	return positions, entries.Err()
}

// newPacer hurries as bases or merges pile up.
func (runs *BaseRuns) newPacer() *pacing.Pacer {
	const urgentBaseCount, urgentRunCount = 2, 8
	store := runs.store
	return &pacing.Pacer{CanPause: store.canPauseDiskWork, GetUrgency: func() float64 {
		active, _ := runs.getLists()
		waitingCount := store.Snapshot().VersionCount(catalog.BasesID) - 1
		if len(active) > 0 {
			waitingCount -= active[len(active)-1].LastBase + 1
		}
		return max(store.options.Archive.GetUrgency(), float64(int64(waitingCount))/urgentBaseCount, float64(len(active)-keyrun.MaxScheduledRuns-1)/urgentRunCount)
	}}
}

// BuildNext builds the runs of the next bases after the active ones from the local runs, which they then replace. It returns false
// if no such boundary is durable yet. Calls must not overlap.
func (runs *BaseRuns) BuildNext(ctx context.Context, listTransactions TransactionSource) (isBuilt bool, err error) {
	// A switch costs more than a small run, and more still while many bases wait.
	const maxBytesPerSwitch, maxRunsPerSwitch = 8 << 20, 32
	var built []*baserun.Run
	for previous, byteCount := runs.ListActive(), uint64(0); byteCount < maxBytesPerSwitch && len(built) < maxRunsPerSwitch; {
		var run *baserun.Run
		if run, err = runs.buildRun(ctx, previous, listTransactions); run == nil || err != nil {
			break
		}
		built, previous, byteCount = append(built, run), append(previous, run.BaseRun), byteCount+run.ByteCount
	}
	if len(built) > 0 {
		err = cmp.Or(runs.install(ctx, built...), err)
	}
	return len(built) > 0 && err == nil, err
}

// buildRun returns nil if the boundary of the base after previous is not durable yet.
func (runs *BaseRuns) buildRun(ctx context.Context, previous []keyrun.BaseRun, listTransactions TransactionSource) (*baserun.Run, error) {
	store := runs.store
	boundary, isFound, err := catalog.ReadBoundary(store.Snapshot().GetData, keyrun.CountBases(previous))
	if !isFound || boundary.Height > store.SyncedHeight() {
		return nil, err
	} else if store.boundaries.role != BuildsBaseRuns || store.boundaries.firstSeparateBase > 0 {
		return nil, runs.failIfCorrupt(fmt.Errorf("%w: the state was not kept by a verifier, so it cannot build base runs", ErrCorrupt))
	}
	builder := baseBuilder{}
	if len(previous) > 0 {
		builder.afterHeight = previous[len(previous)-1].LastHeight
	}
	if err := builder.loadSchemas(store, boundary.Height); err != nil {
		return nil, err
	}
	if builder.content, err = store.lsm.OpenBase(boundary.Number); err != nil {
		return nil, err
	}
	defer builder.content.Close()
	return runs.storage.Write(ctx, keyrun.Span{FirstBase: boundary.Number, LastBase: boundary.Number}, boundary.Height, runs.newPacer(), func(writer *baserun.Writer) error {
		if err := writeTransactions(writer, func(visit func(uint64, proof.Position) bool) error {
			return listTransactions(ctx, builder.afterHeight, boundary.Height, visit)
		}); err != nil {
			return err
		}
		return runs.failIfCorrupt(builder.writeSections(writer))
	})
}

// writeTransactions passes the keys in groups, because each switch between the two coroutines costs more than a key.
func writeTransactions(writer *baserun.Writer, listTransactions func(visit func(uint64, proof.Position) bool) error) (err error) {
	const keyLength, groupBytes = 16, 16 << 10
	nextGroup, stop := iter.Pull(func(yield func([]byte) bool) {
		keys, canContinue := make([]byte, 0, groupBytes), true
		err = listTransactions(func(hashPrefix uint64, position proof.Position) bool {
			if keys = canon.AppendUint64(canon.AppendUint64(keys, hashPrefix), position); len(keys) == groupBytes {
				keys, canContinue = keys[:0], yield(keys)
			}
			return canContinue
		})
		if canContinue {
			yield(keys)
		}
	})
	var keys []byte
	var entry sortedrun.Entry
	writeErr := writer.WriteSection(keyrun.BaseSectionID{SectionID: keyrun.SectionID{Table: transactionTable}}, baserun.Unfiltered, func() *sortedrun.Entry {
		if len(keys) == 0 {
			if keys, _ = nextGroup(); len(keys) == 0 {
				return nil
			}
		}
		entry.Key, keys = keys[:keyLength], keys[keyLength:]
		return &entry
	})
	stop()
	return cmp.Or(writeErr, err)
}

// baseBuilder turns the local runs of one base into sections, whose content must not depend on when sync points and merges ran.
type baseBuilder struct {
	content       *lsm.BaseContent
	afterHeight   proof.Height
	before, after *catalog.Catalog
	// isDefined has the secondary indexes of the schemas that the base has written.
	isDefined map[keyrun.SectionID]bool
}

func (builder *baseBuilder) loadSchemas(store *Store, lastHeight proof.Height) error {
	before, beforeErr := store.SnapshotAt(builder.afterHeight)
	after, afterErr := store.SnapshotAt(lastHeight)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return err
	}
	builder.before, builder.after, builder.isDefined = before.catalog, after.catalog, map[keyrun.SectionID]bool{}
	begin, end := proof.VersionIndex(before.VersionCount(catalog.TablesID)), proof.VersionIndex(after.VersionCount(catalog.TablesID))
	for version, err := range store.ReadVersions(catalog.TablesID, begin, end) {
		if err != nil {
			return err
		} else if version.IsTombstone {
			continue
		}
		defined, err := catalog.DecodeTable(version.Row)
		if err != nil {
			return err
		}
		for _, index := range defined.Schema.Indexes {
			builder.isDefined[keyrun.SectionID{Table: defined.Schema.ID, Index: index.ID}] = true
		}
	}
	return nil
}

// describeSection omits the index of a failed job: replay and a snapshot transfer leave different parts of its last step.
func (builder *baseBuilder) describeSection(id keyrun.BaseSectionID) (_ baserun.Filtering, isIncluded bool) {
	if id.Kind == keyrun.KindAnchor {
		return baserun.Unfiltered, true
	} else if id.Index == table.PrimaryIndex {
		return baserun.WholeKeys, true
	}
	if schema := builder.after.GetIndexingSchema(id.Table, nil, catalog.NewVersion); schema != nil {
		if index := schema.GetIndex(id.Index); index != nil && index.Unique && id.Kind == keyrun.KindCurrent {
			return baserun.FilterValues(len(index.Columns)), true
		} else if index != nil {
			return baserun.Unfiltered, true
		}
	}
	schema := builder.before.GetSchema(id.Table)
	return baserun.Unfiltered, builder.isDefined[id.SectionID] || schema != nil && schema.GetIndex(id.Index) != nil
}

func (builder *baseBuilder) writeSections(writer *baserun.Writer) error {
	var ids []keyrun.BaseSectionID
	for _, space := range builder.content.ListSpaces() {
		id, _ := toSectionID(space)
		ids = append(ids, id)
	}
	slices.SortFunc(ids, keyrun.BaseSectionID.Compare)
	for _, id := range ids {
		if filtering, isIncluded := builder.describeSection(id); isIncluded {
			if err := builder.writeSection(writer, id, filtering); err != nil {
				return fmt.Errorf("table=%d index=%d: %w", id.Table, id.Index, err)
			}
		}
	}
	return nil
}

func (builder *baseBuilder) writeSection(writer *baserun.Writer, id keyrun.BaseSectionID, filtering baserun.Filtering) error {
	entries := builder.content.NewMerger(newSpace(sectionKinds[id.Kind], id.Table, id.Index))
	var others ascendingLookup
	var marker sortedrun.Entry
	next := entries.Next
	switch id.Kind {
	case keyrun.KindCurrent:
		others.Merger = builder.content.NewMerger(newSpace(spaceDead, id.Table, id.Index))
		next = func() *sortedrun.Entry {
			entry := entries.Next()
			if entry != nil && entry.IsRemoved && !entry.IsNew {
				// An entry that came and went between two sync points has not renewed its marker.
				if dead := others.findEntry(entry.Key); dead != nil {
					marker = sortedrun.Entry{Key: entry.Key, Version: dead.Version, IsRemoved: true}
					return &marker
				}
			}
			return entry
		}
	case keyrun.KindRemoved:
		others.Merger = builder.content.NewMerger(newSpace(spaceLive, id.Table, id.Index))
		next = func() *sortedrun.Entry {
			for entry := entries.Next(); entry != nil; entry = entries.Next() {
				// An entry that went and came back is in spaceDead only if a sync point lay in between.
				if live := others.findEntry(entry.Key); live == nil || live.IsRemoved {
					return entry
				}
			}
			return nil
		}
	}
	err := writer.WriteSection(id, filtering, next)
	return cmp.Or(err, entries.Err(), others.Err())
}

// ascendingLookup finds ascending keys in one pass.
type ascendingLookup struct {
	sortedrun.Merger
	head      *sortedrun.Entry
	isStarted bool
}

func (lookup *ascendingLookup) findEntry(key []byte) *sortedrun.Entry {
	for !lookup.isStarted || lookup.head != nil && bytes.Compare(lookup.head.Key, key) < 0 {
		lookup.head, lookup.isStarted = lookup.Next(), true
	}
	if lookup.head != nil && bytes.Equal(lookup.head.Key, key) {
		return lookup.head
	}
	return nil
}

// findMergeInputs returns the active runs that the schedule merges when base arrives, or nil unless all are there.
func findMergeInputs(active []*baserun.Run, base uint64) []*baserun.Run {
	spans := keyrun.ListMergeInputs(base)
	end := 1 + slices.IndexFunc(active, func(run *baserun.Run) bool { return run.LastBase == base })
	if len(spans) == 0 || end < len(spans) || !slices.EqualFunc(active[end-len(spans):end], spans, func(run *baserun.Run, span keyrun.Span) bool { return run.Span == span }) {
		return nil
	}
	return active[end-len(spans) : end]
}

// ListDueMerges returns the bases whose merges have all their inputs, oldest first. Those merges can run at the same time.
func (runs *BaseRuns) ListDueMerges() (bases []uint64) {
	active, _ := runs.getLists()
	for _, run := range active {
		if findMergeInputs(active, run.LastBase) != nil {
			bases = append(bases, run.LastBase)
		}
	}
	return bases
}

// Merge runs one of ListDueMerges. Calls for one base must not overlap.
func (runs *BaseRuns) Merge(ctx context.Context, base uint64) error {
	active, _ := runs.getLists()
	inputs := findMergeInputs(active, base)
	if inputs == nil {
		return nil
	}
	var byteCount uint64
	for _, run := range inputs {
		byteCount += run.ByteCount
	}
	if !runs.storage.Archive.IsRemote() && !runs.store.lsm.HasRoomFor(byteCount) {
		return fmt.Errorf("the merge of the bases up to %d waits for %d bytes of free disk space", base, byteCount)
	}
	run, err := runs.storage.Merge(ctx, inputs, runs.newPacer())
	if err != nil {
		return runs.failIfCorrupt(err)
	}
	return runs.install(ctx, run)
}
