package execute

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A pipeline is a scan with the filters, projections and joins that its rows pass through. A long scan splits its
// remaining range into partitions. Workers run the pipeline on those and reduce its rows to batches, which the statement's
// goroutine merges in index order. Rows, warnings and errors are therefore those of a serial scan.
// journal/scans.md has the gains.

const (
	// A scan first tries to split after its pipeline has read this many rows, and again whenever that has grown by
	// splitRetryFactor. A range waits longer, because sampling is wasted on a small part of the table.
	fullScanSplitRowCount, rangeSplitRowCount = 4096, 32768
	splitRetryFactor                          = 4

	minPartitionRowCount = 4096
	// partitionsPerWorker evens out the unequal sizes of sampled partitions.
	partitionsPerWorker = 8
	sampleSize          = 256

	// A worker sends a batch once it has maxBatchSize bytes. It waits if its partition has maxQueuedBatchCount unmerged
	// batches, or if there are openPartitionsPerWorker unmerged partitions for each worker.
	maxBatchSize            = 512 << 10
	maxQueuedBatchCount     = 3
	openPartitionsPerWorker = 2
	workerMemorySize        = (openPartitionsPerWorker*maxQueuedBatchCount + 1) * maxBatchSize
)

// batch is a worker's reduction of consecutive rows.
type batch interface {
	// consumeRow adds the worker's current row.
	consumeRow() error
	getSize() int
	// merge runs on the statement's goroutine. It has the effect of passing the rows to the pipeline's consumer.
	merge() error
}

// rowBatch stores the rows as they are.
type rowBatch struct {
	source, target *executor
	rows           rowBuffer
	emit           func() error
}

func (executor *executor) newRowBatch(worker *worker, input plan.Node, emit func() error) *rowBatch {
	return &rowBatch{source: worker.executor, target: executor, rows: rowBuffer{slots: executor.program.liveSlots[input], account: new(memoryAccount)}, emit: emit}
}

func (batch *rowBatch) consumeRow() error { return batch.rows.appendRow(batch.source.ctx.Row) }

func (batch *rowBatch) getSize() int { return batch.rows.account.size }

func (batch *rowBatch) merge() error { return batch.target.emitAll(&batch.rows, batch.emit) }

// parallelPipeline describes a pipeline to the workers.
type parallelPipeline struct {
	root plan.Node
	// reducer is root, or the consumer of root if the workers also evaluate its expressions.
	reducer  plan.Node
	newBatch func(*worker) batch
}

// buildPipeline is build for an input whose rows may be computed in parallel.
func (executor *executor) buildPipeline(input plan.Node, emit func() error) func() error {
	return executor.buildWithWorkers(parallelPipeline{input, input, func(worker *worker) batch { return executor.newRowBatch(worker, input, emit) }}, emit)
}

// buildReducedPipeline is buildPipeline for the input of consumer, which has its own kind of batch.
func (executor *executor) buildReducedPipeline(consumer plan.Node, emit func() error, newBatch func(*worker) batch) func() error {
	return executor.buildWithWorkers(parallelPipeline{consumer.GetParts().Inputs[0], consumer, newBatch}, emit)
}

func (executor *executor) buildWithWorkers(pipeline parallelPipeline, emit func() error) func() error {
	if scan := plan.FindDrivingScan(pipeline.root); scan != nil && !scan.IsReverse && scan.HasOneIndex() && executor.worker == nil {
		executor.drivingScans[scan] = &pipeline
	}
	return executor.build(pipeline.root, emit)
}

// isSafeFor reports whether workers may run the pipeline of scan. They cannot use the session, and cannot record reads.
func (pipeline *parallelPipeline) isSafeFor(scan *scanOperator) bool {
	isSafe := !plan.IsVolatile(pipeline.reducer)
	plan.WalkAll(pipeline.reducer, func(node plan.Node, _ plan.Parts) {
		switch node := node.(type) {
		case *plan.VirtualScan, *plan.IterationScan:
			isSafe = false
		case *plan.Scan:
			isSafe = isSafe && (node == scan.node || node.Table.AsOf != nil || scan.transaction.IsReadOnly())
		}
	})
	return isSafe
}

// scanRange reads bounds, in parallel once that is worthwhile.
func (pipeline *parallelPipeline) scanRange(scan *scanOperator, bounds state.Range) (err error) {
	maxRowCount := rangeSplitRowCount
	if scan.node.Paths[0].IsFullScan() {
		maxRowCount = fullScanSplitRowCount
	}
	for ; ; maxRowCount *= splitRetryFactor {
		scan.processedCount = 0
		bounds.Lower, err = scan.scanRange(bounds, maxRowCount, false)
		if bounds.Lower == nil || err != nil {
			return err
		}
		// A partition needs fewer rows if each leads to reads of other tables.
		partitionRowCount := max(minPartitionRowCount*scan.processedCount/maxRowCount, 1)
		if isStarted, err := pipeline.scanInParallel(scan, bounds, uint64(partitionRowCount)); isStarted || err != nil {
			return err
		}
	}
}

// partition is a range of the driving scan's index.
type partition struct {
	bounds state.Range
	// results is closed after the partition's last batch.
	results chan workerResult
	// isAwaited keeps the partition's worker from pausing, so a busy node still scans at the serial speed.
	isAwaited atomic.Bool
}

// splitRange returns at most maxCount partitions that cover bounds in ascending order, or none if bounds has few rows.
func splitRange(snapshot *state.Snapshot, schema *table.Schema, bounds state.Range, maxCount int, minRowCount uint64) ([]partition, error) {
	entries, rowCount, err := snapshot.SampleEntries(schema, bounds, sampleSize)
	keys := slices.Concat([][]byte{bounds.Lower}, entries, [][]byte{bounds.Upper})
	partitions := make([]partition, min(uint64(min(maxCount, len(keys)-1)), rowCount/minRowCount))
	getKey := func(index int) []byte { return keys[index*(len(keys)-1)/len(partitions)] }
	for index := range partitions {
		partitions[index].bounds = state.Range{Index: bounds.Index, Lower: getKey(index), Upper: getKey(index + 1)}
		partitions[index].results = make(chan workerResult, maxQueuedBatchCount)
	}
	return partitions, err
}

// scanInParallel reads all of bounds, or nothing.
func (pipeline *parallelPipeline) scanInParallel(scan *scanOperator, bounds state.Range, partitionRowCount uint64) (isStarted bool, _ error) {
	snapshot := scan.reader.Snapshot()
	if snapshot.RowCount(scan.schema.ID) < 3*partitionRowCount || !pipeline.isSafeFor(scan) {
		return false, nil
	}
	workerCount := scanWorkers.acquireWorkers()
	defer scanWorkers.releaseWorkers(workerCount)
	for workerCount > 1 && scan.shared.memory.grow(workerCount*workerMemorySize) != nil {
		workerCount /= 2
	}
	if workerCount < 2 {
		return false, nil
	}
	defer scan.shared.memory.shrink(workerCount * workerMemorySize)
	partitions, err := splitRange(snapshot, scan.schema, bounds, partitionsPerWorker*workerCount, partitionRowCount)
	if len(partitions) < 2 || err != nil {
		return false, err
	}
	reader, err := scan.reader.DelegateScan(scan.schema, bounds, scan.filter.columns)
	if reader == nil {
		return false, err
	}
	return true, pipeline.mergePartitions(scan, reader, partitions, min(workerCount, len(partitions)))
}

func (pipeline *parallelPipeline) mergePartitions(scan *scanOperator, reader *txn.Transaction, partitions []partition, workerCount int) error {
	parent := scan.statement.Cancel
	if parent == nil {
		parent = context.Background()
	}
	ctx, cancel := context.WithCancel(parent)
	queue := make(chan *partition, len(partitions))
	var running sync.WaitGroup
	defer running.Wait()
	defer close(queue)
	defer cancel()
	for range workerCount {
		started := newWorker(ctx, scan, reader)
		running.Go(func() { started.processPartitions(queue) })
	}
	queuedCount := 0
	for index := range partitions {
		for ; queuedCount < min(index+openPartitionsPerWorker*workerCount, len(partitions)); queuedCount++ {
			queue <- &partitions[queuedCount]
		}
		partitions[index].isAwaited.Store(true)
		for result := range partitions[index].results {
			if err := result.merge(&scan.ctx); err != nil {
				return err
			}
		}
		if scan.ctx.CheckCanceled() {
			return scan.ctx.Err()
		}
	}
	return nil
}
