package contention

import (
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/proof/table"
)

const shardCount = 64

// pendingWrites indexes the writes of this node's commits that have no outcome yet. It is safe for concurrent use.
type pendingWrites struct {
	shards [shardCount]struct {
		mutex sync.Mutex
		rows  map[rowID][]pendingWrite
	}
}

// pendingWrite is the newest commit that writes exactly columns of a row. Commits end in order, so it stands for the earlier ones.
type pendingWrite struct {
	columns table.ColumnSet
	done    chan struct{}
}

func (pending *pendingWrites) addWrite(id rowID, write pendingWrite) {
	shard := &pending.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.rows == nil {
		shard.rows = map[rowID][]pendingWrite{}
	}
	shard.rows[id] = append(slices.DeleteFunc(shard.rows[id], func(other pendingWrite) bool { return other.columns == write.columns }), write)
}

func (pending *pendingWrites) removeWrites(id rowID, done chan struct{}) {
	shard := &pending.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if remaining := slices.DeleteFunc(shard.rows[id], func(other pendingWrite) bool { return other.done == done }); len(remaining) > 0 {
		shard.rows[id] = remaining
	} else {
		delete(shard.rows, id)
	}
}

// findNewest returns the channel of the newest pending commit that writes one of columns, or nil.
func (pending *pendingWrites) findNewest(id rowID, columns table.ColumnSet) chan struct{} {
	shard := &pending.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for _, write := range slices.Backward(shard.rows[id]) {
		if write.columns.Intersects(columns) {
			return write.done
		}
	}
	return nil
}
