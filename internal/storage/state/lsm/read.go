package lsm

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const maxIdleIteratorsPerSpace = 8

// readState holds what readers share while the content is constant.
type readState struct {
	spaces SpaceMap[spaceCache]

	mutex     sync.Mutex // Guards isRetired and additions to spaces.
	isRetired bool
}

type spaceCache struct {
	filter *filterState
	gaps   gapCache
	space  Space

	mutex     sync.Mutex
	idle      []*Iterator
	isRetired bool
}

func (db *DB) getSpaceCache(space Space) *spaceCache {
	reads := db.reads.Load()
	if cache := reads.spaces.Get(space); cache != nil {
		return cache
	}
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	return reads.spaces.GetOrAdd(space, func(cache *spaceCache) {
		cache.space, cache.filter, cache.gaps.credit, cache.isRetired = space, db.getFilterState(space), initialProbeCredit, reads.isRetired
	})
}

// ReleaseIterators closes the idle iterators, which keep compacted files from being deleted.
func (db *DB) ReleaseIterators() {
	reads := db.reads.Swap(new(readState))
	db.retiredReads.Store(reads)
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	reads.isRetired = true
	for _, cache := range reads.spaces.Range {
		cache.mutex.Lock()
		for _, iterator := range cache.idle {
			iterator.releaseFiles()
		}
		cache.idle, cache.isRetired = nil, true
		cache.mutex.Unlock()
	}
}

// Iterator visits a key range of one space, as of its creation.
type Iterator struct {
	db           *DB
	cache        *spaceCache
	pebble       *pebble.Iterator
	buffer       []byte
	isWholeSpace bool
	isReverse    bool
	isStarted    bool
	// isProbed means that probeGap has positioned the iterator on the first key of its range. pebble then has
	// the bounds of the whole space, because setting others would repeat the seek, and upper ends the range.
	isProbed bool
	upper    []byte
	// limit is the buffer of NextUpTo.
	limit []byte
}

func (db *DB) acquireIterator(cache *spaceCache) (*Iterator, error) {
	cache.mutex.Lock()
	if last := len(cache.idle) - 1; last >= 0 {
		defer cache.mutex.Unlock()
		iterator := cache.idle[last]
		cache.idle = cache.idle[:last]
		return iterator, nil
	}
	cache.mutex.Unlock()

	db.closeMutex.RLock()
	defer db.closeMutex.RUnlock()
	if db.isClosed.Load() {
		return nil, ErrClosed
	}
	created, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, classifyError(err)
	}
	db.openIterators.Add(1)
	return &Iterator{db: db, cache: cache, pebble: created}, nil
}

// SetRange restarts the iterator on [lower, upper). A nil upper is the end of the space.
func (iterator *Iterator) SetRange(lower, upper []byte, isReverse bool) {
	iterator.isReverse, iterator.isStarted, iterator.isProbed, iterator.upper = isReverse, false, false, nil
	isWholeSpace := lower == nil && upper == nil
	if isWholeSpace && iterator.isWholeSpace {
		return
	}
	iterator.isWholeSpace = isWholeSpace
	space := iterator.cache.space
	iterator.buffer = appendFullKey(iterator.buffer[:0], space, lower)
	lowerLength := len(iterator.buffer)
	if upper == nil {
		space = space.getSuccessor()
	}
	iterator.buffer = appendFullKey(iterator.buffer, space, upper)
	iterator.pebble.SetBounds(iterator.buffer[:lowerLength], iterator.buffer[lowerLength:])
}

// Next advances to the next key and reports whether there is one.
func (iterator *Iterator) Next() bool {
	isStarted := iterator.isStarted
	iterator.isStarted = true
	switch {
	case iterator.isProbed && !isStarted:
		return true
	case iterator.isProbed:
		// The limit only stops a walk over tombstones. Pebble may return a key beyond it.
		return iterator.pebble.NextWithLimit(iterator.upper) == pebble.IterValid && iterator.isBelowUpper()
	case isStarted && iterator.isReverse:
		return iterator.pebble.Prev()
	case isStarted:
		return iterator.pebble.Next()
	case iterator.isReverse:
		return iterator.pebble.Last()
	}
	return iterator.pebble.First()
}

// NextUpTo is Next for an iterator of ScanWithoutProbe, but passes no tombstone beyond lastKey. If isPaused, no
// unread key is at or below lastKey, and the next call resumes the search. A key that it finds may exceed lastKey.
func (iterator *Iterator) NextUpTo(lastKey []byte) (found, isPaused bool) {
	iterator.limit = append(appendFullKey(iterator.limit[:0], iterator.cache.space, lastKey), 0)
	var validity pebble.IterValidityState
	if iterator.isStarted {
		validity = iterator.pebble.NextWithLimit(iterator.limit)
	} else {
		validity = iterator.pebble.SeekGEWithLimit(iterator.cache.space[:], iterator.limit) // Pebble raises the key to the lower bound.
	}
	iterator.isStarted = true
	return validity == pebble.IterValid, validity == pebble.IterAtLimit
}

func (iterator *Iterator) isBelowUpper() bool {
	return iterator.upper == nil || bytes.Compare(iterator.pebble.Key(), iterator.upper) < 0
}

// Key returns the current key, without its space. It is valid until the iterator moves.
func (iterator *Iterator) Key() []byte { return iterator.pebble.Key()[len(Space{}):] }

// Value returns the current value. It is valid until the iterator moves.
func (iterator *Iterator) Value() ([]byte, error) {
	value, err := iterator.pebble.ValueAndErr()
	return value, classifyError(err)
}

// Err returns the error that made Next return false.
func (iterator *Iterator) Err() error { return classifyError(iterator.pebble.Error()) }

// Close releases the iterator for reuse.
func (iterator *Iterator) Close() {
	cache := iterator.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isRetired || len(cache.idle) == maxIdleIteratorsPerSpace || iterator.Err() != nil {
		iterator.releaseFiles()
		return
	}
	cache.idle = append(cache.idle, iterator)
}

func (iterator *Iterator) releaseFiles() {
	select {
	case <-iterator.db.halted: // Closing could wait for a mutex that pebbleLogger.Fatalf holds forever.
	default:
		_ = iterator.pebble.Close() // Repeats the result of Err.
		iterator.db.openIterators.Done()
	}
}

// probeGap seeks the first key at or after lower. If that key is below upper, it sets isProbed, and otherwise
// it records the gap before it.
func (iterator *Iterator) probeGap(lower, upper []byte) {
	iterator.SetRange(nil, nil, false)
	iterator.buffer = appendFullKey(iterator.buffer[:0], iterator.cache.space, lower)
	lowerLength := len(iterator.buffer)
	if upper != nil {
		iterator.buffer = appendFullKey(iterator.buffer, iterator.cache.space, upper)
		iterator.upper = iterator.buffer[lowerLength:]
	}
	switch isValid := iterator.pebble.SeekGE(iterator.buffer[:lowerLength]); {
	case isValid && iterator.isBelowUpper():
		iterator.isProbed = true
	case isValid:
		iterator.cache.gaps.addGap(lower, iterator.Key())
	case iterator.Err() == nil:
		iterator.cache.gaps.addGap(lower, nil)
	}
}

// NewIterator returns an iterator over the whole space.
func (db *DB) NewIterator(space Space) (*Iterator, error) {
	iterator, err := db.acquireIterator(db.getSpaceCache(space))
	if err == nil {
		iterator.SetRange(nil, nil, false)
	}
	return iterator, err
}

// ScanRange returns an iterator over [lower, upper), or nil if that range is known to be empty.
func (db *DB) ScanRange(space Space, lower, upper []byte, isReverse bool) (*Iterator, error) {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil, nil
	}
	cache := db.getSpaceCache(space)
	known, found, shouldProbe := cache.gaps.lookUpGap(lower)
	if found && known.extendsTo(upper) {
		return nil, nil
	}
	iterator, err := db.acquireIterator(cache)
	if err != nil {
		return nil, err
	}
	if shouldProbe {
		iterator.probeGap(lower, upper)
		if !iterator.isProbed {
			defer iterator.Close()
			return nil, iterator.Err()
		}
	}
	if !shouldProbe || isReverse {
		iterator.SetRange(lower, upper, isReverse)
	} else {
		cache.gaps.refundProbe()
	}
	return iterator, nil
}

// ScanWithoutProbe is a forward ScanRange that reads nothing before the iterator moves, and nothing beyond upper.
func (db *DB) ScanWithoutProbe(space Space, lower, upper []byte) (*Iterator, error) {
	if upper != nil && bytes.Compare(lower, upper) >= 0 || db.IsKnownEmpty(space, lower, upper) {
		return nil, nil
	}
	iterator, err := db.acquireIterator(db.getSpaceCache(space))
	if err == nil {
		iterator.SetRange(lower, upper, false)
	}
	return iterator, err
}

// IsKnownEmpty reports whether a gap covers [lower, upper). It never seeks.
func (db *DB) IsKnownEmpty(space Space, lower, upper []byte) bool {
	return db.reads.Load().hasGap(space, lower, upper)
}

// WasKnownEmpty is true only if [lower, upper) was empty just before the last completed commit, or at some
// time since.
func (db *DB) WasKnownEmpty(space Space, lower, upper []byte) bool {
	return db.retiredReads.Load().hasGap(space, lower, upper)
}

func (reads *readState) hasGap(space Space, lower, upper []byte) bool {
	cache := reads.spaces.Get(space)
	if cache == nil {
		return false
	}
	known, found := cache.gaps.getGap(lower)
	return found && known.extendsTo(upper)
}

// IsKnownAbsent reports whether a filter or a gap rules key out. It never seeks.
func (db *DB) IsKnownAbsent(space Space, key []byte) bool {
	cache := db.getSpaceCache(space)
	if cache.filter.excludesKey(key, 0) {
		return true
	}
	_, found := cache.gaps.getGap(key)
	return found
}

// PrefetchFilter starts loading the part of a filter that IsKnownAbsent reads into the CPU cache.
func (db *DB) PrefetchFilter(space Space, key []byte) {
	if filter := db.getSpaceCache(space).filter.complete.Load(); filter != nil {
		word, _ := filter.locateKey(key)
		cpucache.PrefetchValue(word)
	}
}

// AppendValue appends the value of key to buffer.
func (db *DB) AppendValue(buffer []byte, space Space, key []byte) (result []byte, found bool, err error) {
	cache := db.getSpaceCache(space)
	if cache.filter.excludesKey(key, 0) {
		return buffer, false, nil
	}
	_, isAbsent, shouldProbe := cache.gaps.lookUpGap(key)
	if isAbsent {
		return buffer, false, nil
	}
	iterator, err := db.acquireIterator(cache)
	if err != nil {
		return buffer, false, err
	}
	defer iterator.Close()
	iterator.SetRange(nil, nil, false)
	iterator.buffer = appendFullKey(iterator.buffer[:0], space, key)
	if iterator.pebble.SeekPrefixGE(iterator.buffer) {
		if shouldProbe {
			cache.gaps.refundProbe()
		}
		value, err := iterator.Value()
		return append(buffer, value...), err == nil, err
	}
	// A probe passes every tombstone up to the next key, which can take replay hundreds of milliseconds.
	shouldProbe = shouldProbe && !cache.filter.hadBulkDelete.Load()
	if !shouldProbe || cache.gaps.hasManyGaps() {
		db.recordMiss(space, cache.filter, 0)
	}
	if shouldProbe && iterator.Err() == nil {
		iterator.probeGap(key, []byte{})
	}
	return buffer, false, iterator.Err()
}

// VisitRange calls visit for each entry in [lower, upper). Its arguments are valid during the call.
func (iterator *Iterator) VisitRange(lower, upper []byte, visit func(key, value []byte)) error {
	for iterator.SetRange(lower, upper, false); iterator.Next(); {
		value, err := iterator.Value()
		if err != nil {
			return err
		}
		visit(iterator.Key(), value)
	}
	return iterator.Err()
}

// VisitRange is Iterator.VisitRange on the current content of space.
func (db *DB) VisitRange(space Space, lower, upper []byte, visit func(key, value []byte)) error {
	iterator, err := db.acquireIterator(db.getSpaceCache(space))
	if err != nil {
		return err
	}
	defer iterator.Close()
	return iterator.VisitRange(lower, upper, visit)
}

// ListSpaces returns the spaces in [first, end) that have a key.
func (db *DB) ListSpaces(first, end Space) (spaces []Space, _ error) {
	iterator, err := db.acquireIterator(&spaceCache{isRetired: true})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	iterator.pebble.SetBounds(first[:], end[:])
	for next := first; iterator.pebble.SeekGE(next[:]); next = spaces[len(spaces)-1].getSuccessor() {
		spaces = append(spaces, Space(iterator.pebble.Key()))
	}
	return spaces, iterator.Err()
}
