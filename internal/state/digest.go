package state

import (
	"math/bits"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// digestTree is the Merkle tree over the table summaries. It rehashes only the paths of changed
// tables, so the cost of a batch does not depend on the number of idle ones.
type digestTree struct {
	leafCount int
	// nodes is a binary heap whose second half holds the leaves. The zero hash marks a stale node.
	nodes []proof.Hash
}

// resize discards the tree. Every leaf must then be set.
func (tree *digestTree) resize(leafCount int) {
	tree.leafCount, tree.nodes = leafCount, make([]proof.Hash, 2<<bits.Len(uint(leafCount)))
}

func (tree *digestTree) setLeaf(index int, summary *proof.TableSummary) {
	node := len(tree.nodes)/2 + index
	tree.nodes[node] = summary.Hash()
	for node /= 2; node >= 1; node /= 2 {
		tree.nodes[node] = proof.Hash{}
	}
}

func (tree *digestTree) computeDigest() proof.Hash {
	if tree.leafCount == 0 {
		return proof.ComputeStateDigest(nil)
	}
	return proof.HashStateDigest(uint64(tree.leafCount), tree.computeNode(1, 0, len(tree.nodes)/2))
}

func (tree *digestTree) computeNode(node, firstLeaf, width int) proof.Hash {
	if tree.nodes[node].IsZero() {
		hash := tree.computeNode(2*node, firstLeaf, width/2)
		if middle := firstLeaf + width/2; middle < tree.leafCount {
			hash = merkle.HashChildren(hash, tree.computeNode(2*node+1, middle, width/2))
		}
		tree.nodes[node] = hash
	}
	return tree.nodes[node]
}
