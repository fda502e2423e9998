package lsm

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// maxOverlapDepth bounds the files of level 0 that cover one key, and with them the cost of a read.
const maxOverlapDepth = 32

// waitForCompaction applies backpressure, which Pebble does not do for ingestion. It waits only while a compaction
// is running, so it cannot wait for one that Pebble never starts.
func (db *DB) waitForCompaction() {
	const pollInterval = 50 * time.Millisecond
	for !db.hasFailed.Load() {
		metrics := db.pebble.Metrics()
		// The sublevel count is only an upper bound: a chain of files that each overlap the next has one sublevel per file.
		depth := metrics.Levels[0].Sublevels
		if depth > compactedOverlapDepth {
			if levels, err := db.pebble.SSTables(); err == nil {
				depth = computeOverlapDepth(levels[0])
			}
		}
		db.overlapDepth.Store(depth)
		if depth < maxOverlapDepth || metrics.Compact.NumInProgress == 0 {
			return
		}
		time.Sleep(pollInterval)
	}
}

// computeOverlapDepth returns the largest number of files that cover one key, by which Pebble starts compactions.
func computeOverlapDepth(files []pebble.SSTableInfo) (maxDepth int32) {
	var firstKeys, lastKeys [][]byte
	for _, file := range files {
		firstKeys, lastKeys = append(firstKeys, file.Smallest.UserKey), append(lastKeys, file.Largest.UserKey)
	}
	slices.SortFunc(firstKeys, bytes.Compare)
	slices.SortFunc(lastKeys, bytes.Compare)
	for index, key := range firstKeys {
		endedCount, _ := slices.BinarySearchFunc(lastKeys, key, bytes.Compare)
		maxDepth = max(maxDepth, int32(index+1-endedCount))
	}
	return maxDepth
}
