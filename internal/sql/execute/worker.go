package execute

import (
	"context"
	"fmt"
	"math"
	"runtime/debug"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// maxBatchWarningCount is the number of warnings at which a worker sends its batch.
const maxBatchWarningCount = 1024

// workerResult is a batch with the warnings of its rows, and the error or panic that follows them.
type workerResult struct {
	batch      batch
	warnings   []sqlerror.Error
	err        error
	panicValue any
}

// merge repeats a worker's panic on the statement's goroutine, where it ends one connection instead of the node.
func (result *workerResult) merge(ctx *scalar.Context) error {
	if result.panicValue != nil {
		panic(result.panicValue)
	}
	for index := 0; index < len(result.warnings) && ctx.AddWarning != nil; index++ {
		ctx.AddWarning(result.warnings[index].Code, result.warnings[index].Message)
	}
	if err := result.batch.merge(); err != nil {
		return err
	}
	return result.err
}

// worker runs its own copy of a pipeline's operators.
type worker struct {
	*executor
	// origin is the scan that was split. The fields that the worker reads do not change while it runs.
	origin    *scanOperator
	reader    *txn.Transaction
	partition *partition
	result    workerResult
	// workerCount includes the other workers of origin.
	workerCount int
}

// newWorker must be called on the goroutine of origin. reader reads the table of origin.
func newWorker(ctx context.Context, origin *scanOperator, reader *txn.Transaction) *worker {
	created := &worker{executor: newExecutor(origin.shared), origin: origin, reader: reader}
	statement := origin.statement
	statement.Cancel, statement.AddWarning = ctx, created.addWarning
	created.worker = created
	created.begin(statement, origin.transaction)
	copy(created.ctx.Row, origin.ctx.Row)
	return created
}

func (worker *worker) processPartitions(queue <-chan *partition) {
	defer worker.end()
	defer worker.closeIterators()
	var runPipeline func() error
	for claimed := range queue {
		worker.processPartition(claimed, func() error {
			if runPipeline == nil {
				worker.drivingScans[worker.origin.node] = worker.origin.pipeline
				runPipeline = worker.build(worker.origin.pipeline.root, worker.consumeRow)
			}
			return runPipeline()
		})
	}
}

func (worker *worker) processPartition(claimed *partition, runPipeline func() error) {
	defer close(claimed.results)
	defer func() {
		if cause := recover(); cause != nil {
			worker.result.panicValue = fmt.Sprintf("scan worker: %v\n%s", cause, debug.Stack())
		}
		worker.sendResult()
	}()
	worker.partition = claimed
	if worker.result.batch == nil {
		worker.result.batch = worker.origin.pipeline.newBatch(worker)
	}
	worker.result.err = runPipeline()
}

// scanPartition runs in place of the worker's copy of the driving scan.
func (worker *worker) scanPartition(scan *scanOperator) error {
	scan.reader, scan.index, scan.filter = worker.reader, worker.origin.index, worker.origin.filter
	if versions := worker.origin.versions; versions != nil {
		return scan.scanVersions(versions, worker.partition.versions, worker.workerCount)
	}
	_, err := scan.scanRange(worker.partition.bounds, math.MaxInt, false)
	return err
}

func (worker *worker) consumeRow() error {
	err := worker.result.batch.consumeRow()
	if err == nil && worker.result.batch.getSize() >= maxBatchSize {
		worker.sendResult()
	}
	return err
}

// addWarning can be called while the batch consumes a row, so it sends warnings without the batch.
func (worker *worker) addWarning(code sqlerror.Code, message string) {
	worker.result.warnings = append(worker.result.warnings, sqlerror.Error{Code: code, Message: message})
	if len(worker.result.warnings) == maxBatchWarningCount {
		current := worker.result.batch
		worker.result.batch = worker.origin.pipeline.newBatch(worker)
		worker.sendResult()
		worker.result.batch = current
	}
}

func (worker *worker) sendResult() {
	select {
	case worker.partition.results <- worker.result:
	case <-worker.statement.Cancel.Done():
	}
	worker.result = workerResult{batch: worker.origin.pipeline.newBatch(worker)}
}
