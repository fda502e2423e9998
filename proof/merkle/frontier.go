package merkle

import (
	"fmt"
	"math/bits"
	"slices"
)

// Frontier computes the root of a growing tree in O(log n) memory. The zero value is an empty tree.
// Assignment shares memory with the original; use Clone for an independent copy.
type Frontier struct {
	size  uint64
	roots []Hash // One per set bit of size, largest subtree first.
}

// LoadFrontier reads the frontier of the first treeSize leaves.
func LoadFrontier(reader NodeReader, treeSize uint64) (Frontier, error) {
	roots, err := AppendCover(nil, reader, 0, treeSize)
	if err != nil {
		return Frontier{}, err
	}
	return Frontier{size: treeSize, roots: roots}, nil
}

// NewFrontier restores a frontier from the results of Size and SubtreeRoots. It copies subtreeRoots.
func NewFrontier(treeSize uint64, subtreeRoots []Hash) (Frontier, error) {
	var frontier Frontier
	err := frontier.appendFinalCover(treeSize, subtreeRoots)
	return frontier, err
}

// Size returns the number of leaves.
func (frontier *Frontier) Size() uint64 { return frontier.size }

// SubtreeRoots returns the roots of CoverRange(0, Size()). The slice is valid until the next append.
func (frontier *Frontier) SubtreeRoots() []Hash { return frontier.roots }

// FindSubtreeRoot returns a node of the tree if it is one of SubtreeRoots.
func (frontier *Frontier) FindSubtreeRoot(level uint8, index uint64) (root Hash, found bool) {
	if index%2 != 0 || index+1 != frontier.size>>level {
		return Hash{}, false
	}
	return frontier.roots[bits.OnesCount64(index)], true
}

// Clone returns an independent copy.
func (frontier *Frontier) Clone() Frontier {
	return Frontier{size: frontier.size, roots: slices.Clone(frontier.roots)}
}

// Append adds one leaf, at an amortized cost of one hash.
func (frontier *Frontier) Append(leafHash Hash) { frontier.AppendSubtree(0, leafHash, nil) }

// AppendSubtree adds the 2^level leaves under root. If visit is not nil, it receives that node and
// each ancestor that the append completes, from the bottom up, so a store can persist them.
// It panics unless Size() is a multiple of 2^level.
func (frontier *Frontier) AppendSubtree(level uint8, root Hash, visit func(level uint8, index uint64, hash Hash)) {
	index := frontier.size >> level
	if index<<level != frontier.size {
		panic(fmt.Sprintf("merkle: subtree of level=%d is not aligned at size=%d", level, frontier.size))
	}
	frontier.size += 1 << level
	for {
		if visit != nil {
			visit(level, index, root)
		}
		if index&1 == 0 {
			break
		}
		last := len(frontier.roots) - 1
		root = HashChildren(frontier.roots[last], root)
		frontier.roots = frontier.roots[:last]
		level, index = level+1, index>>1
	}
	frontier.roots = append(frontier.roots, root)
}

// ExtendTo grows the tree to end leaves. It takes the roots of CoverRange(Size(), end) from the
// start of hashes and returns the remaining hashes.
func (frontier *Frontier) ExtendTo(end uint64, hashes []Hash) ([]Hash, error) {
	if end < frontier.size {
		return nil, fmt.Errorf("%w: index=%d is below the %d leaves already covered", ErrInvalidProof, end, frontier.size)
	}
	for level := range CoverRange(frontier.size, end) {
		if len(hashes) == 0 {
			return nil, fmt.Errorf("%w: no hash covers the leaves [%d, %d)", ErrInvalidProof, frontier.size, end)
		}
		frontier.AppendSubtree(level, hashes[0], nil)
		hashes = hashes[1:]
	}
	return hashes, nil
}

func (frontier *Frontier) appendFinalCover(treeSize uint64, hashes []Hash) error {
	remaining, err := frontier.ExtendTo(treeSize, hashes)
	if len(remaining) > 0 {
		return fmt.Errorf("%w: %d unused hashes for treeSize=%d", ErrInvalidProof, len(remaining), treeSize)
	}
	return err
}

// Root returns the root over all leaves.
func (frontier *Frontier) Root() Hash {
	if frontier.size == 0 {
		return EmptyRoot()
	}
	root := frontier.roots[len(frontier.roots)-1]
	for index := len(frontier.roots) - 2; index >= 0; index-- {
		root = HashChildren(frontier.roots[index], root)
	}
	return root
}
