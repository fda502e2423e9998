package state

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxScanLeadBytes = 16 << 20
	// versionsPerCheck is the distance between two checks for cancellation.
	versionsPerCheck = 512
	// Up to maxMarkingWorkers read versionsPerMarkingTask versions each to find their predecessors.
	maxMarkingWorkers, versionsPerMarkingTask = 4, 4096
)

// VersionScan reads the rows that a table has at a snapshot in the order of their versions, which is that of the log and of the
// archive's objects. It is safe for concurrent use, and holds no resources.
//
// A version is in the snapshot if its live bit is set now, or if a version after the snapshot has superseded it. If the table has
// more than doubled since, the scan instead finds the superseded versions among those of the snapshot.
type VersionScan struct {
	table        *tableStore
	versionCount uint64
	ctx          context.Context
	reserve      func(byteCount int) error

	// mutex serializes the marking. revived has the predecessors of the versions [versionCount, revivedEnd).
	mutex      sync.Mutex
	revived    versionSet
	revivedEnd atomic.Uint64
	superseded atomic.Pointer[versionSet]
}

// NewVersionScan returns nil for a table without versions. reserve receives each growth of the scan's memory, which
// is at most a bit per version. It must be safe for concurrent use, and is called only during VisitRows.
func (snapshot *Snapshot) NewVersionScan(ctx context.Context, id table.ID, reserve func(byteCount int) error) *VersionScan {
	counts := snapshot.getCounts(id)
	if counts.table == nil {
		return nil
	}
	scan := &VersionScan{table: counts.table, versionCount: counts.versionCount, ctx: ctx, reserve: reserve, revived: newVersionSet(counts.versionCount)}
	scan.revivedEnd.Store(counts.versionCount)
	return scan
}

// VisitRows passes the rows whose versions are in [first, end) to visit, and returns its first error. They stay valid.
// readerCount is the number of concurrent calls, which share the frame cache.
func (scan *VersionScan) VisitRows(first, end uint64, readerCount int, visit func(key, row []byte) error) error {
	target := scan.table
	selected := selectedVersions{table: target, getWord: scan.getWord, next: first, end: min(end, scan.versionCount)}
	if first < target.getColdEnd() {
		const minReaderCount = 4
		selected.prefetcher = target.newFramePrefetcher(scan.estimateWord, selected.end, min(maxScanLeadBytes, target.store.options.Archive.GetCacheBytes()/4/max(readerCount, minReaderCount)))
		defer selected.prefetcher.advance(selected.end)
	}
	reader := target.newVersionReader()
	reader.ctx = scan.ctx
	for nextCheck := first; ; {
		index, found, err := selected.findNext()
		if !found {
			return err
		}
		if index >= nextCheck { // Tombstones do not reach visit.
			if nextCheck = index + versionsPerCheck; scan.ctx.Err() != nil {
				return context.Cause(scan.ctx)
			}
		}
		if err = reader.readVersion(index); err == nil && !reader.version.IsTombstone {
			err = visit(reader.version.Key, reader.version.Row)
		}
		if err != nil {
			return err
		}
	}
}

// estimateWord is getWord without reading any version.
func (scan *VersionScan) estimateWord(wordIndex uint64) (uint64, error) {
	if superseded := scan.superseded.Load(); superseded != nil {
		return ^superseded.getWord(wordIndex), nil
	}
	word, err := scan.table.bitmap.GetWord(wordIndex)
	return word | scan.revived.getWord(wordIndex), err
}

// getWord is a wordSource. The bits from versionCount on are undefined.
func (scan *VersionScan) getWord(wordIndex uint64) (uint64, error) {
	for target := scan.table; ; {
		if superseded := scan.superseded.Load(); superseded != nil {
			return ^superseded.getWord(wordIndex), nil
		}
		// A writer publishes a version's index before it clears the bit of its predecessor, and a table is discarded before its bitmap.
		word, err := target.bitmap.GetWord(wordIndex)
		end, revivedEnd := max(target.appendedCount.Load(), target.store.Snapshot().VersionCount(target.id)), scan.revivedEnd.Load()
		switch {
		case target.isDiscarded() || end > revivedEnd+scan.versionCount:
			if err := scan.findSuperseded(); err != nil {
				return 0, err
			}
			continue
		case err == nil && end > revivedEnd:
			err = scan.extendRevived(end)
		}
		return word | scan.revived.getWord(wordIndex), err
	}
}

func (scan *VersionScan) extendRevived(end uint64) (err error) {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if first := scan.revivedEnd.Load(); first < end {
		if err = scan.markPredecessors(scan.revived, first, end); err == nil {
			scan.revivedEnd.Store(end)
		}
	}
	return err
}

func (scan *VersionScan) findSuperseded() (err error) {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if scan.superseded.Load() == nil {
		superseded := newVersionSet(scan.versionCount)
		if err = scan.markPredecessors(superseded, 0, scan.versionCount); err == nil {
			scan.superseded.Store(&superseded)
		}
	}
	return err
}

// markPredecessors adds the versions of the snapshot that the versions [first, end) have superseded.
func (scan *VersionScan) markPredecessors(marked versionSet, first, end uint64) error {
	target, taskCount := scan.table, int((end-first+versionsPerMarkingTask-1)/versionsPerMarkingTask)
	return runTasks(taskCount, maxMarkingWorkers, false, func(task int) (err error) {
		if scan.ctx.Err() != nil {
			return context.Cause(scan.ctx)
		}
		index := first + uint64(task)*versionsPerMarkingTask
		taskEnd := min(index+versionsPerMarkingTask, end)
		if target.log.IsOnlyCold(index) {
			_, _ = target.cold.LoadRecords(index, min(taskEnd, target.cold.End())) // The reader finds the error again.
		}
		reader := target.newVersionReader()
		for reader.ctx = scan.ctx; index < taskEnd && err == nil; index++ {
			if err = reader.readVersion(index); err == nil && reader.version.HasPrevious && uint64(reader.version.Previous) < scan.versionCount {
				err = marked.add(uint64(reader.version.Previous), scan.reserve)
			}
		}
		return err
	})
}

const wordsPerSetPage = 512

type versionSetPage [wordsPerSetPage]atomic.Uint64

// versionSet is a bitmap that allocates only the pages that have a member. It is safe for concurrent use.
type versionSet []atomic.Pointer[versionSetPage]

func newVersionSet(versionCount uint64) versionSet {
	return make(versionSet, versionCount/64/wordsPerSetPage+1)
}

func (set versionSet) add(index uint64, reserve func(byteCount int) error) error {
	page := &set[index/64/wordsPerSetPage]
	if page.Load() == nil {
		if err := reserve(8 * wordsPerSetPage); err != nil {
			return err
		}
		page.CompareAndSwap(nil, new(versionSetPage))
	}
	page.Load()[index/64%wordsPerSetPage].Or(1 << (index % 64))
	return nil
}

func (set versionSet) getWord(wordIndex uint64) uint64 {
	if page := set[wordIndex/wordsPerSetPage].Load(); page != nil {
		return page[wordIndex%wordsPerSetPage].Load()
	}
	return 0
}
