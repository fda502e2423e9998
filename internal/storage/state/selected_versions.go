package state

import (
	"math/bits"

	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
)

// wordSource returns the selection of the 64 versions from 64*wordIndex on. It is safe for concurrent use.
type wordSource func(wordIndex uint64) (uint64, error)

// findSelected returns the first selected version in [first, end), or end.
func (getWord wordSource) findSelected(first, end uint64) (uint64, error) {
	for ; first < end; first += 64 - first%64 {
		word, err := getWord(first / 64)
		if word >>= first % 64; word != 0 || err != nil {
			return min(first+uint64(bits.TrailingZeros64(word)), end), err
		}
	}
	return end, nil
}

// selectedVersions lists the selected versions in [next, end) of a table. On a slow local disk, it reads them into the cache in parallel.
type selectedVersions struct {
	table                   *tableStore
	getWord                 wordSource
	next, end, preloadedEnd uint64
	// word is what remains of the last word, from next on.
	word uint64
	// prefetcher may be nil. It has been advanced to the frame that ends at advancedEnd.
	prefetcher  *framePrefetcher
	advancedEnd uint64
}

// findNext returns false at the end and after an error.
func (selected *selectedVersions) findNext() (index uint64, found bool, err error) {
	for selected.word == 0 && selected.next < selected.end {
		if selected.word, err = selected.getWord(selected.next / 64); err != nil {
			return 0, false, err
		} else if selected.word >>= selected.next % 64; selected.word == 0 {
			selected.next += 64 - selected.next%64
		}
	}
	skippedCount := bits.TrailingZeros64(selected.word)
	if index = selected.next + uint64(skippedCount); index >= selected.end {
		return 0, false, nil
	}
	if selected.next, selected.word = index+1, selected.word>>(skippedCount+1); index >= selected.preloadedEnd {
		selected.preload(index)
	}
	if selected.prefetcher != nil && index >= selected.advancedEnd {
		selected.advancedEnd = index - index%coldlog.GroupLength + coldlog.GroupLength
		selected.prefetcher.advance(index)
	}
	return index, true, nil
}

// preload leaves errors for the reader to find.
func (selected *selectedVersions) preload(first uint64) {
	const preloadedCount, versionsPerTask = 512, 4
	target := selected.table
	if !target.store.IsDiskSlow() || target.log.IsOnlyCold(first) {
		selected.preloadedEnd = first + preloadedCount/16
		return
	}
	indexes := make([]uint64, 0, preloadedCount)
	for index, err := first, error(nil); err == nil && index < selected.end && len(indexes) < preloadedCount; {
		indexes, selected.preloadedEnd = append(indexes, index), index+1
		index, err = selected.getWord.findSelected(index+1, selected.end)
	}
	_ = runTasks((len(indexes)+versionsPerTask-1)/versionsPerTask, maxConcurrentReads, false, func(task int) error {
		cursor := target.log.NewCursor()
		cursor.MaxLength = maxSpeculativeLength
		for _, index := range indexes[task*versionsPerTask : min((task+1)*versionsPerTask, len(indexes))] {
			_, _ = cursor.ReadRecord(index)
		}
		return nil
	})
}
