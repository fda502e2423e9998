// Package overlay holds one index's changes between two sync points in memory.
//
// Most indexes get no range read in that time. Their changes are only appended to a log, which the sync point sorts,
// for a fifth of the cost of a tree. The first range read moves the log into a Tree, which then gets the later changes.
package overlay

import (
	"bytes"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Changes allows one goroutine to write while any number of others read. The zero value is empty, and a nil *Changes
// reads as empty.
type Changes struct {
	hints HintTable
	// hasTree is set, with both mutexes held, once tree has all changes.
	hasTree atomic.Bool
	tree    Tree

	// sortMutex is held while changes move from log to tree. It is taken before logMutex, which guards log.
	sortMutex, logMutex sync.Mutex
	log                 sortedrun.Buffer
}

// GetHints returns the HintTable, which only the caller fills.
func (changes *Changes) GetHints() *HintTable {
	if changes == nil {
		return nil
	}
	return &changes.hints
}

// BeginWrites returns the tree if that takes the writes. If it returns nil, the caller uses Append and then calls EndAppends.
func (changes *Changes) BeginWrites() *Tree {
	changes.logMutex.Lock()
	if !changes.hasTree.Load() {
		return nil
	}
	changes.logMutex.Unlock()
	return &changes.tree
}

// Append is Tree.Put for the log.
func (changes *Changes) Append(key []byte, entry Entry) (addedBytes int) {
	return changes.log.Add(key, packEntry(entry))
}

// EndAppends makes the appended changes visible.
func (changes *Changes) EndAppends() { changes.logMutex.Unlock() }

// HasTree reports whether BuildTree takes no time.
func (changes *Changes) HasTree() bool { return changes == nil || changes.hasTree.Load() }

// BuildTree returns the tree, after moving the log into it if no earlier call has.
func (changes *Changes) BuildTree() *Tree {
	if changes == nil {
		return nil
	}
	if !changes.hasTree.Load() {
		changes.moveLogIntoTree()
	}
	return &changes.tree
}

// moveLogIntoTree blocks the writer only for the changes that arrived while it sorted the others.
func (changes *Changes) moveLogIntoTree() {
	const maxBlockingCount, maxRoundCount = 1024, 8
	changes.sortMutex.Lock()
	defer changes.sortMutex.Unlock()
	var sorter sortedrun.Sorter
	for round := 1; !changes.hasTree.Load(); round++ {
		changes.logMutex.Lock()
		moved := changes.log
		changes.log = sortedrun.Buffer{}
		isLastRound := moved.Len() <= maxBlockingCount || round == maxRoundCount
		if !isLastRound {
			changes.logMutex.Unlock()
		}
		for item := range sortLog(&moved, &sorter) {
			if _, isAppended := changes.tree.Append(item.Key, item.Entry); !isAppended {
				changes.tree.Put(item.Key, item.Entry)
			}
		}
		if isLastRound {
			changes.hasTree.Store(true)
			changes.logMutex.Unlock()
		}
	}
}

// sortLog yields what a Tree would hold after the changes of log. Each item is valid until the next.
func sortLog(log *sortedrun.Buffer, sorter *sortedrun.Sorter) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		var item Item
		hasItem := false
		for key, packed := range sorter.Sort(log) {
			entry := unpackEntry(packed)
			if hasItem && bytes.Equal(key, item.Key) {
				entry.IsNew = item.IsNew
			} else if hasItem && !yield(&item) {
				return
			}
			item, hasItem = Item{key, entry}, true
		}
		if hasItem {
			yield(&item)
		}
	}
}

// ListItems yields all items in ascending order of key, without building the tree. The writer must have finished.
func (changes *Changes) ListItems(sorter *sortedrun.Sorter) iter.Seq[*Item] {
	changes.sortMutex.Lock()
	defer changes.sortMutex.Unlock()
	if !changes.hasTree.Load() {
		return sortLog(new(changes.log), sorter)
	}
	return func(yield func(*Item) bool) {
		items := changes.tree.NewIterator(sortedrun.Selection{})
		for item := items.Next(); item != nil && yield(item); item = items.Next() {
		}
	}
}
