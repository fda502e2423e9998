package state

import (
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// digestTree is the Merkle tree over the table summaries. It rehashes only the paths of changed
// tables, so idle tables add no hashing to a batch. The zero value has no tables.
type digestTree struct {
	ids    []table.ID
	leaves []proof.Hash
	// nodes is a binary heap of the interior nodes. The zero hash marks a stale one.
	nodes []proof.Hash
}

func (tree *digestTree) setTable(summary *proof.TableSummary) {
	index, found := slices.BinarySearch(tree.ids, summary.Table)
	if !found {
		tree.ids, tree.leaves, tree.nodes = slices.Insert(tree.ids, index, summary.Table), slices.Insert(tree.leaves, index, proof.Hash{}), nil
	}
	tree.leaves[index] = summary.Hash()
	for node := (len(tree.nodes) + index) / 2; tree.nodes != nil && node >= 1; node /= 2 {
		tree.nodes[node] = proof.Hash{}
	}
}

func (tree *digestTree) computeDigest() proof.Hash {
	if len(tree.leaves) == 0 {
		return proof.ComputeStateDigest(nil)
	}
	if tree.nodes == nil {
		tree.nodes = make([]proof.Hash, 1<<bits.Len(uint(len(tree.leaves))))
	}
	return proof.HashStateDigest(uint64(len(tree.leaves)), tree.computeNode(1, 0, len(tree.nodes)))
}

func (tree *digestTree) computeNode(node, firstLeaf, width int) proof.Hash {
	if width == 1 {
		return tree.leaves[firstLeaf]
	}
	if tree.nodes[node].IsZero() {
		hash := tree.computeNode(2*node, firstLeaf, width/2)
		if middle := firstLeaf + width/2; middle < len(tree.leaves) {
			hash = merkle.HashChildren(hash, tree.computeNode(2*node+1, middle, width/2))
		}
		tree.nodes[node] = hash
	}
	return tree.nodes[node]
}
