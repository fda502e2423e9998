package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// evictedWrites caches, for one start of the conflict window, each table's newest write below the window.
type evictedWrites struct {
	oldestSnapshot proof.Height
	summaries      []proof.TableSummary
	lastHeights    map[table.ID]proof.Height
}

// checkOldReads aborts unless the writes that have left the conflict window cannot affect access. Otherwise a
// bulk write to one table would abort the open transactions on all others.
func (executor *executor) checkOldReads(access *txbody.TableAccess, snapshotHeight proof.Height) error {
	tooOld := newAbort(proof.OutcomeSnapshotTooOld, "").withTable(access.ID)
	if !executor.rules.AcceptsOldUnchangedReads() {
		return tooOld
	}
	switch lastHeight, err := executor.findLastEvictedWrite(access.ID); {
	case err != nil || lastHeight <= snapshotHeight:
		return err
	case len(access.Ranges) > 0:
		return tooOld
	}
	for _, lookup := range access.Reads {
		if !isValidKeyLength(lookup.Key) {
			return tooOld
		}
		row, isFound, err := executor.reader.Get(access.ID, lookup.Key)
		if err != nil {
			return err
		}
		if err := executor.chargeWork(workPerLookup + len(row.Data)); err != nil {
			return err
		}
		if !isFound || row.Height > snapshotHeight {
			return tooOld
		}
	}
	return nil
}

// findLastEvictedWrite returns the height of a table's newest write below the window, or 0. That version is live or
// the predecessor of one in the window, so every node has it.
func (executor *executor) findLastEvictedWrite(id table.ID) (proof.Height, error) {
	cache := &executor.evictedWrites
	if oldest := executor.window.getOldestSnapshot(); cache.oldestSnapshot != oldest {
		if err := executor.writer.WaitForPrevious(); err != nil {
			return 0, err
		}
		summaries, err := executor.window.store.ReadTables(oldest)
		if err != nil {
			return 0, err
		}
		*cache = evictedWrites{oldest, summaries, map[table.ID]proof.Height{}}
	}
	if count := getVersionCount(cache.summaries, id); count > 0 && cache.lastHeights[id] == 0 {
		version, err := executor.window.store.ReadVersion(id, proof.VersionIndex(count-1))
		for executor.store.WaitForArchive(err) {
			version, err = executor.store.ReadVersion(id, proof.VersionIndex(count-1))
		}
		if err != nil {
			return 0, err
		}
		cache.lastHeights[id] = version.Height
	}
	return cache.lastHeights[id], nil
}
