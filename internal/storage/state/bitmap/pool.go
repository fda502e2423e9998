package bitmap

import (
	"sync"
	"sync/atomic"
)

// Pool bounds the memory of the bottom tiles of several trees, with second-chance eviction. A
// modified tile stays resident until its changes are durable.
type Pool struct {
	// changeSet numbers the sets of changes. Only the trees' writer advances it.
	changeSet uint64

	mutex            sync.Mutex
	capacity         int
	durableChangeSet uint64
	residents        []*atomic.Pointer[tile] // The parent's pointer to each resident tile.
	clockIndex       int
}

// NewPool returns a pool that grows on demand up to capacityBytes.
func NewPool(capacityBytes int64) *Pool {
	return &Pool{changeSet: 1, capacity: int(max(1, capacityBytes/bottomTileBytes))}
}

// EndChangeSet is called by the writer after it has collected the changes of every tree. Once they are
// durable, it passes the result to MarkDurable.
func (pool *Pool) EndChangeSet() (endedChangeSet uint64) {
	pool.changeSet++
	return pool.changeSet - 1
}

// MarkDurable allows the eviction of tiles that were last modified in or before changeSet.
func (pool *Pool) MarkDurable(changeSet uint64) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.durableChangeSet = changeSet
}

func (pool *Pool) attachTile(pointer *atomic.Pointer[tile], loaded *tile) {
	const maxClockSteps = 64
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for step := 0; step < maxClockSteps && len(pool.residents) >= pool.capacity; step++ {
		pool.clockIndex = (pool.clockIndex + 1) % len(pool.residents)
		victim := pool.residents[pool.clockIndex].Load()
		if victim.modifiedChangeSet > pool.durableChangeSet {
			continue
		}
		if victim.isReferenced.Swap(false) {
			continue
		}
		victim.isEvicted = true
		pool.residents[pool.clockIndex].Store(nil)
		last := len(pool.residents) - 1
		pool.residents[pool.clockIndex] = pool.residents[last]
		pool.residents = pool.residents[:last]
	}
	pointer.Store(loaded)
	pool.residents = append(pool.residents, pointer)
}

// pinTile keeps a tile resident for modification. It fails if the tile was just evicted.
func (pool *Pool) pinTile(modified *tile) (isPinned bool) {
	if modified.modifiedChangeSet == pool.changeSet {
		return true
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if !modified.isEvicted {
		modified.modifiedChangeSet = pool.changeSet
	}
	return !modified.isEvicted
}
