package execute

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Work is measured in rows that a pipeline reads, from any table.
const (
	// A scan first tries to split after firstSplitWork, and again whenever its work has grown by splitRetryFactor.
	firstSplitWork, splitRetryFactor = 4096, 4
	// minSampledRangeWork applies to a range of cheap rows, because sampling is wasted on a small part of the table.
	minSampledRangeWork = 16384
	minPartitionWork    = 4096
	// partitionsPerWorker evens out the unequal sizes of sampled partitions.
	partitionsPerWorker = 8
	sampleSize          = 256
	// A range whose rows each cause minListedRowWork is read ahead to find its split keys, if it has at most maxListedRowCount rows.
	minListedRowWork, maxListedRowCount = 4, 4096
)

// partition is a range of the index of a scan that was split, or of its table's versions.
type partition struct {
	bounds   state.Range
	versions versionRange
	// results is closed after the partition's last batch.
	results chan workerResult
}

// scanRange reads bounds, in parallel once that is worthwhile.
func (pipeline *parallelPipeline) scanRange(scan *scanOperator, bounds state.Range) error {
	for work := firstSplitWork; ; work *= splitRetryFactor {
		initialRowCount, initialSplitCount := scan.rowCount, scan.splitCount
		scan.processedCount = 0
		nextEntry, err := scan.scanRange(bounds, work, false)
		if nextEntry == nil || err != nil {
			return err
		} else if bounds.IsReverse {
			bounds.Upper = table.AppendPrefixEnd(slices.Clip(nextEntry))
		} else {
			bounds.Lower = nextEntry
		}
		split := rangeSplit{scan: scan, bounds: bounds, workPerRow: int(scan.rowCount-initialRowCount) / scan.processedCount, hasInnerSplits: scan.splitCount > initialSplitCount}
		if work < minSampledRangeWork && split.workPerRow < minListedRowWork && !scan.node.Paths[0].IsFullScan() {
			continue
		}
		if isStarted, err := split.scanInParallel(); isStarted || err != nil {
			return err
		}
	}
}

// rangeSplit is an attempt to read the rest of a range in parallel.
type rangeSplit struct {
	scan       *scanOperator
	bounds     state.Range
	workPerRow int
	// hasInnerSplits says that a later scan of the pipeline can split instead.
	hasInnerSplits bool
}

// scanInParallel reads all of the range, or nothing.
func (split rangeSplit) scanInParallel() (isStarted bool, _ error) {
	scan := split.scan
	if split.countPartitions(scan.reader.Snapshot().RowCount(scan.schema.ID)) < 3 {
		return false, nil
	}
	return scan.splitScan(func(workerCount int) (bool, error) {
		partitions, err := split.listPartitions(partitionsPerWorker * workerCount)
		if len(partitions) < 2 || len(partitions) < workerCount && split.hasInnerSplits || err != nil {
			return false, err
		}
		reader, err := scan.reader.DelegateScan(scan.schema, split.bounds, scan.filter.columns)
		if reader == nil {
			return false, err
		}
		return true, scan.pipeline.mergePartitions(scan, reader, partitions, min(workerCount, len(partitions)))
	})
}

// splitScan calls run if the pipeline of scan can have at least two workers.
func (scan *scanOperator) splitScan(run func(workerCount int) (isStarted bool, _ error)) (isStarted bool, _ error) {
	if isAlmostDone := scan.pipeline.isAlmostDone; scan.shared.IsSerial || isAlmostDone != nil && isAlmostDone() || !scan.pipeline.isSafeFor(scan) {
		return false, nil
	}
	workerCount := scanWorkers.acquireWorkers()
	defer scanWorkers.releaseWorkers(workerCount)
	for ; workerCount > 1; workerCount /= 2 {
		if err := scan.shared.memory.grow(workerCount * workerMemorySize); err == nil {
			break
		}
	}
	if workerCount < 2 {
		return false, nil
	}
	defer scan.shared.memory.shrink(workerCount * workerMemorySize)
	return run(workerCount)
}

func (split rangeSplit) countPartitions(rowCount uint64) int {
	return int(rowCount) / max(minPartitionWork/split.workPerRow, 1)
}

// listPartitions returns at most maxCount partitions that cover the range in the order of the scan, or none if it has few rows.
func (split rangeSplit) listPartitions(maxCount int) ([]partition, error) {
	entries, rowCount, err := split.findInnerEntries()
	keys := slices.Concat([][]byte{split.bounds.Lower}, entries, [][]byte{split.bounds.Upper})
	partitions := make([]partition, min(maxCount, len(keys)-1, split.countPartitions(rowCount)))
	getKey := func(index int) []byte { return keys[index*(len(keys)-1)/len(partitions)] }
	for index := range partitions {
		partitions[index].bounds = state.Range{Index: split.bounds.Index, Lower: getKey(index), Upper: getKey(index + 1), IsReverse: split.bounds.IsReverse}
		partitions[index].results = make(chan workerResult, maxQueuedBatchCount)
	}
	if split.bounds.IsReverse {
		slices.Reverse(partitions)
	}
	return partitions, err
}

// findInnerEntries returns all index entries after the lowest, or a sample of them, in ascending order, and the estimated number of rows.
func (split rangeSplit) findInnerEntries() (entries [][]byte, rowCount uint64, _ error) {
	snapshot, schema := split.scan.reader.Snapshot(), split.scan.schema
	split.bounds.IsReverse = false
	if split.workPerRow >= minListedRowWork && (!split.scan.node.Paths[0].IsFullScan() || snapshot.RowCount(schema.ID) <= maxListedRowCount) {
		iterator := snapshot.Scan(schema.ID, split.bounds)
		defer iterator.Close()
		for len(entries) <= maxListedRowCount && iterator.Next() {
			entries = append(entries, iterator.Key())
		}
		if len(entries) <= maxListedRowCount {
			return entries[min(len(entries), 1):], uint64(len(entries)), iterator.Err()
		}
	}
	return snapshot.SampleEntries(schema, split.bounds, sampleSize)
}
