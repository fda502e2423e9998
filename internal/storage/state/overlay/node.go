package overlay

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const (
	nodeCapacity = 15 // The most slots that a slotOrder can list.
	// leafBytes and branchBytes are the sizes of the two node types, padded to whole cache lines.
	leafBytes   = 512
	branchBytes = 448

	prefixLength    = 16
	maxInlineLength = 23
	// minChunkBytes and maxChunkBytes bound the allocations of a keyArena, except for one longer key.
	minChunkBytes = 256
	maxChunkBytes = 32 << 10
)

// storedKey is a key of up to maxInlineLength bytes, zero-padded and followed by its length. For a longer
// key, it is the first prefixLength bytes, the location in a keyArena, and maxInlineLength+1.
type storedKey [maxInlineLength + 1]byte

func (key *storedKey) getPrefix() (high, low uint64) {
	return binary.BigEndian.Uint64(key[:8]), binary.BigEndian.Uint64(key[8:prefixLength])
}

// keyArena holds the long keys of a tree, each after its uvarint length. Chunks never move.
type keyArena struct {
	chunks atomic.Pointer[[][]byte]
	// last is the used part of the last chunk. It belongs to the writer.
	last []byte
}

func (arena *keyArena) storeKey(key []byte) (stored storedKey) {
	copy(stored[:], key)
	stored[maxInlineLength] = byte(min(len(key), maxInlineLength+1))
	if len(key) <= maxInlineLength {
		return stored
	}
	if required := binary.MaxVarintLen32 + len(key); required > cap(arena.last)-len(arena.last) {
		chunk := make([]byte, max(required, minChunkBytes, min(2*cap(arena.last), maxChunkBytes)))
		var chunks [][]byte
		if arena.last != nil {
			chunks = *arena.chunks.Load()
		}
		arena.chunks.Store(new(append(chunks, chunk)))
		arena.last = chunk[:0]
	}
	binary.LittleEndian.PutUint32(stored[prefixLength:], uint32(len(*arena.chunks.Load())-1))
	binary.LittleEndian.PutUint16(stored[prefixLength+4:], uint16(len(arena.last)))
	arena.last = append(binary.AppendUvarint(arena.last, uint64(len(key))), key...)
	return stored
}

// locateKey returns the rest of the chunk from the length of a long key on, without reading the chunk.
func (arena *keyArena) locateKey(stored *storedKey) []byte {
	chunk := (*arena.chunks.Load())[binary.LittleEndian.Uint32(stored[prefixLength:])]
	return chunk[binary.LittleEndian.Uint16(stored[prefixLength+4:]):]
}

// getKey returns a slice that aliases stored or the arena.
func (arena *keyArena) getKey(stored *storedKey) []byte {
	if length := stored[maxInlineLength]; length <= maxInlineLength {
		return stored[:length:length]
	}
	encoded := arena.locateKey(stored)
	length, start := binary.Uvarint(encoded)
	return encoded[start:][:length:length]
}

type searchKey struct {
	high, low uint64 // The first prefixLength bytes, zero-padded, big-endian.
	key       []byte
}

func newSearchKey(key []byte) searchKey {
	var prefix storedKey
	copy(prefix[:prefixLength], key)
	high, low := prefix.getPrefix()
	return searchKey{high, low, key}
}

// slotOrder lists the used slots of a node in key order. Its lowest 4 bits are their number, and each
// further 4 bits are a slot index.
type slotOrder uint64

// newIdentityOrder returns the order of slotCount slots that are already sorted.
func newIdentityOrder(slotCount int) slotOrder { return 0xedcba98765432100 | slotOrder(slotCount) }

func (order slotOrder) countSlots() int { return int(order & 15) }

func (order slotOrder) getSlot(rank int) int { return int(order >> (uint(4*rank+4) % 64) & 15) }

// insertSlot gives the first unused slot the given rank.
func (order slotOrder) insertSlot(rank int) slotOrder {
	shift := uint(4*rank+4) % 64
	lower := order & (1<<shift - 1)
	return (order^lower)<<4 | (order&15)<<shift | (lower + 1)
}

// keySet holds the keys of a node, in insertion order. A slot is immutable once order lists it.
type keySet struct {
	order atomic.Uint64
	// maxVersion is at least the version of each entry in or below the node, from before that entry is published.
	maxVersion atomic.Uint64
	keys       [nodeCapacity]storedKey
}

// raiseMaxVersion rounds up, so that most calls write nothing.
func (set *keySet) raiseMaxVersion(version uint64) {
	const granularity = 32
	if set.maxVersion.Load() < version {
		set.maxVersion.Store(version | (granularity - 1))
	}
}

func (set *keySet) loadOrder() slotOrder { return slotOrder(set.order.Load()) }

// findRank returns the number of keys in order that are below target.
//
// It counts the smaller prefixes without branching. The loads of a linear scan are independent, so a
// node that is not in the CPU cache costs one memory latency, where a binary search costs several.
func (set *keySet) findRank(order slotOrder, target *searchKey, arena *keyArena) (rank int, isEqual bool) {
	keys, targetHigh, targetLow := set.keys[:order.countSlots()], target.high, target.low
	var belowCount uint64
	for slot := range keys {
		high, low := keys[slot].getPrefix()
		_, borrow := bits.Sub64(low, targetLow, 0)
		_, borrow = bits.Sub64(high, targetHigh, borrow)
		belowCount += borrow
	}
	rank = int(belowCount)
	if rank == len(keys) {
		return rank, false
	}
	next := &keys[order.getSlot(rank)]
	if high, low := next.getPrefix(); high != targetHigh || low != targetLow {
		return rank, false
	}
	if len(target.key) <= prefixLength && len(target.key) == int(next[maxInlineLength]) {
		return rank, true
	}
	offset, isEqual := sort.Find(len(keys)-rank, func(offset int) int {
		stored := &keys[order.getSlot(rank+offset)]
		if high, low := stored.getPrefix(); high != targetHigh || low != targetLow {
			return -1
		}
		return bytes.Compare(target.key, arena.getKey(stored))
	})
	return rank + offset, isEqual
}

// insertKey publishes the first unused slot. The caller must have set that slot's value or child.
func (set *keySet) insertKey(order slotOrder, rank int, key *storedKey) {
	set.keys[order.countSlots()] = *key
	set.order.Store(uint64(order.insertSlot(rank)))
}

type leaf struct {
	keySet
	// values holds packed entries. Those of published slots are accessed atomically.
	values [nodeCapacity]uint64
	// movedCount is the number of last ranks that a split has copied to another leaf. It belongs to the writer.
	// Readers exclude those by the separator in the parent.
	movedCount int
	_          [8]byte
}

// copyRanks returns a new leaf with the entries of the ranks [begin, end).
func (current *leaf) copyRanks(tree *Tree, begin, end int) child {
	allocated := tree.allocateLeaf()
	copied, order := allocated.leaf, current.loadOrder()
	for index := range end - begin {
		slot := order.getSlot(begin + index)
		copied.keys[index], copied.values[index] = current.keys[slot], current.values[slot]
	}
	copied.raiseMaxVersion(current.maxVersion.Load())
	copied.order.Store(uint64(newIdentityOrder(end - begin)))
	return allocated
}

// firstChildSlot holds the child for the keys up to a branch's smallest separator.
const firstChildSlot = nodeCapacity

// branch is an interior node. The child of a slot holds keys above that slot's key, up to and including
// the next larger one.
type branch struct {
	keySet
	children [nodeCapacity + 1]atomic.Uint32
	_        [8]byte
}

func (node child) loadMaxVersion() uint64 {
	if node.leaf != nil {
		return node.leaf.maxVersion.Load()
	}
	return node.branch.maxVersion.Load()
}

// prefetch requests the whole node, whose order, keys and values would otherwise miss one after another.
func (node child) prefetch() {
	if node.leaf != nil {
		cpucache.PrefetchValue(node.leaf)
	} else {
		cpucache.PrefetchValue(node.branch)
	}
}

// getChildSlot returns the slot of the child that follows the given number of separators.
func (order slotOrder) getChildSlot(rank int) int { return (order | firstChildSlot).getSlot(rank - 1) }

func (parent *branch) loadChild(slot int) nodeID { return nodeID(parent.children[slot].Load()) }

func (parent *branch) storeChild(slot int, id nodeID) { parent.children[slot].Store(uint32(id)) }

// findChild prefetches and returns the child that covers target, and its rank in order. With isExclusive,
// it returns the child that covers the keys just above target. A nil target is above all keys.
func (parent *branch) findChild(target *searchKey, isExclusive bool, tree *Tree) (found child, order slotOrder, rank int) {
	for {
		order = parent.loadOrder()
		rank, isEqual := order.countSlots(), false
		if target != nil {
			rank, isEqual = parent.findRank(order, target, &tree.arena)
		}
		if isEqual && isExclusive {
			rank++
		}
		// A split adds its separator before it replaces the child with the left half.
		found = tree.getChild(parent.loadChild(order.getChildSlot(rank)))
		if parent.loadOrder() == order {
			found.prefetch()
			return found, order, rank
		}
	}
}

// copyRanks returns a new branch with the separators of the ranks [begin, end) and the children around them.
func (parent *branch) copyRanks(tree *Tree, begin, end int) child {
	allocated := tree.allocateBranch()
	copied, order := allocated.branch, parent.loadOrder()
	copied.raiseMaxVersion(parent.maxVersion.Load())
	copied.storeChild(firstChildSlot, parent.loadChild(order.getChildSlot(begin)))
	for index := range end - begin {
		slot := order.getSlot(begin + index)
		copied.keys[index] = parent.keys[slot]
		copied.storeChild(index, parent.loadChild(slot))
	}
	copied.order.Store(uint64(newIdentityOrder(end - begin)))
	return allocated
}

// split describes the two nodes that replace a full one. separator is the largest key that left covers.
type split struct {
	left, right nodeID
	separator   storedKey
}

// replaceChild replaces the child of the given rank. The branch must not be full.
func (parent *branch) replaceChild(rank int, halves *split) {
	order := parent.loadOrder()
	parent.storeChild(order.countSlots(), halves.right)
	parent.insertKey(order, rank, &halves.separator)
	parent.storeChild(order.getChildSlot(rank), halves.left)
}
