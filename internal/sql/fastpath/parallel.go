package fastpath

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A long scan of a query's first table splits its remaining range into partitions. Workers reduce each
// partition to its groups or its needed rows, and the statement's goroutine merges those in index order.
// The result is therefore that of a serial scan, including the order of ties. journal/scans.md has the gains.

const (
	// A scan first tries to split after this many rows, and again whenever its length has grown by
	// splitRetryFactor. A range waits longer, because sampling is wasted on a small part of the table.
	fullScanSplitRowCount, rangeSplitRowCount = 4096, 32768
	splitRetryFactor                          = 4

	minPartitionRowCount = 4096
	// partitionsPerWorker evens out the unequal sizes of sampled partitions.
	partitionsPerWorker = 4
	sampleSize          = 256
)

// partition is a range of the first table's index.
type partition struct {
	lower, upper []byte
	// result and err are set before done is closed.
	result *execution
	err    error
	done   chan struct{}
	// isAwaited keeps the partition's worker from pausing, so a busy node still scans at the serial speed.
	isAwaited atomic.Bool
}

// allowsParallelScan requires one forward range, and outputs that workers can compute without the session.
func (query *selectPlan) allowsParallelScan() bool {
	return !query.isReverse && len(query.accesses[0].list.values) == 0 &&
		(query.isGrouped() || !slices.ContainsFunc(query.outputs, func(selected output) bool { return selected.compute != nil }))
}

// scanInParallel continues a scan that has read scannedCount rows. It returns the lower bound of the part of
// remainder that is left to the caller, or nil if none is.
//
// A partition fails if it holds too many rows, or on any other error. The caller then continues serially from
// there, and so gets an error only where a serial scan would.
func (query *selectPlan) scanInParallel(execution *execution, remainder state.Range, scannedCount int) (lower []byte, _ error) {
	// Merging is serial, so it must be a small part of the work.
	if query.countRetainedRows(execution) > scannedCount/3 || len(query.accesses) > 1 && !execution.writer.Transaction.IsReadOnly() {
		return remainder.Lower, nil
	}
	workerCount := execution.workers.acquireWorkers()
	if workerCount == 0 {
		return remainder.Lower, nil
	}
	first := query.accesses[0]
	partitions, err := splitRange(execution.writer.Transaction.Snapshot(), first.Schema, remainder, partitionsPerWorker*workerCount)
	var reader *txn.Transaction
	if len(partitions) > 1 {
		reader, err = execution.writer.Transaction.DelegateScan(first.Schema, remainder, first.columns)
	}
	if reader == nil {
		execution.workers.releaseWorkers(workerCount)
		return remainder.Lower, err
	}
	defer query.startWorkers(execution, reader, partitions, workerCount)()
	for index := range partitions {
		merged := &partitions[index]
		merged.isAwaited.Store(true)
		if <-merged.done; merged.err != nil {
			return merged.lower, execution.ctx.Err()
		}
		if err := query.mergePartition(execution, merged.result); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// countRetainedRows returns the number of groups or rows that the scan has produced so far.
func (query *selectPlan) countRetainedRows(execution *execution) int {
	if query.isGrouped() {
		return len(execution.groups.offsetsByKey)
	}
	return len(execution.sorter.entries) + int(execution.result.rowCount) + int(min(execution.offset, math.MaxInt32))
}

// splitRange returns at most maxCount partitions that cover bounds in ascending order, or none if bounds has few rows.
func splitRange(snapshot *state.Snapshot, schema *table.Schema, bounds state.Range, maxCount int) ([]partition, error) {
	if snapshot.RowCount(schema.ID) < fullScanSplitRowCount+2*minPartitionRowCount {
		return nil, nil
	}
	entries, rowCount, err := snapshot.SampleEntries(schema, bounds, sampleSize)
	keys := slices.Concat([][]byte{bounds.Lower}, entries, [][]byte{bounds.Upper})
	partitions := make([]partition, min(uint64(min(maxCount, len(keys)-1)), rowCount/minPartitionRowCount))
	getKey := func(index int) []byte { return keys[index*(len(keys)-1)/len(partitions)] }
	for index := range partitions {
		partitions[index] = partition{lower: getKey(index), upper: getKey(index + 1), done: make(chan struct{})}
	}
	return partitions, err
}

// startWorkers completes each partition, and releases each worker when it has none left.
// The returned function stops the workers, waits for them and releases the results' memory.
func (query *selectPlan) startWorkers(parent *execution, reader *txn.Transaction, partitions []partition, workerCount int) (stopWorkers func()) {
	ctx, cancel := context.WithCancel(parent.ctx)
	budget := parent.session.NewMemoryBudget()
	budget.Limit /= 2 * int64(len(partitions))
	var running sync.WaitGroup
	var claimedCount atomic.Int64
	for range workerCount {
		running.Go(func() {
			defer parent.workers.releaseWorkers(1)
			var lookups rowBuffer
			for index := claimedCount.Add(1) - 1; index < int64(len(partitions)); index = claimedCount.Add(1) - 1 {
				claimed := &partitions[index]
				claimed.result = &execution{
					ctx: ctx, writer: dml.Writer{Transaction: reader}, memory: budget, keptCount: parent.keptCount,
					evaluator: expr.Evaluator{Row: make([]table.Value, len(parent.evaluator.Row)), Parameters: parent.evaluator.Parameters},
					values:    make([]table.Value, len(query.outputs)), lookups: lookups, partition: claimed,
				}
				claimed.err = query.reducePartition(claimed.result)
				lookups = claimed.result.lookups
				close(claimed.done)
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
		for index := range partitions {
			partitions[index].result.memory.Reset()
		}
	}
}

// reducePartition returns a panic as an error. The serial scan then repeats it on the statement's
// goroutine, where it ends one connection instead of the node.
func (query *selectPlan) reducePartition(worker *execution) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("scan worker panicked: %v", cause)
		}
	}()
	switch {
	case worker.ctx.Err() != nil:
		return worker.ctx.Err()
	case query.isGrouped():
		return query.accumulateGroups(worker)
	default:
		return query.collectSortedRows(worker)
	}
}

// mergePartition has the effect that scanning the worker's partition would have.
func (query *selectPlan) mergePartition(execution, worker *execution) error {
	if query.isGrouped() {
		return query.mergeGroups(execution, worker.groups.values)
	}
	row := execution.evaluator.Row
	for _, entry := range worker.sorter.entries {
		buffered := worker.sorter.values[entry.offset:]
		for index, key := range query.sortKeys {
			row[key.slot] = buffered[index]
		}
		for index := range query.outputs {
			row[query.outputs[index].slot] = buffered[len(query.sortKeys)+index]
		}
		if err := query.consumeRow(execution); err != nil {
			return err
		}
	}
	return nil
}
