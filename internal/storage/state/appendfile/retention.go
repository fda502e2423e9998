package appendfile

import "sync"

// retention decides how long flushed blocks stay in the tails of their files. Recent data is read the most,
// and a tail is cheaper than the cache, both to search and for the garbage collector to mark. A block that
// leaves its tail enters the cache only if it is read again.
type retention struct {
	maxBlockCount uint64

	mutex      sync.Mutex
	blockCount uint64
	flushes    []retainedFlush // Oldest first.
}

// retainedFlush stands for the blockCount blocks of file before endIndex.
type retainedFlush struct {
	file                 *File
	endIndex, blockCount uint64
}

// addFlush drops the oldest blocks if there are too many. It drops an eighth at a time, because each file
// must copy its remaining tail.
func (retained *retention) addFlush(added retainedFlush) {
	retained.mutex.Lock()
	defer retained.mutex.Unlock()
	retained.flushes = append(retained.flushes, added)
	retained.blockCount += added.blockCount
	if retained.blockCount <= retained.maxBlockCount {
		return
	}
	endIndexes := map[*File]uint64{}
	for retained.blockCount > retained.maxBlockCount/8*7 {
		oldest := retained.flushes[0]
		retained.flushes, retained.blockCount = retained.flushes[1:], retained.blockCount-oldest.blockCount
		endIndexes[oldest.file] = oldest.endIndex
	}
	for file, endIndex := range endIndexes {
		file.dropBlocksBelow(endIndex)
	}
}
