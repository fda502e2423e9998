package overlay

import "sync/atomic"

// nodeID locates a node of a tree: a chunk number, an index of chunkIndexBits in that chunk, and leafFlag.
type nodeID uint32

const (
	leafFlag       = 1
	chunkIndexBits = 7
)

// nodePool allocates nodes in chunks, which never move. One goroutine may allocate while others call getNode.
type nodePool[Node any] struct {
	chunks atomic.Pointer[[][]Node]
	// usedCount is the number of allocated nodes in the last chunk.
	usedCount int
}

// allocateNode returns an ID without leafFlag.
func (pool *nodePool[Node]) allocateNode() nodeID {
	var chunks [][]Node
	if pool.usedCount > 0 {
		chunks = *pool.chunks.Load()
	}
	if chunks == nil || pool.usedCount == len(chunks[len(chunks)-1]) {
		chunks, pool.usedCount = append(chunks, make([]Node, 1<<min(len(chunks), chunkIndexBits))), 0
		pool.chunks.Store(new(chunks))
	}
	pool.usedCount++
	return nodeID((len(chunks)-1)<<chunkIndexBits+pool.usedCount-1) << 1
}

func (pool *nodePool[Node]) getNode(id nodeID) *Node {
	return &(*pool.chunks.Load())[id>>1>>chunkIndexBits][id>>1%(1<<chunkIndexBits)]
}

// child is a leaf or a branch.
type child struct {
	id     nodeID
	leaf   *leaf
	branch *branch
}

func (tree *Tree) getChild(id nodeID) child {
	if id&leafFlag != 0 {
		return child{id: id, leaf: tree.leaves.getNode(id)}
	}
	return child{id: id, branch: tree.branches.getNode(id)}
}

func (tree *Tree) allocateLeaf() child {
	tree.byteCount += leafBytes
	return tree.getChild(tree.leaves.allocateNode() | leafFlag)
}

func (tree *Tree) allocateBranch() child {
	tree.byteCount += branchBytes
	return tree.getChild(tree.branches.allocateNode())
}
