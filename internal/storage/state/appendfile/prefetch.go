package appendfile

import "github.com/vinterhall/vinterdb/internal/base/cpucache"

// Span is a byte range of a file.
type Span struct {
	File   *File
	Offset uint64
	Length int
	// Data is set by PrefetchSpans to the part of the range in its first block, if that block is in memory.
	Data []byte
}

// PrefetchSpans starts loading spans into the CPU cache, without I/O. It takes each step from a cache set
// to its entry and on to the block for all spans together, so that the cache misses overlap.
func PrefetchSpans(spans []Span) {
	for _, prefetchStep := range [...]func(blockCache, blockKey){blockCache.prefetchSet, blockCache.prefetchEntry} {
		for index := range spans {
			file, blockIndex := spans[index].File, spans[index].Offset/BlockSize
			if current := file.tail.Load(); current != nil && blockIndex < current.firstIndex {
				prefetchStep(file.directory.cache, blockKey{current.fileID, blockIndex})
			}
		}
	}
	for index := range spans {
		span := &spans[index]
		if window, err := span.File.readWindow(span.Offset, 0, true); err == nil {
			span.Data = window[:min(len(window), span.Length)]
			cpucache.PrefetchBytes(span.Data)
		}
	}
}

func (cache blockCache) prefetchSet(key blockKey) {
	cpucache.PrefetchValue(cache.findSet(key.computeHash()))
}

func (cache blockCache) prefetchEntry(key blockKey) {
	hash := key.computeHash()
	set := cache.findSet(hash)
	for way := range cacheWayCount {
		if set.tags[way].Load() == hash {
			cpucache.PrefetchValue(set.entries[way].Load())
		}
	}
}
