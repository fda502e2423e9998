package overlay

import (
	"bytes"
	"sync/atomic"
)

const (
	deadFlag  = 1
	newFlag   = 2
	flagCount = 2
)

// Entry is the newest state of an index key.
type Entry struct {
	// Version is the index of a row version since which this state has held.
	Version uint64
	// IsDead means that the key was removed.
	IsDead bool
	// IsNew means that the key was not live before its first Put into this tree, so its removal
	// needs no tombstone on disk. Later calls of Put do not change it.
	IsNew bool
}

// Item is a key with its entry. Key is immutable and stays valid.
type Item struct {
	Key []byte
	Entry
}

func packEntry(entry Entry) uint64 {
	value := entry.Version << flagCount
	if entry.IsDead {
		value |= deadFlag
	}
	if entry.IsNew {
		value |= newFlag
	}
	return value
}

func unpackEntry(value uint64) Entry {
	return Entry{Version: value >> flagCount, IsDead: value&deadFlag != 0, IsNew: value&newFlag != 0}
}

// Tree is an insert-only B+ tree with one writer and lock-free readers. An insertion fills an unused slot
// and publishes it with one atomic store. A split leaves the full node unchanged for the readers that are
// in it. Nodes refer to each other by number, so the garbage collector does not visit them,
// and slots embed short keys and the prefixes of long ones, so most comparisons touch no other memory.
//
// The zero value is empty, and a nil *Tree reads as empty.
type Tree struct {
	root     atomic.Pointer[branch]
	arena    keyArena
	leaves   nodePool[leaf]
	branches nodePool[branch]
	// byteCount is the size of the allocated nodes and keys. It belongs to the writer, as does lastLeaf.
	byteCount int
	lastLeaf  *leaf
}

func (tree *Tree) loadRoot() *branch {
	if tree == nil {
		return nil
	}
	return tree.root.Load()
}

// Put sets the entry of key, which it copies, and returns the number of bytes by which the tree grew.
func (tree *Tree) Put(key []byte, entry Entry) (addedBytes int) {
	target, root, oldByteCount := newSearchKey(key), tree.root.Load(), tree.byteCount
	if root == nil {
		first := tree.allocateLeaf()
		root, tree.lastLeaf = tree.allocateBranch().branch, first.leaf
		root.storeChild(firstChildSlot, first.id)
		tree.root.Store(root)
	}
	var halves split
	if tree.insertIntoBranch(root, &target, packEntry(entry), &halves) {
		maxVersion := root.maxVersion.Load()
		root = tree.allocateBranch().branch
		root.raiseMaxVersion(maxVersion)
		root.replaceChild(0, &halves)
		tree.root.Store(root)
	}
	return tree.byteCount - oldByteCount
}

// Append is Put for a key above all others, for which it seldom descends the tree. For any other key it does nothing.
func (tree *Tree) Append(key []byte, entry Entry) (addedBytes int, isAppended bool) {
	last := tree.lastLeaf
	if last == nil {
		return tree.Put(key, entry), true
	}
	if order := last.loadOrder(); bytes.Compare(key, tree.arena.getKey(&last.keys[order.getSlot(order.countSlots()-1)])) <= 0 {
		return 0, false
	}
	if last.maxVersion.Load() < entry.Version {
		return tree.Put(key, entry), true
	}
	return tree.putIntoLeaf(last, new(newSearchKey(key)), entry), true
}

// putIntoLeaf is Put, given a leaf that has covered the key, and whose ancestors have a sufficient maxVersion.
func (tree *Tree) putIntoLeaf(found *leaf, target *searchKey, entry Entry) (addedBytes int) {
	// A leaf that has been split stays full, so any other still covers the key.
	if found == nil || found.loadOrder().countSlots() == nodeCapacity {
		return tree.Put(target.key, entry)
	}
	oldByteCount := tree.byteCount
	tree.insertIntoLeaf(child{leaf: found}, target, packEntry(entry), nil)
	return tree.byteCount - oldByteCount
}

// insertIntoBranch sets halves if current had to be split.
func (tree *Tree) insertIntoBranch(current *branch, target *searchKey, value uint64, halves *split) (isSplit bool) {
	current.raiseMaxVersion(value >> flagCount)
	next, order, rank := current.findChild(target, false, tree)
	if next.leaf != nil && next.leaf.movedCount > 0 {
		next = next.leaf.copyRanks(tree, 0, nodeCapacity-next.leaf.movedCount)
		current.storeChild(order.getChildSlot(rank), next.id)
	}
	if next.leaf != nil {
		isSplit = tree.insertIntoLeaf(next, target, value, halves)
	} else {
		isSplit = tree.insertIntoBranch(next.branch, target, value, halves)
	}
	if !isSplit {
		return false
	}
	if order.countSlots() < nodeCapacity {
		current.replaceChild(rank, halves)
		return false
	}
	splitRank := chooseSplitRank(rank)
	left, right := current.copyRanks(tree, 0, splitRank), current.copyRanks(tree, splitRank+1, nodeCapacity)
	if rank <= splitRank {
		left.branch.replaceChild(rank, halves)
	} else {
		right.branch.replaceChild(rank-splitRank-1, halves)
	}
	*halves = split{left.id, right.id, current.keys[order.getSlot(splitRank)]}
	return true
}

// chooseSplitRank splits near the insertion point, which leaves almost full nodes behind ascending or descending keys.
func chooseSplitRank(insertedRank int) int {
	if insertedRank < 2 {
		return 2
	}
	return min(max(insertedRank, nodeCapacity/2), nodeCapacity-3)
}

// insertIntoLeaf sets halves if current had to be split.
func (tree *Tree) insertIntoLeaf(left child, target *searchKey, value uint64, halves *split) (isSplit bool) {
	current := left.leaf
	current.raiseMaxVersion(value >> flagCount)
	order := current.loadOrder()
	rank, found := current.findRank(order, target, &tree.arena)
	if found {
		stored := &current.values[order.getSlot(rank)]
		atomic.StoreUint64(stored, value&^newFlag|*stored&newFlag)
		return false
	}
	isSplit = order.countSlots() == nodeCapacity
	if isSplit {
		splitRank := nodeCapacity
		if rank < nodeCapacity {
			splitRank = chooseSplitRank(rank)
		}
		right := current.copyRanks(tree, splitRank, nodeCapacity)
		if current == tree.lastLeaf {
			tree.lastLeaf = right.leaf
		}
		halves.separator = current.keys[order.getSlot(splitRank-1)]
		if rank >= splitRank {
			// The full leaf remains the left half until a Put reaches it, which ascending keys seldom do.
			current.movedCount = nodeCapacity - splitRank
			current, rank = right.leaf, rank-splitRank
		} else {
			left = current.copyRanks(tree, 0, splitRank)
			current = left.leaf
		}
		halves.left, halves.right, order = left.id, right.id, current.loadOrder()
	}
	if len(target.key) > maxInlineLength {
		tree.byteCount += len(target.key)
	}
	key := tree.arena.storeKey(target.key)
	current.values[order.countSlots()] = value
	current.insertKey(order, rank, &key)
	return isSplit
}
