package baserun

import (
	"bytes"
	"context"
	"math/bits"
	"runtime"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/offheap"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// Index is the sections with one ID in adjacent runs. For equal keys, the newest run wins. It is safe for concurrent use.
type Index struct {
	sections  []*Section // The oldest is first.
	lastKey   []byte
	leafCount uint64
}

// ListIndexes groups the sections of runs, which start with the oldest.
func ListIndexes(runs []*Run) map[keyrun.BaseSectionID]*Index {
	indexes := map[keyrun.BaseSectionID]*Index{}
	for _, run := range runs {
		for _, section := range run.Sections {
			index := indexes[section.BaseSectionID]
			if index == nil {
				index = new(Index)
				indexes[section.BaseSectionID] = index
			}
			index.leafCount += section.LeafCount
			if index.sections = append(index.sections, section); bytes.Compare(section.lastKey, index.lastKey) > 0 {
				index.lastKey = section.lastKey
			}
		}
	}
	return indexes
}

// checkBounds takes a key that is whole or a unique prefix. Unless isInside, mayHaveKey is the answer, and concerns the first page.
func (section *Section) checkBounds(key []byte, filtering Filtering) (isInside, mayHaveKey bool) {
	if bytes.Compare(key, section.lastKey) > 0 {
		return false, false
	} else if bytes.Compare(key, section.firstKey) < 0 {
		return false, filtering > WholeKeys && bytes.HasPrefix(section.firstKey, key)
	}
	return true, true
}

// canFilter reports whether the filter of page, which is the result of findPage, decides about key.
func (section *Section) canFilter(page int, key []byte, filtering Filtering) bool {
	return section.Filtering == filtering && (filtering <= WholeKeys || page+1 == len(section.pages) || !section.startsWithPrefix(page+1, key))
}

// locateKey returns the first page that may have key, without I/O. hash is sortedrun.HashKey(key).
func (section *Section) locateKey(key []byte, hash uint64, filtering Filtering) (page int, mayHaveKey bool) {
	isInside, mayHaveKey := section.checkBounds(key, filtering)
	if !isInside {
		return 0, mayHaveKey
	}
	if page = section.findPage(key); section.canFilter(page, key, filtering) {
		filter, region := section.getFilter(page)
		mayHaveKey = filter == nil || !excludesHash(selectBlock(filter, hash), hash)
		runtime.KeepAlive(region)
	}
	return page, mayHaveKey
}

// locateSelection returns the page at which a scan starts, without I/O.
func (section *Section) locateSelection(selection *sortedrun.Selection) (page int, mayHaveEntry bool) {
	if section.maxVersion < selection.MinVersion || !section.mayOverlap(selection.Lower, selection.Upper) {
		return 0, false
	}
	if section.Filtering.isOneUniqueKey(selection.Lower, selection.Upper) {
		if page, mayHaveEntry = section.locateKey(selection.Lower, sortedrun.HashKey(selection.Lower), section.Filtering); !mayHaveEntry || !selection.IsReverse {
			return page, mayHaveEntry
		}
	}
	switch {
	case !selection.IsReverse:
		return section.findPage(selection.Lower), true
	case selection.Upper == nil:
		return len(section.pages) - 1, true
	}
	return section.findPage(selection.Upper), true
}

func (section *Section) hasVersionFrom(page int, minVersion uint64) bool {
	return minVersion == 0 || section.run.readRecord(section.firstPage+page).maxVersion >= minVersion
}

// ExcludesKey is true only if no section has an entry for key, which is whole or a unique prefix, as filtering says. It performs no I/O.
func (index *Index) ExcludesKey(key []byte, filtering Filtering) bool {
	type probe struct {
		block  []byte
		region *offheap.Region
	}
	// Each step covers all sections, so that their CPU cache misses overlap.
	searches, maxPageCount := make([]pageSearch, 0, 2*keyrun.MaxScheduledRuns), 0
	for _, section := range index.sections {
		if isInside, mayHaveKey := section.checkBounds(key, filtering); isInside {
			searches, maxPageCount = append(searches, pageSearch{section, 0, len(section.pages)}), max(maxPageCount, len(section.pages))
		} else if mayHaveKey {
			return false
		}
	}
	for range bits.Len(uint(maxPageCount)) {
		for ordinal := range searches {
			if search := &searches[ordinal]; !search.isDone() {
				if search.narrow(key); search.isDone() {
					cpucache.PrefetchValue(&search.section.pages[search.page])
				}
			}
		}
	}
	probes, hash, hasAllFilters := make([]probe, 0, 2*keyrun.MaxScheduledRuns), sortedrun.HashKey(key), true
	for _, search := range searches {
		section, page := search.section, search.page
		if !section.canFilter(page, key, filtering) {
			return false
		}
		section.getPack(page).recordUse()
		filter, region := section.getFilter(page)
		if filter == nil {
			hasAllFilters = false
			continue
		}
		probes = append(probes, probe{selectBlock(filter, hash), region})
		cpucache.PrefetchBytes(probes[len(probes)-1].block[:1])
	}
	for _, probe := range probes {
		isExcluded := excludesHash(probe.block, hash)
		if runtime.KeepAlive(probe.region); !isExcluded {
			return false
		}
	}
	return hasAllFilters
}

// EstimateKeyCount returns an upper bound, which is exact for short keys in one run.
func (index *Index) EstimateKeyCount() int64 { return int64(index.leafCount) * keyrun.MaxLeafEntries }

// VisitKeys passes the key of each entry of each run, past the archive's cache. It waits out outages of the archive.
func (index *Index) VisitKeys(ctx context.Context, pacer *pacing.Pacer, visit func(key []byte)) error {
	stream := &pageStream{ctx: ctx}
	defer stream.close()
	for _, section := range index.sections {
		entries := cursor{section: section, readPage: func(section *Section, page int) ([]byte, error) {
			if pacer.PauseIfDue(); ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return stream.readPage(section, page)
		}}
		for isValid := entries.SeekFirst(new(sortedrun.Selection)); isValid; isValid = entries.Next() {
			visit(entries.entry.Key)
		}
		if entries.err != nil {
			return entries.err
		}
	}
	return nil
}

// IsAfterLastKey reports whether key is above all keys.
func (index *Index) IsAfterLastKey(key []byte) bool { return bytes.Compare(key, index.lastKey) > 0 }

// MayOverlap is false only if the index has no key in [lower, upper). A nil upper is unbounded.
func (index *Index) MayOverlap(lower, upper []byte) bool {
	for _, section := range index.sections {
		if section.mayOverlap(lower, upper) {
			return true
		}
	}
	return false
}

// Reader searches an Index. It reads the pages that one search needs from different runs in parallel. It is not safe for concurrent use.
type Reader struct {
	// Retry, if set, receives the error of a read and says whether to repeat it.
	Retry func(error) bool

	cursors []cursor
	merger  sortedrun.Merger
}

// NewReader returns a reader, which is reusable until it fails.
func (index *Index) NewReader() *Reader {
	reader, sources := &Reader{cursors: make([]cursor, len(index.sections))}, make([]sortedrun.Source, len(index.sections))
	readPage := reader.readPage
	for ordinal, section := range index.sections {
		reader.cursors[ordinal] = cursor{section: section, readPage: readPage, readsAhead: true, usesWitnesses: true}
		sources[ordinal] = &reader.cursors[ordinal]
	}
	reader.merger = sortedrun.MergeSources(sources)
	return reader
}

func (reader *Reader) readPage(section *Section, page int) ([]byte, error) {
	for {
		if content, err := section.readPage(page); err == nil || reader.Retry == nil || !reader.Retry(err) {
			return content, err
		}
	}
}

// prefetchPages starts to read the pages that locate selects, if they are several and the archive is remote.
func (reader *Reader) prefetchPages(locate func(*Section) (page int, isNeeded bool)) {
	if len(reader.cursors) < 2 || !reader.cursors[0].section.run.storage.Archive.IsRemote() {
		return
	}
	var first *Section
	var firstPage, count int
	for index := range reader.cursors {
		cursor := &reader.cursors[index]
		page, isNeeded := locate(cursor.section)
		if !isNeeded || cursor.hasWholePage(page) || cursor.section.findWitnessedLeaves(page) != 0 {
			continue
		} else if count++; count == 1 {
			first, firstPage = cursor.section, page
		} else {
			cursor.section.prefetchPages(page, page+1)
		}
	}
	if count > 1 {
		first.prefetchPages(firstPage, firstPage+1)
	}
}

// Find returns the entry of key, or nil. It is valid until the next call. After nil, check Err.
func (reader *Reader) Find(key []byte) *sortedrun.Entry {
	hash := sortedrun.HashKey(key)
	reader.prefetchPages(func(section *Section) (int, bool) { return section.locateKey(key, hash, WholeKeys) })
	return reader.merger.Find(key)
}

// Select starts a scan. The bounds must stay unchanged during it.
func (reader *Reader) Select(selection sortedrun.Selection) {
	reader.prefetchPages(func(section *Section) (int, bool) {
		page, mayHaveEntry := section.locateSelection(&selection)
		return page, mayHaveEntry && section.hasVersionFrom(page, selection.MinVersion)
	})
	reader.merger.Select(selection)
}

// Next returns the scan's next entry, which may be a removed one and is valid until the next call. After nil, check Err.
func (reader *Reader) Next() *sortedrun.Entry { return reader.merger.Next() }

// Err returns the first error of Find or Next.
func (reader *Reader) Err() error { return reader.merger.Err() }

// FindNextKey returns a copy of the first key at or after key, or nil if there is none. It ends a scan.
func (reader *Reader) FindNextKey(key []byte) (next []byte, _ error) {
	reader.prefetchPages(func(section *Section) (int, bool) {
		return section.findPage(key), bytes.Compare(section.firstKey, key) < 0 && bytes.Compare(key, section.lastKey) <= 0
	})
	for index := range reader.cursors {
		cursor := &reader.cursors[index]
		section, candidate := cursor.section, cursor.section.firstKey
		if bytes.Compare(key, section.lastKey) > 0 {
			continue
		} else if bytes.Compare(key, candidate) > 0 {
			page := section.findPage(key)
			if cursor.loadPage(page) && cursor.seekInPage(key) {
				candidate = cursor.entry.Key
			} else if cursor.err != nil {
				return nil, cursor.err
			} else {
				candidate = section.getFirstKey(min(page+1, len(section.pages)-1))
			}
		}
		if next == nil || bytes.Compare(candidate, next) < 0 {
			next = append([]byte{}, candidate...)
		}
	}
	runtime.KeepAlive(reader)
	return next, nil
}
