package state

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxJobLeadBytes is about a minute of the steps that no node requests.
const maxJobLeadBytes = 64 << 20

// jobReads prefetches the rows of the schema job that started at position.
type jobReads struct {
	mutex      sync.Mutex
	position   proof.Position
	prefetcher *framePrefetcher
}

// prefetchJob returns nil if the job needs nothing from the archive.
func (target *tableStore) prefetchJob(job *catalog.Job, span catalog.VersionSpan) *framePrefetcher {
	if uint64(span.Next) >= target.getColdEnd() {
		return nil
	}
	reads := &target.jobReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	if reads.prefetcher == nil || reads.position != job.Position {
		jobCount := max(1, len(target.store.Snapshot().catalog.ListJobs()))
		leadBytes := min(maxJobLeadBytes, target.store.options.Archive.GetCacheBytes()/4) / jobCount
		reads.position, reads.prefetcher = job.Position, target.newFramePrefetcher(target.bitmap.GetWord, uint64(span.End), leadBytes)
	}
	reads.prefetcher.advance(uint64(span.Next))
	return reads.prefetcher
}

// PrefetchJob requests the next rows of a running job from the archive, and reports whether its next steps will not wait for them.
func (store *Store) PrefetchJob(job *catalog.Job) (isPrefetched bool) {
	span, hasSpan := job.GetVersionSpan()
	target := store.Snapshot().getCounts(job.Table).table
	if !hasSpan || target == nil {
		return true
	}
	prefetcher := target.prefetchJob(job, span)
	return prefetcher == nil || prefetcher.isAhead()
}

// VersionCount returns the number of a table's versions, with this batch's writes.
func (writer *Writer) VersionCount(id table.ID) proof.VersionIndex {
	if target := writer.findTable(id); target != nil {
		return target.nextIndex
	}
	return 0
}

// VisitJobRows passes the live versions in [span.Next, limit) of a job's table to visit, in order, until that returns false.
// They include tombstones. It prefetches the rest of span, which must not exceed VersionCount, and waits during an outage of the archive.
func (writer *Writer) VisitJobRows(job *catalog.Job, span catalog.VersionSpan, limit proof.VersionIndex, visit func(Row) bool) error {
	target, end := writer.findTable(job.Table), uint64(limit)
	if target == nil {
		return nil
	}
	prefetcher := target.prefetchJob(job, span)
	if end > writer.base.VersionCount(job.Table) {
		if err := writer.applyPendingWrites(target); err != nil {
			return err
		}
	}
	// The bitmap may lack the changes of the uncommitted batches.
	var uncommitted []*slotTable
	for _, buffers := range append([]*batchBuffers{writer.buffers}, writer.previous...) {
		if batch := buffers.tables[target]; batch != nil && batch.pendingEntries.hasWrites {
			uncommitted = append(uncommitted, &buffers.slots)
		}
	}
	reader := target.newVersionReader()
	selected := selectedVersions{table: target, getWord: target.bitmap.GetWord, next: uint64(span.Next), end: end, prefetcher: prefetcher}
	for {
		index, found, err := selected.findNext()
		if !found {
			return err
		}
		for err = reader.readVersion(index); err != nil; err = reader.readVersion(index) {
			if !writer.store.WaitForArchive(err) {
				return err
			}
		}
		if !target.isSuperseded(&reader.version, uncommitted) && !visit(reader.version.toRow()) {
			return nil
		}
	}
}

func (target *tableStore) isSuperseded(version *Version, batches []*slotTable) bool {
	if len(batches) == 0 {
		return false
	}
	hash := target.hashKey(version.Key)
	for _, slots := range batches {
		if slot := slots.findSlot(target, version.Key, hash); slot != nil && slot.isLoaded && slot.hasVersion && slot.row.Index > version.Index {
			return true
		}
	}
	return false
}
