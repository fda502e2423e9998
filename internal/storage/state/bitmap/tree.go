// Package bitmap implements a table's live bitmap and its Merkle tree, loaded on demand.
//
// The tree is cut into tiles of four levels. Tier 0 holds the bitmap leaves, and each higher tier
// holds the roots of the tiles below it. Only those slots are stored, each under its own key; the
// other nodes of a tile are recomputed when it is loaded, which also checks it against its parent.
package bitmap

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const (
	levelsPerTile   = 4
	slotCount       = 1 << levelsPerTile
	tierCount       = 9 // 2^36 leaves, or 2^47 bits.
	wordsPerLeaf    = proof.BitmapLeafBits / 64
	bottomTileBytes = slotCount * (proof.BitmapLeafBytes + 2*merkle.HashSize)
	slotKeyLength   = 9
)

// Source visits the stored entries in [lower, upper), in ascending order.
type Source func(lower, upper []byte, visit func(key, value []byte)) error

// Change is an entry to store.
type Change struct{ Key, Value []byte }

func encodeSlotKey(tier int, index uint64) []byte {
	return canon.AppendUint64(append(make([]byte, 0, slotKeyLength), byte(tier)), index)
}

type tileChildren = [slotCount]atomic.Pointer[tile]

type tile struct {
	// nodes is a binary heap: nodes[1] is the root and nodes[slotCount+i] belongs to slot i. The
	// zero hash marks a subtree without leaves.
	nodes    *[2 * slotCount]merkle.Hash
	children *tileChildren                            // nil in tier 0.
	words    *[slotCount * wordsPerLeaf]atomic.Uint64 // Only in tier 0.

	staleSlots   uint16 // Changed since ComputeRoot.
	unsavedSlots uint16 // Changed since CollectChanges.

	isReferenced      atomic.Bool
	modifiedChangeSet uint64 // Written by the writer, under Pool.mutex.
	isEvicted         bool   // Guarded by Pool.mutex.
}

func (current *tile) copyLeaf(slot int) (leaf proof.BitmapLeaf) {
	for word := range wordsPerLeaf {
		binary.LittleEndian.PutUint64(leaf[8*word:], current.words[slot*wordsPerLeaf+word].Load())
	}
	return leaf
}

// Tree is a bitmap with one writer. Only IsSet and IsLoaded may be called concurrently with other methods.
type Tree struct {
	source Source
	pool   *Pool
	size   uint64
	// top is a tile above the highest tier. Its slot 0 holds the root.
	top tile
	// bottomParents lists the loaded tiles of tier 1 by index, so that a reader skips the higher ones, which the writer keeps changing.
	bottomParents atomic.Pointer[[]atomic.Pointer[tileChildren]]
	// loadMutex serializes loads. The writer must load a tile before it changes that tile's hash in
	// the parent, so a load may read that hash.
	loadMutex sync.Mutex
	// cleared and set are the last tiles in which SetBit did so since ComputeRoot. They are pinned, and their
	// paths are marked stale.
	cleared, set staleTile
}

type staleTile struct {
	bottom *tile
	index  uint64
}

// Open returns the stored tree with the given size and root, which is ignored if size is 0. It
// performs no I/O.
func Open(source Source, pool *Pool, size uint64, root merkle.Hash) *Tree {
	tree := &Tree{source: source, pool: pool, size: size}
	tree.top.nodes, tree.top.children = new([2 * slotCount]merkle.Hash), new(tileChildren)
	tree.bottomParents.Store(new([]atomic.Pointer[tileChildren]))
	if size > 0 {
		tree.top.nodes[slotCount] = root
	}
	return tree
}

// Load is Open with the size and root that source holds.
func Load(source Source, pool *Pool) (*Tree, error) {
	var size uint64
	var root merkle.Hash
	err := source([]byte{tierCount}, nil, func(_, value []byte) {
		reader := canon.NewReader(value)
		size, root = reader.ReadUint64(), proof.ReadHash(&reader)
	})
	return Open(source, pool, size, root), err
}

// Size returns the number of bits.
func (tree *Tree) Size() uint64 { return tree.size }

// findTile returns the tile of the given tier that covers leafIndex.
func (tree *Tree) findTile(tier int, leafIndex uint64, marksStale bool) (current *tile, err error) {
	current = &tree.top
	for parentTier := tierCount; parentTier > tier && err == nil; parentTier-- {
		tileIndex := leafIndex >> (levelsPerTile * parentTier)
		if marksStale {
			current.staleSlots |= 1 << (tileIndex % slotCount)
		}
		if child := current.children[tileIndex%slotCount].Load(); child != nil {
			current = child
		} else {
			current, err = tree.loadTile(current, parentTier-1, tileIndex)
		}
	}
	return current, err
}

// readTile reads a tile whose root should be expected.
func (tree *Tree) readTile(tier int, tileIndex uint64, expected merkle.Hash) (*tile, error) {
	loaded := &tile{nodes: new([2 * slotCount]merkle.Hash)}
	if tier == 0 {
		loaded.words = new([slotCount * wordsPerLeaf]atomic.Uint64)
	} else {
		loaded.children = new(tileChildren)
	}
	if expected.IsZero() {
		return loaded, nil
	}
	if err := tree.source(encodeSlotKey(tier, tileIndex*slotCount), encodeSlotKey(tier, (tileIndex+1)*slotCount), loaded.decodeSlot); err != nil {
		return nil, err
	}
	queue := merkle.AcquireQueue()
	loaded.staleSlots = 1<<slotCount - 1
	rehashAncestors(queue, loaded)
	loaded.staleSlots = 0
	queue.Release()
	if actual := loaded.nodes[1]; actual != expected {
		return nil, fmt.Errorf("%w: bitmap tile tier=%d index=%d: expected root %s, actual %s", appendfile.ErrCorrupt, tier, tileIndex, expected, actual)
	}
	return loaded, nil
}

// loadTile reads without loadMutex, so that the reads of several tiles overlap.
func (tree *Tree) loadTile(parent *tile, tier int, tileIndex uint64) (*tile, error) {
	tree.loadMutex.Lock()
	defer tree.loadMutex.Unlock()
	pointer, root := &parent.children[tileIndex%slotCount], &parent.nodes[slotCount+tileIndex%slotCount]
	if attached := pointer.Load(); attached != nil {
		return attached, nil
	}
	expected := *root
	tree.loadMutex.Unlock()
	loaded, err := tree.readTile(tier, tileIndex, expected)
	tree.loadMutex.Lock()
	if attached := pointer.Load(); attached != nil {
		return attached, nil
	}
	if err != nil || *root != expected { // Meanwhile the tile may have been loaded, changed, stored and evicted.
		if loaded, err = tree.readTile(tier, tileIndex, *root); err != nil {
			return nil, err
		}
	}
	if tier == 1 {
		tree.addBottomParent(tileIndex, loaded.children)
	}
	if tier == 0 {
		tree.pool.attachTile(pointer, loaded)
	} else {
		pointer.Store(loaded)
	}
	return loaded, nil
}

// addBottomParent requires loadMutex.
func (tree *Tree) addBottomParent(tileIndex uint64, children *tileChildren) {
	parents := *tree.bottomParents.Load()
	if tileIndex >= uint64(len(parents)) {
		grown := make([]atomic.Pointer[tileChildren], 2*tileIndex+1)
		for index := range parents {
			grown[index].Store(parents[index].Load())
		}
		parents = grown
	}
	parents[tileIndex].Store(children)
	tree.bottomParents.Store(&parents)
}

// decodeSlot ignores an entry of the wrong length, which then fails the check of the tile's root.
func (current *tile) decodeSlot(key, value []byte) {
	slot := int(key[len(key)-1] % slotCount)
	switch {
	case current.words == nil && len(value) == merkle.HashSize:
		current.nodes[slotCount+slot] = merkle.Hash(value)
	case current.words != nil && len(value) == proof.BitmapLeafBytes:
		for word := range wordsPerLeaf {
			current.words[slot*wordsPerLeaf+word].Store(binary.LittleEndian.Uint64(value[8*word:]))
		}
		current.nodes[slotCount+slot] = (*proof.BitmapLeaf)(value).Hash()
	}
}

// getLoadedBottom returns the tile that holds the bit at index, or nil if it is not in memory.
func (tree *Tree) getLoadedBottom(index uint64) *tile {
	parents, tileIndex := *tree.bottomParents.Load(), index/proof.BitmapLeafBits/slotCount
	if tileIndex/slotCount < uint64(len(parents)) {
		if children := parents[tileIndex/slotCount].Load(); children != nil {
			return children[tileIndex%slotCount].Load()
		}
	}
	return nil
}

// IsLoaded reports whether IsSet(index) would find its tile in memory.
func (tree *Tree) IsLoaded(index uint64) bool { return tree.getLoadedBottom(index) != nil }

// HasTiles reports whether UnloadTiles would free memory.
func (tree *Tree) HasTiles() bool { return tree.top.children[0].Load() != nil }

// UnloadTiles frees the tiles of a tree that is durable and never changes again. It may overlap IsSet.
func (tree *Tree) UnloadTiles() {
	tree.loadMutex.Lock()
	defer tree.loadMutex.Unlock()
	tree.top.children[0].Store(nil)
	tree.bottomParents.Store(new([]atomic.Pointer[tileChildren]))
}

// IsSet returns the bit at index.
func (tree *Tree) IsSet(index uint64) (_ bool, err error) {
	bottom := tree.getLoadedBottom(index)
	if bottom == nil {
		if bottom, err = tree.findTile(0, index/proof.BitmapLeafBits, false); err != nil {
			return false, err
		}
	}
	if !bottom.isReferenced.Load() {
		bottom.isReferenced.Store(true)
	}
	return bottom.words[index/64%uint64(len(bottom.words))].Load()>>(index%64)&1 == 1, nil
}

// SetBit changes the bit at index. If index equals Size, it appends the bit.
func (tree *Tree) SetBit(index uint64, value bool) error { return tree.setBits(index, 1, value) }

// AppendSetBits appends count bits that are set.
func (tree *Tree) AppendSetBits(count uint64) (err error) {
	for end := tree.size + count; tree.size < end && err == nil; {
		err = tree.setBits(tree.size, min(end-tree.size, 64-tree.size%64), true)
	}
	return err
}

// AppendLeaf appends a whole leaf. Size must be a multiple of proof.BitmapLeafBits.
func (tree *Tree) AppendLeaf(leaf *proof.BitmapLeaf) error {
	first := tree.size
	if err := tree.setBits(first+proof.BitmapLeafBits-1, 1, false); err != nil {
		return err
	}
	words := tree.cleared.bottom.words[first/proof.BitmapLeafBits%slotCount*wordsPerLeaf:]
	for word := range wordsPerLeaf {
		words[word].Store(binary.LittleEndian.Uint64(leaf[8*word:]))
	}
	return nil
}

// setBits changes count bits of one word.
func (tree *Tree) setBits(index, count uint64, value bool) (err error) {
	leafIndex := index / proof.BitmapLeafBits
	last := &tree.cleared
	if value {
		last = &tree.set
	}
	for {
		if last.bottom != nil && last.index == leafIndex/slotCount {
			if tree.pool.pinTile(last.bottom) {
				break
			}
		}
		last.index = leafIndex / slotCount
		last.bottom, err = tree.findTile(0, leafIndex, true)
		if err != nil {
			return err
		}
	}
	bottom := last.bottom
	bottom.staleSlots |= 1 << (leafIndex % slotCount)
	if word, mask := &bottom.words[index/64%uint64(len(bottom.words))], (uint64(1)<<count-1)<<(index%64); value {
		word.Or(mask)
	} else {
		word.And(^mask)
	}
	tree.size = max(tree.size, index+count)
	return nil
}

// RemoveLastBit shrinks the bitmap by one bit. The changes of such a tree cannot be stored.
func (tree *Tree) RemoveLastBit() error {
	err := tree.SetBit(tree.size-1, false)
	tree.size--
	return err
}

// ComputeRoot rehashes the paths of the changed bits and returns the root.
func (tree *Tree) ComputeRoot() merkle.Hash {
	if tree.top.staleSlots != 0 {
		RehashTrees(tree)
	}
	if tree.size == 0 {
		return merkle.EmptyRoot()
	}
	return tree.top.nodes[slotCount]
}

// CollectChanges returns the entries that changed since the last call, in ascending order of key.
func (tree *Tree) CollectChanges() []Change {
	root := tree.ComputeRoot()
	var tiers [tierCount + 1][]Change
	tree.top.collectChanges(&tiers, tierCount, 0)
	tiers[tierCount] = []Change{{[]byte{tierCount}, append(canon.AppendUint64(nil, tree.size), root[:]...)}}
	return slices.Concat(tiers[:]...)
}

func (current *tile) collectChanges(tiers *[tierCount + 1][]Change, tier int, tileIndex uint64) {
	for ; current.unsavedSlots != 0; current.unsavedSlots &= current.unsavedSlots - 1 {
		slot := bits.TrailingZeros16(current.unsavedSlots)
		index := tileIndex*slotCount + uint64(slot)
		change := Change{Key: encodeSlotKey(tier, index)}
		if tier == 0 {
			leaf := current.copyLeaf(slot)
			change.Value = leaf[:]
		} else {
			change.Value = slices.Clone(current.nodes[slotCount+slot][:])
			current.children[slot].Load().collectChanges(tiers, tier-1, index)
		}
		tiers[tier] = append(tiers[tier], change)
	}
}

// ReadNode implements merkle.NodeReader for the tree as of the last ComputeRoot.
func (tree *Tree) ReadNode(level uint8, index uint64) (merkle.Hash, error) {
	if index >= proof.CountBitmapLeaves(tree.size)>>level {
		return merkle.Hash{}, fmt.Errorf("node level=%d index=%d is incomplete in a bitmap of size=%d", level, index, tree.size)
	}
	current, err := tree.findTile(int(level/levelsPerTile), index<<level, false)
	if err != nil {
		return merkle.Hash{}, err
	}
	width := uint64(slotCount) >> (level % levelsPerTile)
	return current.nodes[width+index%width], nil
}

// ReadLeaf returns one leaf.
func (tree *Tree) ReadLeaf(leafIndex uint64) (proof.BitmapLeaf, error) {
	if leafIndex >= proof.CountBitmapLeaves(tree.size) {
		return proof.BitmapLeaf{}, fmt.Errorf("leafIndex=%d is beyond a bitmap of size=%d", leafIndex, tree.size)
	}
	bottom, err := tree.findTile(0, leafIndex, false)
	if err != nil {
		return proof.BitmapLeaf{}, err
	}
	return bottom.copyLeaf(int(leafIndex % slotCount)), nil
}
