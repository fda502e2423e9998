// Package hashtree stores an append-only RFC 6962 Merkle tree in one file.
//
// The file holds the roots of complete subtrees in the order in which appends complete them
// (post-order), so writes are sequential and a node's offset follows from its level and index.
package hashtree

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

var treeFormat = durable.Format{Name: "vinterdb hash tree from level 0", Version: 1}

// Options configures Open.
type Options struct {
	FS   vfs.FS
	Path string
	// Size is a leaf count that the tree had reached at a Sync. The owner stores it; whatever the
	// file holds beyond it is discarded.
	Size uint64
	// Pruned is the last argument of Prune, which the owner stores.
	Pruned merkle.Frontier
	// ReadPrunedNode returns a node that lies below the frontier of the pruned leaves.
	ReadPrunedNode func(level uint8, index uint64) (merkle.Hash, error)
}

// Tree is a disk-backed Merkle tree. Append and Truncate must not overlap each other; every other
// method may run concurrently with them. After a write error the tree must be reopened.
type Tree struct {
	options Options
	nodes   *durable.Array
	pruned  atomic.Pointer[merkle.Frontier]

	// Only the writer uses these, so hashing does not block readers.
	workingFrontier merkle.Frontier
	completedNodes  []byte

	mutex        sync.RWMutex
	size         uint64
	subtreeRoots []merkle.Hash // the frontier at size
}

// Open opens or creates a tree. It reads O(log Size) nodes.
func Open(options Options) (*Tree, error) {
	nodes, err := durable.OpenArray(options.FS, options.Path, treeFormat, merkle.HashSize)
	if err != nil {
		return nil, err
	}
	tree := &Tree{options: options, nodes: nodes, size: options.Size}
	tree.pruned.Store(&options.Pruned)
	nodes.SkipTo(countNodes(options.Pruned.Size()))
	if err := tree.Truncate(options.Size); err != nil {
		return nil, errors.Join(err, nodes.Close())
	}
	return tree, nil
}

// countNodes returns the number of complete subtrees in a tree of leafCount leaves.
func countNodes(leafCount uint64) uint64 { return 2*leafCount - uint64(bits.OnesCount64(leafCount)) }

// getEntryIndex locates a stored node: after all nodes that precede its last leaf, come that leaf
// and its ancestors.
func getEntryIndex(level uint8, index uint64) uint64 {
	return countNodes((index+1)<<level-1) + uint64(level)
}

// appendCompletedNodes adds leafHashes to frontier.
func appendCompletedNodes(buffer []byte, frontier *merkle.Frontier, leafHashes []merkle.Hash) []byte {
	for _, leafHash := range leafHashes {
		frontier.AppendSubtree(0, leafHash, func(_ uint8, _ uint64, hash merkle.Hash) { buffer = append(buffer, hash[:]...) })
	}
	return buffer
}

// Append adds leaves. They are readable on return and durable after the next Sync.
func (tree *Tree) Append(leafHashes ...merkle.Hash) error {
	tree.completedNodes = appendCompletedNodes(tree.completedNodes[:0], &tree.workingFrontier, leafHashes)
	if err := tree.nodes.Append(tree.completedNodes); err != nil {
		return err
	}
	tree.publishFrontier()
	return nil
}

func (tree *Tree) publishFrontier() {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	tree.size = tree.workingFrontier.Size()
	tree.subtreeRoots = append(tree.subtreeRoots[:0], tree.workingFrontier.SubtreeRoots()...)
}

// Truncate keeps the first size leaves. Later appends overwrite the file, so the owner must first
// lower a stored Options.Size that exceeds size.
func (tree *Tree) Truncate(size uint64) error {
	if currentSize := tree.Size(); size > currentSize {
		return fmt.Errorf("truncate %s: size=%d exceeds the current size %d", tree.options.Path, size, currentSize)
	}
	if err := tree.nodes.Truncate(countNodes(size)); err != nil {
		return err
	}
	frontier, err := merkle.LoadFrontier(storedNodeReader{tree}, size)
	if err != nil {
		return err
	}
	tree.workingFrontier = frontier
	tree.publishFrontier()
	return nil
}

// Size returns the number of leaves.
func (tree *Tree) Size() uint64 {
	tree.mutex.RLock()
	defer tree.mutex.RUnlock()
	return tree.size
}

// Frontier returns an independent copy of the current frontier.
func (tree *Tree) Frontier() merkle.Frontier {
	tree.mutex.RLock()
	defer tree.mutex.RUnlock()
	frontier, err := merkle.NewFrontier(tree.size, tree.subtreeRoots)
	if err != nil {
		panic(err) // publishFrontier takes both arguments from one valid frontier.
	}
	return frontier
}

// Root returns the root over all leaves. merkle.ReadRoot returns the root at an earlier size.
func (tree *Tree) Root() merkle.Hash {
	frontier := tree.Frontier()
	return frontier.Root()
}

// ReadNode implements merkle.NodeReader. Frontier nodes and recent nodes come from memory.
func (tree *Tree) ReadNode(level uint8, index uint64) (merkle.Hash, error) {
	tree.mutex.RLock()
	nodeCount := tree.size >> level
	if nodeCount%2 == 1 && index == nodeCount-1 {
		defer tree.mutex.RUnlock()
		return tree.subtreeRoots[bits.OnesCount64(nodeCount)-1], nil
	}
	tree.mutex.RUnlock()
	if index >= nodeCount {
		return merkle.Hash{}, fmt.Errorf("read %s: level=%d has %d nodes, requested index=%d", tree.options.Path, level, nodeCount, index)
	}
	return storedNodeReader{tree}.ReadNode(level, index)
}

// storedNodeReader reads nodes without consulting the frontier.
type storedNodeReader struct{ tree *Tree }

func (tree *Tree) isPruned(level uint8, index uint64) bool {
	return index < tree.pruned.Load().Size()>>level
}

func (reader storedNodeReader) ReadNode(level uint8, index uint64) (hash merkle.Hash, err error) {
	tree := reader.tree
	if !tree.isPruned(level, index) {
		if err := tree.nodes.Read(getEntryIndex(level, index), hash[:]); !tree.isPruned(level, index) {
			return hash, err
		}
	}
	if root, found := tree.pruned.Load().FindSubtreeRoot(level, index); found {
		return root, nil
	}
	return tree.options.ReadPrunedNode(level, index)
}

// Prune deletes the nodes below frontier, which the owner must have stored durably.
func (tree *Tree) Prune(frontier merkle.Frontier) error {
	tree.pruned.Store(&frontier)
	return tree.nodes.DiscardBefore(countNodes(frontier.Size()))
}

// SetChunkBytes is durable.Array.SetChunkBytes, which Prune requires.
func (tree *Tree) SetChunkBytes(chunkBytes uint64) { tree.nodes.SetChunkBytes(chunkBytes) }

// Restore undoes Prune back to frontier, for a Truncate that ends among the leafHashes that follow it.
func (tree *Tree) Restore(frontier merkle.Frontier, leafHashes []merkle.Hash) error {
	err := tree.nodes.Restore(countNodes(frontier.Size()), appendCompletedNodes(nil, new(frontier.Clone()), leafHashes))
	tree.pruned.Store(&frontier)
	return err
}

// RepairNode overwrites a damaged node with a hash that the caller has verified. It does nothing
// for a pruned node. The node is durable after the next Sync.
func (tree *Tree) RepairNode(level uint8, index uint64, hash merkle.Hash) error {
	if tree.isPruned(level, index) {
		return nil
	}
	return tree.nodes.Overwrite(getEntryIndex(level, index), hash[:])
}

// Sync makes every leaf appended before the call durable.
func (tree *Tree) Sync() error { return tree.nodes.Sync() }

// Close releases the file without syncing it.
func (tree *Tree) Close() error { return tree.nodes.Close() }
