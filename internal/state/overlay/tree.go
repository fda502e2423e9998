// Package overlay implements the in-memory ordered map that holds one index's changes between two
// sync points.
//
// It is an insert-only B+ tree whose nodes contain no pointers, so the garbage collector does not
// scan them, and whose slots embed the first 16 bytes of each key, so most comparisons touch no
// other memory.
package overlay

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"sync"
)

const (
	nodeCapacity = 31 // Makes a node fit the allocator's 1 KiB size class.
	nodeBytes    = 1024
	prefixLength = 16
	lengthBits   = 24

	// MaxKeyLength is the length of the longest key that a Tree accepts.
	MaxKeyLength = 1<<lengthBits - 1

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

type slot struct {
	high, low   uint64 // The key's first prefixLength bytes, zero-padded, big-endian.
	keyLocation uint64 // Offset in Tree.keys << lengthBits | length.
	value       uint64 // A packed Entry in a leaf, otherwise the index of a child node.
}

// node is a leaf or an interior node. An interior slot holds the smallest key of its child; the key
// of slot 0 is ignored.
type node struct {
	count  int
	isLeaf bool
	slots  [nodeCapacity]slot
}

type searchKey struct {
	high, low uint64
	key       []byte
}

func newSearchKey(key []byte) searchKey {
	var prefix [prefixLength]byte
	copy(prefix[:], key)
	return searchKey{binary.BigEndian.Uint64(prefix[:8]), binary.BigEndian.Uint64(prefix[8:]), key}
}

// Tree is safe for concurrent use. The zero value is empty, and a nil *Tree reads as empty.
type Tree struct {
	mutex sync.RWMutex
	nodes []*node
	root  uint64
	keys  []byte
}

func (tree *Tree) getKey(item *slot) []byte {
	start := item.keyLocation >> lengthBits
	end := start + item.keyLocation&MaxKeyLength
	return tree.keys[start:end:end]
}

// searchSlots returns the index of the first slot at or after begin whose key is not below target.
//
// It counts the smaller prefixes without branching. The loads of a linear scan are independent, so a
// node that is not in the CPU cache costs one memory latency, where a binary search costs four.
func (tree *Tree) searchSlots(current *node, begin int, target *searchKey) (index int, isEqual bool) {
	slots, high, low := current.slots[begin:current.count], target.high, target.low
	var belowCount uint64
	for offset := range slots {
		_, borrow := bits.Sub64(slots[offset].low, low, 0)
		_, borrow = bits.Sub64(slots[offset].high, high, borrow)
		belowCount += borrow
	}
	index = begin + int(belowCount)
	if index == current.count || current.slots[index].high != high || current.slots[index].low != low {
		return index, false
	}
	if len(target.key) <= prefixLength && len(target.key) == int(current.slots[index].keyLocation&MaxKeyLength) {
		return index, true
	}
	offset, isEqual := sort.Find(current.count-index, func(offset int) int {
		item := &current.slots[index+offset]
		if item.high != high || item.low != low {
			return -1
		}
		return bytes.Compare(target.key, tree.getKey(item))
	})
	return index + offset, isEqual
}

// findChild returns the slot of the child that covers target.
func (tree *Tree) findChild(current *node, target *searchKey) int {
	index, isEqual := tree.searchSlots(current, 1, target)
	if isEqual {
		return index
	}
	return index - 1
}

// Get returns the entry of key.
func (tree *Tree) Get(key []byte) (entry Entry, found bool) {
	if tree == nil {
		return Entry{}, false
	}
	target := newSearchKey(key)
	tree.mutex.RLock()
	defer tree.mutex.RUnlock()
	if len(tree.nodes) == 0 {
		return Entry{}, false
	}
	current := tree.nodes[tree.root]
	for !current.isLeaf {
		current = tree.nodes[current.slots[tree.findChild(current, &target)].value]
	}
	if index, found := tree.searchSlots(current, 0, &target); found {
		return unpackEntry(current.slots[index].value), true
	}
	return Entry{}, false
}

// Put sets the entry of key, which it copies, and returns the number of bytes by which the tree grew.
// The length of key must not exceed MaxKeyLength.
func (tree *Tree) Put(key []byte, entry Entry) (addedBytes int) {
	target := newSearchKey(key)
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	oldSize := len(tree.nodes)*nodeBytes + len(tree.keys)
	if len(tree.nodes) == 0 {
		tree.addNode(&node{isLeaf: true})
	}
	if sibling, isSplit := tree.insertKey(tree.nodes[tree.root], &target, packEntry(entry)); isSplit {
		tree.root = tree.addNode(&node{count: 2, slots: [nodeCapacity]slot{{value: tree.root}, sibling}})
	}
	return len(tree.nodes)*nodeBytes + len(tree.keys) - oldSize
}

func (tree *Tree) addNode(added *node) uint64 {
	tree.nodes = append(tree.nodes, added)
	return uint64(len(tree.nodes) - 1)
}

// insertKey returns the parent's slot for a new right sibling if current had to be split.
func (tree *Tree) insertKey(current *node, target *searchKey, value uint64) (sibling slot, isSplit bool) {
	if !current.isLeaf {
		index := tree.findChild(current, target)
		if child, isSplit := tree.insertKey(tree.nodes[current.slots[index].value], target, value); isSplit {
			return tree.insertSlot(current, index+1, child)
		}
		return slot{}, false
	}
	index, found := tree.searchSlots(current, 0, target)
	if found {
		item := &current.slots[index]
		item.value = value&^newFlag | item.value&newFlag
		return slot{}, false
	}
	location := uint64(len(tree.keys))<<lengthBits | uint64(len(target.key))
	if required := len(tree.keys) + len(target.key); required > cap(tree.keys) {
		// Doubling copies less than the built-in growth factor of 1.25.
		tree.keys = append(make([]byte, 0, 2*required), tree.keys...)
	}
	tree.keys = append(tree.keys, target.key...)
	return tree.insertSlot(current, index, slot{target.high, target.low, location, value})
}

func (tree *Tree) insertSlot(current *node, index int, item slot) (sibling slot, isSplit bool) {
	if current.count < nodeCapacity {
		copy(current.slots[index+1:], current.slots[index:current.count])
		current.slots[index] = item
		current.count++
		return slot{}, false
	}
	// Splitting near the insertion point leaves almost full nodes behind ascending keys. The upper
	// limit keeps descending keys from getting a node each.
	splitIndex := min(max(index, nodeCapacity/2), nodeCapacity-4)
	right := &node{isLeaf: current.isLeaf}
	right.count = copy(right.slots[:], current.slots[splitIndex:])
	current.count = splitIndex
	if index > splitIndex {
		tree.insertSlot(right, index-splitIndex, item)
	} else {
		tree.insertSlot(current, index, item)
	}
	sibling = right.slots[0]
	sibling.value = tree.addNode(right)
	return sibling, true
}
