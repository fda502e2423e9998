package state

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PrefetchVersions caches the evicted versions below end that getWord selects, 64 per word, ahead of a reader that ascends and reports
// its index to advance. readerCount such readers share a quarter of the archive's cache. getWord must be safe for concurrent use.
func (store *Store) PrefetchVersions(id table.ID, end proof.VersionIndex, readerCount int, getWord func(wordIndex uint64) uint64) (advance func(proof.VersionIndex)) {
	target := store.Snapshot().getCounts(id).table
	if target == nil || target.getColdEnd() == 0 {
		return func(proof.VersionIndex) {}
	}
	leadBytes := store.options.Archive.GetCacheBytes() / 4 / readerCount
	prefetcher := target.newFramePrefetcher(func(wordIndex uint64) (uint64, error) { return getWord(wordIndex), nil }, uint64(end), leadBytes)
	return func(index proof.VersionIndex) { prefetcher.advance(uint64(index)) }
}
