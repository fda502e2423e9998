package bitmap

import (
	"math/bits"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// rehasher recomputes tiles one level at a time, so that a merkle.Queue gets many independent hashes.
type rehasher struct {
	queue *merkle.Queue
	tiers [tierCount + 1][]*tile
}

var rehasherPool = sync.Pool{New: func() any { return new(rehasher) }}

// RehashTrees recomputes the paths of the changed bits, which is faster for several trees together than in each ComputeRoot.
func RehashTrees(trees ...*Tree) {
	hasher := rehasherPool.Get().(*rehasher)
	defer rehasherPool.Put(hasher)
	hasher.queue = merkle.AcquireQueue()
	defer hasher.queue.Release()
	for _, tree := range trees {
		hasher.addStaleTiles(&tree.top, tierCount, 0, proof.CountBitmapLeaves(tree.size))
		tree.cleared, tree.set = staleTile{}, staleTile{}
	}
	for tier, tiles := range hasher.tiers {
		for _, current := range tiles {
			for remaining := current.staleSlots; remaining != 0 && tier > 0; remaining &= remaining - 1 {
				slot := bits.TrailingZeros16(remaining)
				current.nodes[slotCount+slot] = current.children[slot].Load().nodes[1]
			}
		}
		rehashAncestors(hasher.queue, tiles...)
		for _, current := range tiles {
			current.unsavedSlots, current.staleSlots = current.unsavedSlots|current.staleSlots, 0
		}
		clear(tiles)
		hasher.tiers[tier] = tiles[:0]
	}
}

// addStaleTiles lists the stale tiles from current down, and queues the hashes of their leaves.
func (hasher *rehasher) addStaleTiles(current *tile, tier int, tileIndex, leafCount uint64) {
	hasher.tiers[tier] = append(hasher.tiers[tier], current)
	for remaining := current.staleSlots; remaining != 0; remaining &= remaining - 1 {
		slot := bits.TrailingZeros16(remaining)
		switch index := tileIndex*slotCount + uint64(slot); {
		case tier > 0:
			hasher.addStaleTiles(current.children[slot].Load(), tier-1, index, leafCount)
		case index < leafCount:
			leaf := current.copyLeaf(slot)
			hasher.queue.AddLeaf(&current.nodes[slotCount+slot], leaf[:])
		default:
			current.nodes[slotCount+slot] = merkle.Hash{}
		}
	}
}

// rehashAncestors recomputes the nodes above the stale slots of tiles, whose hashes may still be in queue.
func rehashAncestors(queue *merkle.Queue, tiles ...*tile) {
	for level := 1; level <= levelsPerTile; level++ {
		queue.Flush()
		for _, current := range tiles {
			for remaining := uint32(current.staleSlots); remaining != 0; {
				index := bits.TrailingZeros32(remaining) >> level
				remaining &^= 1<<((index+1)<<level) - 1
				node := slotCount>>level + index
				if left, right := &current.nodes[2*node], &current.nodes[2*node+1]; right.IsZero() {
					current.nodes[node] = *left
				} else {
					queue.AddChildren(&current.nodes[node], left, right)
				}
			}
		}
	}
	queue.Flush()
}
