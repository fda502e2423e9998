package lsm

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// A space can have base runs below its local ones. Entries only move down: SetBase publishes the base runs before
// DropBases removes the local ones that they cover. So a reader that consults the local runs first, and loads the
// base afterwards, misses nothing. Local filters and gaps describe only the local runs.

const maxGapSearches, gapsPerSearch = 8, 32

// baseSpace is the base runs of one space.
type baseSpace struct {
	db     *DB
	space  Space
	filter *filterState
	index  *baserun.Index
	// gaps last as long as the runs, because finding one reads the archive.
	gaps *gapCache
	// witnessedGaps are those that DB.ListBaseLeaves has shown to the other nodes.
	witnessedGaps *gapCache
	// skipsGaps is set for a space with random keys, whose lookups go to the filters at once.
	skipsGaps bool
	readers   sync.Pool
}

// getBaseSpace returns nil if the space has no base runs.
func (db *DB) getBaseSpace(space Space) *baseSpace {
	if spaces := db.base.Load(); spaces != nil {
		return (*spaces)[space]
	}
	return nil
}

// hasRandomKeys reports whether the lookups of a space have needed a filter. Looking for its gaps would read the archive in vain.
func (db *DB) hasRandomKeys(space Space) bool {
	state := db.filters.Get(space)
	return state != nil && state.complete.Load() != nil
}

// LoadBaseFilters precedes SetBase. It loads the filters that lookups will need, so that those do not wait for the archive.
func (db *DB) LoadBaseFilters(ctx context.Context, indexes map[Space]*baserun.Index) error {
	for space, index := range indexes {
		if !db.hasRandomKeys(space) {
			continue
		}
		var previous *baserun.Index
		if base := db.getBaseSpace(space); base != nil {
			previous = base.index
		}
		if err := index.LoadFilters(ctx, previous); err != nil {
			return ClassifyError(err)
		}
	}
	return nil
}

// EvictBaseFilters deletes the local filters of the spaces without random keys.
func (db *DB) EvictBaseFilters() error {
	var evicted, kept []*baserun.Index
	if spaces := db.base.Load(); spaces != nil {
		for space, base := range *spaces {
			if db.hasRandomKeys(space) {
				kept = append(kept, base.index)
			} else {
				evicted = append(evicted, base.index)
			}
		}
	}
	return baserun.EvictFilters(evicted, kept)
}

// SetBase replaces the base runs with ones that cover at least as much. It first finds the gaps that lookups have been using.
func (db *DB) SetBase(ctx context.Context, indexes map[Space]*baserun.Index) {
	spaces := make(map[Space]*baseSpace, len(indexes))
	var searches errgroup.Group
	searches.SetLimit(maxGapSearches)
	for space, index := range indexes {
		base := &baseSpace{db: db, space: space, filter: db.getFilterState(space), index: index, gaps: newGapCache(), witnessedGaps: newGapCache(), skipsGaps: db.hasRandomKeys(space)}
		if spaces[space] = base; base.skipsGaps {
			continue
		}
		for ends := range slices.Chunk(db.listGapEnds(space), gapsPerSearch) {
			searches.Go(func() error { return base.findGapsAgain(ctx, ends) })
		}
	}
	_ = searches.Wait() // A lookup that needs the page repeats the error.
	db.base.Store(&spaces)
}

// listGapEnds returns the upper bounds of the gaps that readers of a space know.
func (db *DB) listGapEnds(space Space) (ends [][]byte) {
	if base := db.getBaseSpace(space); base != nil {
		ends = base.gaps.appendUsedEnds(ends)
	}
	if content := db.getSpace(space); content != nil {
		ends = content.gaps.appendUsedEnds(ends)
	}
	slices.SortFunc(ends, bytes.Compare)
	return slices.CompactFunc(ends, bytes.Equal)
}

// findGapsAgain records the gap before each of ends. Ascending keys fill a gap from its start, so its end stays.
func (base *baseSpace) findGapsAgain(ctx context.Context, ends [][]byte) error {
	reader := base.index.NewReader()
	for _, end := range ends {
		var start []byte
		reader.Select(sortedrun.Selection{Upper: end, IsReverse: true})
		if entry := reader.Next(); entry != nil {
			start = append(bytes.Clone(entry.Key), 0)
		}
		next, err := reader.FindNextKey(start)
		if err := errors.Join(reader.Err(), err, ctx.Err()); err != nil {
			return err
		} else if next == nil || bytes.Compare(start, next) < 0 {
			base.gaps.addGap(start, next)
		}
	}
	return nil
}

func (base *baseSpace) acquireReader(retry func(error) bool) *baserun.Reader {
	reader, _ := base.readers.Get().(*baserun.Reader)
	if reader == nil {
		reader = base.index.NewReader()
	}
	reader.Retry = retry
	return reader
}

// releaseReader takes the reader's error, and returns it as that of a DB.
func (db *DB) releaseReader(base *baseSpace, reader *baserun.Reader, err error) error {
	if err == nil {
		base.readers.Put(reader)
	}
	return db.reportDamage(err)
}

// isKnownEmpty never reads. It accepts a nil receiver, as does isKnownAbsent.
func (base *baseSpace) isKnownEmpty(lower, upper []byte) bool {
	return base == nil || base.index.IsAfterLastKey(lower) || base.gaps.coversRange(lower, upper) || !base.index.MayOverlap(lower, upper)
}

// isKnownAbsent takes a result of cutPrefix.
func (base *baseSpace) isKnownAbsent(key []byte, valueCount int) bool {
	if base == nil || base.index.IsAfterLastKey(key) {
		return true
	}
	if base.skipsGaps {
		return base.excludesFromBase(key, valueCount)
	} else if known, found := base.gaps.getGap(key); found && (valueCount == 0 || !bytes.HasPrefix(known.upper, key)) {
		return true
	}
	return base.index.ExcludesKey(key, baserun.FilterValues(valueCount))
}

// recordBaseGap follows a search that has found nothing at key, and has therefore cached the pages around it.
func (db *DB) recordBaseGap(space Space, base *baseSpace, reader *baserun.Reader, key []byte) error {
	if db.hasRandomKeys(space) {
		return nil
	} else if _, _, shouldProbe := base.gaps.lookUpGap(key); !shouldProbe {
		return nil
	}
	next, err := reader.FindNextKey(key)
	if err == nil && (next == nil || bytes.Compare(key, next) < 0) {
		base.gaps.addGap(key, next)
	}
	return err
}

func (db *DB) getFromBase(space Space, key []byte) (version uint64, found bool, err error) {
	base := db.getBaseSpace(space)
	if base.isKnownAbsent(key, 0) {
		return 0, false, nil
	}
	reader := base.acquireReader(nil)
	if entry := reader.Find(key); entry != nil {
		version, found = entry.Version, !entry.IsRemoved
	} else if err = reader.Err(); err == nil {
		err = db.recordBaseGap(space, base, reader, key)
	}
	return version, found, db.releaseReader(base, reader, err)
}

// baseScan is the part of an Iterator that merges the base runs with the local ones.
type baseScan struct {
	space     Space
	base      *baseSpace
	retry     func(error) bool
	selection sortedrun.Selection
	// reader is nil until a selection needs it.
	reader *baserun.Reader
	// localHead and baseHead are the next entries. The one that was returned or overridden is stale.
	localHead, baseHead                  *sortedrun.Entry
	isStarted, isLocalStale, isBaseStale bool
	err                                  error
}

func (iterator *Iterator) startBaseScan() {
	scan := &iterator.baseScan
	selection := &scan.selection
	scan.isStarted, scan.isLocalStale, scan.isBaseStale, scan.baseHead = true, true, false, nil
	if scan.err != nil || scan.base.isKnownEmpty(selection.Lower, selection.Upper) {
		return
	} else if scan.reader == nil {
		scan.reader = scan.base.acquireReader(scan.retry)
	}
	scan.reader.Select(*selection)
	scan.baseHead = scan.reader.Next()
	if scan.err = scan.reader.Err(); scan.baseHead == nil && scan.err == nil && selection.MinVersion == 0 {
		scan.err = iterator.db.recordBaseGap(scan.space, scan.base, scan.reader, selection.Lower)
	}
}

// mergeWithBase is NextChange for an iterator with base runs.
func (iterator *Iterator) mergeWithBase() *sortedrun.Entry {
	scan := &iterator.baseScan
	if !scan.isStarted {
		iterator.startBaseScan()
	}
	if scan.isLocalStale {
		scan.localHead = iterator.readLocalChange()
	}
	if scan.isBaseStale {
		scan.baseHead = scan.reader.Next()
		scan.err = scan.reader.Err()
	}
	if scan.isLocalStale, scan.isBaseStale = false, false; scan.err != nil || iterator.merger.Err() != nil {
		return nil
	}
	if scan.localHead == nil || scan.baseHead == nil {
		scan.isLocalStale, scan.isBaseStale = scan.localHead != nil, scan.baseHead != nil
	} else {
		order := bytes.Compare(scan.localHead.Key, scan.baseHead.Key)
		if scan.selection.IsReverse {
			order = -order
		}
		scan.isLocalStale, scan.isBaseStale = order <= 0, order >= 0
	}
	if scan.isLocalStale {
		return scan.localHead
	}
	return scan.baseHead
}
