package keyindex

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

func getLastHeight(baseRuns []keyrun.BaseRun) proof.Height {
	if len(baseRuns) == 0 {
		return 0
	}
	return baseRuns[len(baseRuns)-1].LastHeight
}

// readBaseRuns updates baseRuns. If they reach a new boundary, they hold all entries of the indexes that existed there,
// so this interval's run completes those: the earlier runs that did may be dropped.
func (extractor *extractor) readBaseRuns() (err error) {
	if begin, end := extractor.getVersionRange(catalog.RunsID); begin == end {
		return nil
	}
	previousHeight := getLastHeight(extractor.baseRuns)
	if extractor.baseRuns, err = catalog.ReadRuns(extractor.after.GetData); err != nil || getLastHeight(extractor.baseRuns) == previousHeight {
		return err
	}
	boundary, err := extractor.store.SnapshotAt(getLastHeight(extractor.baseRuns))
	if err != nil {
		return err
	}
	for _, database := range boundary.Catalog().ListDatabases() {
		for _, defined := range boundary.Catalog().ListTables(database.Name) {
			for _, index := range defined.Schema.Indexes {
				extractor.getSection(keyrun.SectionID{Table: defined.Schema.ID, Index: index.ID}).completesIndex = true
			}
		}
	}
	extractor.backfills = slices.DeleteFunc(extractor.backfills, func(job backfill) bool {
		section := extractor.sections[job.SectionID]
		return section != nil && section.completesIndex
	})
	return nil
}

// dropCoveredRuns removes the runs that end within the base runs from next, and stops their merges.
func (index *Index) dropCoveredRuns(next *layout) {
	isCovered := func(run *run) bool { return run.LastHeight <= getLastHeight(next.baseRuns) }
	for level, runs := range next.levels {
		if len(runs) == 0 || !isCovered(runs[0]) {
			continue
		}
		next.levels[level] = slices.DeleteFunc(slices.Clone(runs), isCovered)
		if merge := index.merges[level]; merge != nil {
			merge.close()
			delete(index.merges, level)
		}
	}
}

// ListCountersignedBaseRuns returns the base runs of the newest statement from which the index proves ranges.
func (index *Index) ListCountersignedBaseRuns() []keyrun.BaseRun {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.anchor.layout == nil {
		return nil
	}
	return index.anchor.layout.baseRuns
}

func (anchor *Anchor) proveBaseRun(ctx context.Context, descriptor keyrun.BaseRun, selection *keyrun.Range, remainingBytes *int) (keyrun.BaseRunProof, error) {
	run, err := anchor.index.storage.Store.BaseRuns().Open(ctx, descriptor)
	if errors.Is(err, state.ErrRunNotBuilt) {
		err = fmt.Errorf("%w: %w", ErrNotCovered, err)
	}
	if err != nil {
		return keyrun.BaseRunProof{}, err
	}
	return run.ProveRange(selection.SectionID, selection.Lower, selection.Upper, remainingBytes)
}
