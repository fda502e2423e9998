package lsm

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// closedSpace rules nothing out, so that a read after Close goes on to fail.
var closedSpace = spaceView{filter: new(filterState), gaps: new(gapCache)}

// getSpace returns nil for an empty space. Without a reference to the view, the caller must not read its runs.
func (db *DB) getSpace(space Space) *spaceView {
	if current := db.current.Load(); current != nil {
		return current.spaces[space]
	}
	return &closedSpace
}

// probeGap selects [lower, upper) in ascending order. If that has no entry, not even a removed one, it records the gap
// before the next entry and returns false.
func (iterator *Iterator) probeGap(lower, upper []byte) (hasEntry bool) {
	iterator.Select(sortedrun.Selection{Lower: lower})
	switch entry := iterator.merger.Next(); {
	case entry != nil && (upper == nil || bytes.Compare(entry.Key, upper) < 0):
		iterator.probed = entry
		iterator.merger.SetUpper(upper)
		return true
	case entry != nil:
		iterator.content.gaps.addGap(lower, entry.Key)
	case iterator.Err() == nil:
		iterator.content.gaps.addGap(lower, nil)
	}
	return false
}

// Scan returns an iterator over a selection, or nil if its range is known to be empty. retry, unless nil, receives the
// error of a read from the archive and says whether to repeat it.
func (db *DB) Scan(space Space, selection sortedrun.Selection, retry func(error) bool) (*Iterator, error) {
	if selection.Upper != nil && bytes.Compare(selection.Lower, selection.Upper) >= 0 {
		return nil, nil
	}
	iterator, err := db.scanLocalRuns(space, selection)
	if err == nil && iterator == nil && !db.getBaseSpace(space).isKnownEmpty(selection.Lower, selection.Upper) {
		if iterator, err = db.NewIterator(space); err == nil {
			iterator.Select(selection)
		}
	}
	if base := db.getBaseSpace(space); iterator != nil && base != nil {
		iterator.baseScan = baseScan{space: space, base: base, retry: retry, selection: selection}
	}
	return iterator, err
}

func (db *DB) scanLocalRuns(space Space, selection sortedrun.Selection) (*Iterator, error) {
	lower, upper := selection.Lower, selection.Upper
	if db.isLocallyEmpty(space, lower, upper) {
		return nil, nil
	}
	iterator, err := db.NewIterator(space)
	if err != nil {
		return nil, err
	}
	gaps := iterator.content.gaps
	known, found, shouldProbe := gaps.lookUpGap(lower)
	if found && known.extendsTo(upper) || shouldProbe && !iterator.probeGap(lower, upper) {
		defer iterator.Close()
		return nil, iterator.Err()
	}
	if !shouldProbe || selection.IsReverse || selection.MinVersion > 0 {
		iterator.Select(selection)
	} else {
		gaps.refundProbe()
	}
	return iterator, nil
}

// IsKnownEmpty reports whether a gap covers [lower, upper). It never seeks.
func (db *DB) IsKnownEmpty(space Space, lower, upper []byte) bool {
	return db.isLocallyEmpty(space, lower, upper) && db.getBaseSpace(space).isKnownEmpty(lower, upper)
}

func (db *DB) isLocallyEmpty(space Space, lower, upper []byte) bool {
	content := db.getSpace(space)
	return content == nil || content.gaps.coversRange(lower, upper)
}

// WasKnownEmpty is true only if [lower, upper) was empty just before the last completed commit, or at some
// time since.
func (db *DB) WasKnownEmpty(space Space, lower, upper []byte) bool {
	current := db.current.Load()
	if current == nil {
		return false
	}
	content := current.spaces[space]
	return content != nil && content.previousGaps != nil && content.changeCount == current.commitCount && content.previousGaps.coversRange(lower, upper) &&
		db.getBaseSpace(space).isKnownEmpty(lower, upper)
}

// IsKnownAbsent reports whether a filter or a gap rules key out. It never seeks.
func (db *DB) IsKnownAbsent(space Space, key []byte) bool {
	content := db.getSpace(space)
	isAbsent := content == nil || content.filter.excludesKey(key, 0)
	if !isAbsent {
		_, isAbsent = content.gaps.getGap(key)
	}
	return isAbsent && db.getBaseSpace(space).isKnownAbsent(key, 0)
}

// PrefetchFilter starts loading the part of a filter that IsKnownAbsent reads into the CPU cache.
func (db *DB) PrefetchFilter(space Space, key []byte) {
	if state := db.filters.Get(space); state != nil {
		if filter := state.complete.Load(); filter != nil {
			word, _ := filter.locateKey(key)
			cpucache.PrefetchValue(word)
		}
		if filter := state.covering.complete.Load(); filter != nil {
			word, _ := filter.locateKey(key)
			cpucache.PrefetchValue(word)
		}
	}
}

// Get returns the version and a copy of the value of key, from the local runs.
func (db *DB) Get(space Space, key []byte) (version uint64, value []byte, found bool, _ error) {
	if db.lacksLocalKey(space, key) {
		return 0, nil, false, nil
	}
	entry, hasEntry, err := db.getLocalEntry(space, key)
	return entry.Version, entry.Value, hasEntry && !entry.IsRemoved, err
}

// GetVersion returns the version of key.
func (db *DB) GetVersion(space Space, key []byte) (version uint64, found bool, _ error) {
	if db.lacksLocalKey(space, key) && db.getBaseSpace(space).isKnownAbsent(key, 0) {
		return 0, false, nil
	} else if entry, hasEntry, err := db.getLocalEntry(space, key); hasEntry || err != nil {
		return entry.Version, hasEntry && !entry.IsRemoved, err
	}
	return db.getFromBase(space, key)
}

// lacksLocalKey consults the local filter, which omits removed keys. So the local runs can still have a marker that hides key in a base run.
func (db *DB) lacksLocalKey(space Space, key []byte) bool {
	content := db.getSpace(space)
	return content == nil || content.filter.excludesKey(key, 0)
}

// getLocalEntry returns an entry without its key.
func (db *DB) getLocalEntry(space Space, key []byte) (_ sortedrun.Entry, hasEntry bool, _ error) {
	if db.getSpace(space) == nil {
		return sortedrun.Entry{}, false, nil
	}
	iterator, err := db.NewIterator(space)
	if err != nil {
		return sortedrun.Entry{}, false, err
	}
	defer iterator.Close()
	content := iterator.content
	_, isAbsent, shouldProbe := content.gaps.lookUpGap(key)
	if isAbsent {
		return sortedrun.Entry{}, false, nil
	}
	if entry := iterator.merger.Find(key); entry != nil {
		if shouldProbe {
			content.gaps.refundProbe()
		}
		return sortedrun.Entry{Version: entry.Version, IsRemoved: entry.IsRemoved, Value: bytes.Clone(entry.Value)}, true, nil
	}
	if !shouldProbe || content.gaps.hasManyGaps() {
		db.recordMiss(space, content.filter, 0)
	}
	if shouldProbe {
		iterator.probeGap(key, []byte{})
	}
	return sortedrun.Entry{}, false, iterator.Err()
}

// ListSpaces returns the spaces in [first, end) that have local entries, which may all be removed ones.
func (db *DB) ListSpaces(first, end Space) (spaces []Space, _ error) {
	current := db.current.Load()
	if current == nil {
		return nil, ErrClosed
	}
	for space := range current.spaces {
		if CompareSpaces(space, first) >= 0 && CompareSpaces(space, end) < 0 {
			spaces = append(spaces, space)
		}
	}
	slices.SortFunc(spaces, CompareSpaces)
	return spaces, nil
}
