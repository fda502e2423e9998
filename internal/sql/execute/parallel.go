package execute

import (
	"context"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// A pipeline is a scan with the filters, projections and joins that its rows pass through. A long scan splits its
// remaining range into partitions. Workers run the pipeline on those and reduce its rows to batches, which the statement's
// goroutine merges in index order. Rows, warnings and errors are therefore those of a serial scan.
// journal/scans.md has the gains.

const (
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
	// isAlmostDone is nil, or reports whether the consumer will stop before workers could pay off.
	isAlmostDone func() bool
}

// buildPipeline is build for an input whose rows may be computed in parallel.
func (executor *executor) buildPipeline(input plan.Node, emit func() error) func() error {
	return executor.buildLimitedPipeline(input, emit, nil)
}

// buildLimitedPipeline is buildPipeline with parallelPipeline.isAlmostDone.
func (executor *executor) buildLimitedPipeline(input plan.Node, emit func() error, isAlmostDone func() bool) func() error {
	newBatch := func(worker *worker) batch { return executor.newRowBatch(worker, input, emit) }
	return executor.buildWithWorkers(parallelPipeline{input, input, newBatch, isAlmostDone}, emit)
}

// buildReducedPipeline is buildPipeline for the input of consumer, which has its own kind of batch.
func (executor *executor) buildReducedPipeline(consumer plan.Node, emit func() error, newBatch func(*worker) batch) func() error {
	return executor.buildWithWorkers(parallelPipeline{consumer.GetParts().Inputs[0], consumer, newBatch, nil}, emit)
}

func (executor *executor) buildWithWorkers(pipeline parallelPipeline, emit func() error) func() error {
	if executor.worker == nil {
		executor.registerScans(&pipeline, pipeline.root)
	}
	return executor.build(pipeline.root, emit)
}

// registerScans lets the first scan of the pipeline split, and also those of its inner joins, in case the first has few rows.
func (executor *executor) registerScans(pipeline *parallelPipeline, node plan.Node) {
	switch node := node.(type) {
	case *plan.Scan:
		if node.HasOneIndex() {
			executor.drivingScans[node] = pipeline
		}
	case *plan.Filter, *plan.Project:
		executor.registerScans(pipeline, node.GetParts().Inputs[0])
	case *plan.Join:
		executor.registerScans(pipeline, node.Left)
		if scan, isScan := node.Right.(*plan.Scan); isScan && !node.IsOuter {
			executor.registerScans(pipeline, scan)
		}
	}
}

// isSafeFor reports whether workers may run the pipeline of scan. They cannot use the session, and cannot record reads.
func (pipeline *parallelPipeline) isSafeFor(scan *scanOperator) bool {
	isSafe := true
	plan.WalkAll(pipeline.reducer, func(node plan.Node, parts plan.Parts) {
		isSafe = isSafe && !slices.ContainsFunc(parts.Expressions, (*scalar.Expr).IsVolatile)
		switch node := node.(type) {
		case *plan.VirtualScan, *plan.IterationScan:
			isSafe = false
		case *plan.Scan:
			isSafe = isSafe && (node == scan.node || node.Table.AsOf != nil || scan.transaction.IsReadOnly()) && !scan.locksScannedRows(node.Table)
		}
	})
	return isSafe
}

func (pipeline *parallelPipeline) mergePartitions(scan *scanOperator, reader *txn.Transaction, partitions []partition, workerCount int) error {
	scan.splitCount++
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
		started.workerCount = workerCount
		running.Go(func() { started.processPartitions(queue) })
	}
	queuedCount := 0
	for index := range partitions {
		for ; queuedCount < min(index+openPartitionsPerWorker*workerCount, len(partitions)); queuedCount++ {
			queue <- &partitions[queuedCount]
		}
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
