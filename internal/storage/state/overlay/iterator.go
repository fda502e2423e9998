package overlay

import (
	"bytes"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Iterator visits a selection, one leaf at a time. It returns every key that was selected at its
// creation, with an entry at least that recent, and possibly keys added since.
type Iterator struct {
	tree                 *Tree
	lower, upper         []byte
	minVersion           uint64
	isReverse, isStarted bool

	leaf  *leaf
	order slotOrder
	// beginRank and endRank delimit the keys of leaf that remain to be returned.
	beginRank, endRank int
	// separator lies between leaf and the next one to visit. It is nil if leaf is the last.
	separator *storedKey
	item      Item
}

// NewIterator returns an iterator over a selection.
func (tree *Tree) NewIterator(selection sortedrun.Selection) Iterator {
	return Iterator{tree: tree, lower: selection.Lower, upper: selection.Upper, minVersion: selection.MinVersion, isReverse: selection.IsReverse}
}

// Next returns the next item, or nil at the end. The item is valid until the next call.
func (iterator *Iterator) Next() *Item {
	for {
		if item := iterator.readItem(); item == nil || item.Version >= iterator.minVersion {
			return item
		}
	}
}

func (iterator *Iterator) readItem() *Item {
	for iterator.beginRank >= iterator.endRank {
		if !iterator.loadNextLeaf() {
			return nil
		}
	}
	rank := iterator.beginRank
	if iterator.isReverse {
		iterator.endRank--
		rank = iterator.endRank
	} else {
		iterator.beginRank++
	}
	slot := iterator.order.getSlot(rank)
	iterator.item.Key = iterator.tree.arena.getKey(&iterator.leaf.keys[slot])
	iterator.item.Entry = unpackEntry(atomic.LoadUint64(&iterator.leaf.values[slot]))
	return &iterator.item
}

// findNextLeaf descends from root to the leaf that covers the keys in (lowerFence, upperFence]. A nil
// fence is unbounded. It returns a nil leaf for a subtree whose versions are all below minVersion.
func (iterator *Iterator) findNextLeaf(root *branch) (found *leaf, lowerFence, upperFence *storedKey) {
	arena := &iterator.tree.arena
	var target *searchKey
	switch {
	case iterator.separator != nil:
		target = new(newSearchKey(arena.getKey(iterator.separator)))
	case !iterator.isReverse:
		target = new(newSearchKey(iterator.lower))
	case iterator.upper != nil:
		target = new(newSearchKey(iterator.upper))
	}
	for parent := root; found == nil; {
		next, order, rank := parent.findChild(target, iterator.separator != nil && !iterator.isReverse, iterator.tree)
		if rank > 0 {
			lowerFence = &parent.keys[order.getSlot(rank-1)]
		}
		if rank < order.countSlots() {
			upperFence = &parent.keys[order.getSlot(rank)]
		}
		if iterator.minVersion > 0 && next.loadMaxVersion() < iterator.minVersion {
			break
		}
		found, parent = next.leaf, next.branch
	}
	return found, lowerFence, upperFence
}

func (iterator *Iterator) loadNextLeaf() bool {
	root := iterator.tree.loadRoot()
	if root == nil || iterator.isStarted && iterator.separator == nil || root.maxVersion.Load() < iterator.minVersion {
		return false
	}
	current, lowerFence, upperFence := iterator.findNextLeaf(root)
	arena := &iterator.tree.arena
	isFirst := lowerFence == nil || bytes.Compare(arena.getKey(lowerFence), iterator.lower) < 0
	isLast := iterator.upper != nil && (upperFence == nil || bytes.Compare(iterator.upper, arena.getKey(upperFence)) <= 0)
	switch iterator.isStarted = true; {
	case iterator.isReverse && !isFirst:
		iterator.separator = lowerFence
	case !iterator.isReverse && !isLast:
		iterator.separator = upperFence
	default:
		iterator.separator = nil
	}
	if current == nil {
		return true
	}
	order := current.loadOrder()
	beginRank, endRank := 0, order.countSlots()
	if isFirst {
		beginRank, _ = current.findRank(order, new(newSearchKey(iterator.lower)), arena)
	}
	if isLast {
		endRank, _ = current.findRank(order, new(newSearchKey(iterator.upper)), arena)
	} else if upperFence != nil {
		// The left half of a split still lists the keys of the right half.
		var isEqual bool
		endRank, isEqual = current.findRank(order, new(newSearchKey(arena.getKey(upperFence))), arena)
		if isEqual {
			endRank++
		}
	}
	iterator.leaf, iterator.order, iterator.beginRank, iterator.endRank = current, order, beginRank, endRank
	for rank := beginRank; rank < endRank; rank++ {
		if stored := &current.keys[order.getSlot(rank)]; stored[maxInlineLength] > maxInlineLength {
			cpucache.PrefetchBytes(arena.locateKey(stored)[:maxInlineLength+2])
		}
	}
	return true
}
