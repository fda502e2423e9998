package merkle

import (
	"fmt"
	"iter"
	"math/bits"
)

// NodeReader reads the roots of complete subtrees. Node (level, index) covers the leaves
// [index<<level, (index+1)<<level); level 0 holds the leaf hashes.
type NodeReader interface {
	ReadNode(level uint8, index uint64) (Hash, error)
}

// Tree is an append-only tree that keeps every node in memory. The zero value is an empty tree.
// Concurrent reads are safe while nothing is appended.
type Tree struct {
	// nodes is in post-order, so an append only adds to its end.
	nodes []Hash
	size  uint64
	// edgeRoots[i] is the root over the last i+1 complete subtrees of the first edgeSize leaves. Without
	// them, every audit path would hash the right edge again.
	edgeRoots []Hash
	edgeSize  uint64
}

// NewTree builds the tree over leafHashes, which it copies.
func NewTree(leafHashes []Hash) *Tree {
	size := uint64(len(leafHashes))
	tree, queue := &Tree{nodes: make([]Hash, 2*size-uint64(bits.OnesCount64(size))), size: size}, AcquireQueue()
	for index, leafHash := range leafHashes {
		*tree.getNode(0, uint64(index)) = leafHash
	}
	for level := uint8(1); size>>level > 0; level++ {
		for index := range size >> level {
			queue.AddChildren(tree.getNode(level, index), tree.getNode(level-1, 2*index), tree.getNode(level-1, 2*index+1))
		}
		queue.Flush()
	}
	queue.Release()
	for end := tree.size; end > 0; end &= end - 1 {
		root, _ := readSubtreeRoot(tree, end&(end-1), end) // ReadNode cannot fail within tree.size.
		if end < tree.size {
			root = HashChildren(root, tree.edgeRoots[len(tree.edgeRoots)-1])
		}
		tree.edgeRoots = append(tree.edgeRoots, root)
	}
	tree.edgeSize = tree.size
	return tree
}

// Size returns the number of leaves.
func (tree *Tree) Size() uint64 { return tree.size }

// Append adds one leaf.
func (tree *Tree) Append(leafHash Hash) {
	tree.nodes = append(tree.nodes, leafHash)
	tree.size++
	for level := range bits.TrailingZeros64(tree.size) {
		right := len(tree.nodes) - 1
		left := right - (2<<level - 1)
		tree.nodes = append(tree.nodes, HashChildren(tree.nodes[left], tree.nodes[right]))
	}
}

// ReadNode implements NodeReader.
func (tree *Tree) ReadNode(level uint8, index uint64) (Hash, error) {
	if index >= tree.size>>level {
		return Hash{}, fmt.Errorf("node level=%d index=%d is incomplete in a tree of size=%d", level, index, tree.size)
	}
	return *tree.getNode(level, index), nil
}

func (tree *Tree) getNode(level uint8, index uint64) *Hash {
	lastLeaf := (index+1)<<level - 1
	return &tree.nodes[2*lastLeaf-uint64(bits.OnesCount64(lastLeaf))+uint64(level)]
}

// Root returns the root over all leaves.
func (tree *Tree) Root() Hash {
	root, _ := ReadRoot(tree, tree.size) // ReadNode cannot fail within tree.size.
	return root
}

// ReadRoot returns the root over the first treeSize leaves.
func ReadRoot(reader NodeReader, treeSize uint64) (Hash, error) {
	if treeSize == 0 {
		return EmptyRoot(), nil
	}
	return readSubtreeRoot(reader, 0, treeSize)
}

// readSubtreeRoot returns the root over the leaves [begin, end), which must be a node of an RFC 6962 tree.
func readSubtreeRoot(reader NodeReader, begin, end uint64) (Hash, error) {
	size := end - begin
	if size&(size-1) == 0 {
		level := uint8(bits.TrailingZeros64(size))
		return reader.ReadNode(level, begin>>level)
	}
	if tree, isTree := reader.(*Tree); isTree && end == tree.edgeSize {
		return tree.edgeRoots[bits.OnesCount64(size)-1], nil
	}
	middle := begin + computeSplit(size)
	left, err := readSubtreeRoot(reader, begin, middle)
	if err != nil {
		return Hash{}, err
	}
	right, err := readSubtreeRoot(reader, middle, end)
	if err != nil {
		return Hash{}, err
	}
	return HashChildren(left, right), nil
}

// CoverRange yields (level, index) of the fewest complete subtrees that cover the leaves
// [begin, end), from left to right.
func CoverRange(begin, end uint64) iter.Seq2[uint8, uint64] {
	return func(yield func(uint8, uint64) bool) {
		for next := begin; next < end; {
			level := uint8(min(bits.TrailingZeros64(next), bits.Len64(end-next)-1))
			if !yield(level, next>>level) {
				return
			}
			next += 1 << level
		}
	}
}

// AppendCover appends the roots of the subtrees of CoverRange(begin, end) to hashes.
func AppendCover(hashes []Hash, reader NodeReader, begin, end uint64) ([]Hash, error) {
	for level, index := range CoverRange(begin, end) {
		hash, err := reader.ReadNode(level, index)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

// GetLeaf returns the hash of leaf index, which must be below Size.
func (tree *Tree) GetLeaf(index uint64) Hash { return *tree.getNode(0, index) }

// AppendPath appends the audit path of leaf index to path. It panics unless index is below Size.
func (tree *Tree) AppendPath(path []Hash, index uint64) []Hash {
	path, err := AppendInclusionPath(path, tree, index, tree.size)
	if err != nil {
		panic(err)
	}
	return path
}
