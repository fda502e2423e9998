package merkle

import (
	"fmt"
	"sort"
)

// Leaf is a value that knows its leaf hash.
type Leaf interface{ Hash() Hash }

// HashLeaves returns the hash of each leaf.
func HashLeaves[T Leaf](leaves []T) []Hash {
	hashes := make([]Hash, len(leaves))
	for index, leaf := range leaves {
		hashes[index] = leaf.Hash()
	}
	return hashes
}

// Lookup proves the presence or absence of a target in a tree of sorted leaves. Its functions take
// compare, which is negative, zero or positive for a leaf below, equal to or above the target.
type Lookup[T Leaf] struct {
	FirstIndex uint64 `json:"first_index"`
	// Leaves holds the target, or else those of its two neighbors that exist. Path is their range proof.
	Leaves []T    `json:"leaves,omitempty"`
	Path   []Hash `json:"path,omitempty"`
}

// ProveLookup builds the Lookup in the tree of all leaves.
func ProveLookup[T Leaf](leaves []T, compare func(T) int) (Lookup[T], error) {
	index, found := sort.Find(len(leaves), func(index int) int { return -compare(leaves[index]) })
	begin, end := index, min(index+1, len(leaves))
	if !found {
		begin = max(index-1, 0)
	}
	path, err := ProveRange(NewTree(HashLeaves(leaves)), uint64(begin), uint64(end), uint64(len(leaves)))
	return Lookup[T]{uint64(begin), leaves[begin:end:end], path}, err
}

// Verify checks the proof against an authenticated treeSize and root, and returns the target if it exists.
func (lookup *Lookup[T]) Verify(treeSize uint64, root Hash, compare func(T) int) (target T, found bool, err error) {
	if err := VerifyRange(HashLeaves(lookup.Leaves), lookup.FirstIndex, treeSize, lookup.Path, root); err != nil {
		return target, false, err
	}
	hasLowerBound, hasUpperBound := lookup.FirstIndex == 0, lookup.FirstIndex+uint64(len(lookup.Leaves)) == treeSize
	for _, leaf := range lookup.Leaves {
		order := compare(leaf)
		if order == 0 {
			return leaf, true, nil
		}
		hasLowerBound, hasUpperBound = hasLowerBound || order < 0, hasUpperBound || order > 0
	}
	if !hasLowerBound || !hasUpperBound {
		return target, false, fmt.Errorf("%w: %d leaves from index=%d neither contain nor enclose the target",
			ErrInvalidProof, len(lookup.Leaves), lookup.FirstIndex)
	}
	return target, false, nil
}
