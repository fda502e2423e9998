package merkle

import (
	"fmt"
	"math/bits"
)

// ProveInclusion returns the RFC 6962 audit path of leaf index, from the leaf's sibling upward.
func ProveInclusion(reader NodeReader, index, treeSize uint64) ([]Hash, error) {
	return AppendInclusionPath(make([]Hash, 0, bits.Len64(treeSize)), reader, index, treeSize)
}

// AppendInclusionPath is ProveInclusion into a caller's buffer.
func AppendInclusionPath(path []Hash, reader NodeReader, index, treeSize uint64) ([]Hash, error) {
	if index >= treeSize {
		return nil, fmt.Errorf("prove inclusion: index=%d is outside treeSize=%d", index, treeSize)
	}
	return appendSiblings(path, reader, 0, index, treeSize)
}

// appendSiblings appends the audit path of node (level, index).
func appendSiblings(path []Hash, reader NodeReader, level uint8, index, treeSize uint64) ([]Hash, error) {
	for ; (treeSize-1)>>level > 0; level, index = level+1, index>>1 {
		begin := (index ^ 1) << level
		if begin >= treeSize {
			continue
		}
		sibling, err := readSubtreeRoot(reader, begin, begin+min(1<<level, treeSize-begin))
		if err != nil {
			return nil, err
		}
		path = append(path, sibling)
	}
	return path, nil
}

// ComputeRootFromPath returns the root that an audit path implies.
//
// A root does not determine treeSize: the caller must take treeSize from authenticated data.
func ComputeRootFromPath(leafHash Hash, index, treeSize uint64, path []Hash) (Hash, error) {
	if index >= treeSize {
		return Hash{}, fmt.Errorf("%w: index=%d is outside treeSize=%d", ErrInvalidProof, index, treeSize)
	}
	innerLength := computeInnerLength(index, treeSize)
	if expected := innerLength + bits.OnesCount64(index>>innerLength); len(path) != expected {
		return Hash{}, fmt.Errorf("%w: index=%d treeSize=%d: expected %d path hashes, actual %d",
			ErrInvalidProof, index, treeSize, expected, len(path))
	}
	hash := leafHash
	for level, sibling := range path {
		if level < innerLength && index>>level&1 == 0 {
			hash = HashChildren(hash, sibling)
		} else {
			hash = HashChildren(sibling, hash)
		}
	}
	return hash, nil
}

// computeInnerLength returns the level at which the path of index joins the right edge of the tree.
// Above it every sibling is on the left.
func computeInnerLength(index, treeSize uint64) int { return bits.Len64(index ^ (treeSize - 1)) }

// VerifyInclusion checks that leafHash is leaf index of the tree with treeSize leaves and root.
func VerifyInclusion(leafHash Hash, index, treeSize uint64, path []Hash, root Hash) error {
	actual, err := ComputeRootFromPath(leafHash, index, treeSize, path)
	if err != nil {
		return err
	}
	return compareRoots(root, actual)
}

// ComputePrefixRoot returns the root over the leaves [0, index], which an audit path determines
// through its left siblings. The path must have passed VerifyInclusion.
func ComputePrefixRoot(leafHash Hash, index, treeSize uint64, path []Hash) Hash {
	innerLength := computeInnerLength(index, treeSize)
	hash := leafHash
	for level, sibling := range path {
		if level >= innerLength || index>>level&1 == 1 {
			hash = HashChildren(sibling, hash)
		}
	}
	return hash
}

// ProveConsistency returns the RFC 6962 proof that the tree of oldSize leaves is a prefix of the
// tree of newSize leaves. The proof is empty if oldSize is 0 or newSize.
func ProveConsistency(reader NodeReader, oldSize, newSize uint64) ([]Hash, error) {
	if oldSize > newSize {
		return nil, fmt.Errorf("prove consistency: oldSize=%d exceeds newSize=%d", oldSize, newSize)
	}
	if oldSize == 0 || oldSize == newSize {
		return nil, nil
	}
	// The proof is the audit path of the old tree's last complete subtree, preceded by that subtree's
	// root unless it is the old root itself.
	level := uint8(bits.TrailingZeros64(oldSize))
	index := oldSize>>level - 1
	var hashes []Hash
	if index > 0 {
		subtreeRoot, err := reader.ReadNode(level, index)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, subtreeRoot)
	}
	return appendSiblings(hashes, reader, level, index, newSize)
}

// VerifyConsistency checks a result of ProveConsistency.
func VerifyConsistency(oldSize, newSize uint64, oldRoot, newRoot Hash, hashes []Hash) error {
	if oldSize > newSize {
		return fmt.Errorf("%w: oldSize=%d exceeds newSize=%d", ErrInvalidProof, oldSize, newSize)
	}
	if isTrivial := oldSize == 0 || oldSize == newSize; isTrivial != (len(hashes) == 0) {
		return fmt.Errorf("%w: %d consistency hashes for oldSize=%d newSize=%d", ErrInvalidProof, len(hashes), oldSize, newSize)
	}
	if oldSize == 0 {
		if err := compareRoots(EmptyRoot(), oldRoot); err != nil || newSize > 0 {
			return err
		}
	}
	if oldSize == newSize {
		return compareRoots(oldRoot, newRoot)
	}
	level := bits.TrailingZeros64(oldSize)
	index, levelSize := oldSize>>level-1, (newSize-1)>>level+1
	subtreeRoot := oldRoot
	if index > 0 {
		subtreeRoot, hashes = hashes[0], hashes[1:]
	}
	if err := VerifyInclusion(subtreeRoot, index, levelSize, hashes, newRoot); err != nil {
		return err
	}
	return compareRoots(oldRoot, ComputePrefixRoot(subtreeRoot, index, levelSize, hashes))
}
