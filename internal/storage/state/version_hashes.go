package state

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// maxJointWriteCount bounds the writes whose hashes one goroutine computes together. A larger batch hashes its tables in parallel.
const maxJointWriteCount = 2048

// versionHashes holds what can be hashed of a table's queued writes without its version log.
type versionHashes struct {
	isComputed bool
	firstIndex uint64
	leaves     []proof.Hash
	// subtreeRoots follows recordlog.ListSubtrees.
	subtreeRoots []proof.Hash
	encoded      []byte
}

// HashResults does the hashing of Commit that needs no earlier batch. It may be called once, between Seal and Commit, and changes nothing in the store.
func (writer *Writer) HashResults(outcomes []proof.Outcome) {
	buffers := writer.buffers
	buffers.record.leaf.OutcomesRoot, writer.hasHashedResults = proof.ComputeOutcomesRoot(outcomes), true
	if buffers.countWrites() <= maxJointWriteCount {
		hashWrites(buffers.usedTables...)
	}
}

func (buffers *batchBuffers) countWrites() (count int) {
	for _, batch := range buffers.usedTables {
		count += len(batch.writes)
	}
	return count
}

func hashWrites(batches ...*tableBatch) {
	queue := merkle.AcquireQueue()
	defer queue.Release()
	for _, batch := range batches {
		batch.queueLeaves(queue)
	}
	queue.Flush()
	for _, batch := range batches {
		hashes := &batch.hashes
		hashes.subtreeRoots, hashes.isComputed = slices.Grow(hashes.subtreeRoots[:0], len(hashes.leaves)), true
		leaves := hashes.leaves
		for width := range recordlog.ListSubtrees(hashes.firstIndex, len(leaves)) {
			hashes.subtreeRoots = append(hashes.subtreeRoots, proof.Hash{})
			queue.AddTree(&hashes.subtreeRoots[len(hashes.subtreeRoots)-1], leaves[:width])
			leaves = leaves[width:]
		}
	}
}

func (batch *tableBatch) queueLeaves(queue *merkle.Queue) {
	const prefetchDistance, maxPrefetchedRowBytes = 2, 256
	hashes, writes := &batch.hashes, batch.writes
	hashes.leaves = slices.Grow(hashes.leaves[:0], len(writes))
	for index := range writes {
		ahead := &writes[min(index+prefetchDistance, len(writes)-1)].version
		cpucache.PrefetchBytes(ahead.Key)
		cpucache.PrefetchBytes(ahead.Row[:min(len(ahead.Row), maxPrefetchedRowBytes)])
		if writes[index].isBackfill() {
			continue
		}
		version := &writes[index].version
		if len(hashes.leaves) == 0 {
			hashes.firstIndex = uint64(version.Index)
		}
		hashes.leaves = hashes.leaves[:len(hashes.leaves)+1]
		hashes.encoded = version.Append(hashes.encoded[:0])
		if leaf := &hashes.leaves[len(hashes.leaves)-1]; version.ValueHashes == nil {
			queue.AddLeaf(leaf, hashes.encoded)
		} else {
			*leaf = proof.HashWithoutLargeValues(hashes.encoded, len(version.Row))
		}
	}
}
