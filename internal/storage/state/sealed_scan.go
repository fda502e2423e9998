package state

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A scan at a past height rewinds every key that has a later version, in key order. In sealed history, each such read can
// decompress a frame, so it is often cheaper to read all the versions up to that height in sequence.

// versionsPerRewind is a low estimate of the sequential reads that cost as much as one rewind through sealed versions.
const versionsPerRewind = 64

func (target *tableStore) isSealedVersion(index uint64) bool {
	prefix := target.log.GetPrefix()
	return index < prefix.End() && (prefix.IsSealed || index < target.cold.End())
}

// pastKeyFilter is a Bloom filter of the keys of a table's first versionCount versions. It is immutable once built.
type pastKeyFilter struct {
	table        *tableStore
	versionCount uint64
	words        []uint64
}

func (filter *pastKeyFilter) locateBits(key []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(filter.table.seed, key)
	return &filter.words[hash>>24%uint64(len(filter.words))], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// pastKeyCache holds the newest filter, because a pruned store requests a scan in many pages.
type pastKeyCache struct {
	buildMutex sync.Mutex
	newest     atomic.Pointer[pastKeyFilter]
}

// findFilter returns nil unless the filter is cached, or costs no more than the rewindCount rewinds of the scan so far.
func (cache *pastKeyCache) findFilter(target *tableStore, versionCount, rewindCount uint64) *pastKeyFilter {
	const versionsPerWord, maxWordCount = 4, 4 << 20
	if cached := cache.newest.Load(); cached != nil && cached.table == target && cached.versionCount == versionCount {
		return cached
	}
	if versionCount > rewindCount*versionsPerRewind || !target.isSealedVersion(versionCount) || !cache.buildMutex.TryLock() {
		return nil
	}
	defer cache.buildMutex.Unlock()
	filter, reader := &pastKeyFilter{target, versionCount, make([]uint64, min(1+versionCount/versionsPerWord, maxWordCount))}, target.newVersionReader()
	for index := range versionCount {
		if reader.readVersion(index) != nil {
			return nil // The scan gets the same error if it needs that version.
		}
		word, mask := filter.locateBits(reader.version.Key)
		*word |= mask
	}
	cache.newest.Store(filter)
	return filter
}

// isLaterKey is true only if the primary key of the current entry has no version at the iterator's height.
func (iterator *Iterator) isLaterKey() bool {
	const minRewindCount = 64
	if iterator.pastKeys == nil {
		iterator.rewindCount++
		if count, target := iterator.rewindCount, iterator.reader.table; count >= minRewindCount && count&(count-1) == 0 {
			iterator.pastKeys = target.store.pastKeys.findFilter(target, iterator.versionCount, count)
		}
		return false
	}
	key := iterator.entry.Key
	if iterator.index != nil {
		var err error
		if _, key, err = table.SplitKey(key, len(iterator.index.Columns)); err != nil {
			return false
		}
	}
	word, mask := iterator.pastKeys.locateBits(key)
	return *word&mask != mask
}

// RebuildLiveBits calls setBit with the changes that turn an empty bitmap into the table's live bitmap.
func (snapshot *Snapshot) RebuildLiveBits(ctx context.Context, id table.ID, setBit func(index proof.VersionIndex, isLive bool)) error {
	counts := snapshot.getCounts(id)
	if counts.versionCount < counts.rowCount*versionsPerRewind && counts.table.isSealedVersion(counts.versionCount) {
		reader := counts.table.newVersionReader()
		for index := uint64(0); index < counts.versionCount && ctx.Err() == nil; index++ {
			if err := reader.readVersion(index); err != nil {
				return err
			}
			setBit(reader.version.Index, true)
			if reader.version.HasPrevious {
				setBit(reader.version.Previous, false)
			}
		}
		return ctx.Err()
	}
	versions := snapshot.ScanVersions(id, Range{})
	defer versions.Close()
	for ctx.Err() == nil && versions.Next() {
		setBit(versions.Version().Index, true)
	}
	return cmp.Or(versions.Err(), ctx.Err())
}
