package replay

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof"
)

// prepareWorkerCount is the number of batches that are prepared concurrently.
const prepareWorkerCount = 4

// BatchSource waits for the batch at height and returns it with the membership in force at that height.
// A nil batch ends the ledger. Calls do not overlap, and their heights are consecutive.
type BatchSource func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error)

// Run applies the batches of source, from the store's height plus 1, until ctx or source ends. It calls
// onApplied for each batch while that batch is the store's newest; onApplied must not wait for a sync point.
// Errors are as for Apply.
//
// A batch passes three stages: it is prepared, executed and committed. Several batches are prepared at
// once. If the next batch is waiting when one has been executed, it is executed during that one's commit.
func (replayer *Replayer) Run(ctx context.Context, source BatchSource, onApplied func(*proof.Batch, *Result) error) error {
	group, ctx := errgroup.WithContext(ctx)
	stages := &pipeline{replayer: replayer, wakeups: make(chan struct{}, 1), executionErrors: make(chan error, 1)}
	for worker := range prepareWorkerCount {
		stages.nextHeights[worker], stages.outputs[worker] = make(chan proof.Height, 1), make(chan *Prepared, 1)
	}
	stages.nextHeights[0] <- replayer.store.Height() + 1
	for worker := range prepareWorkerCount {
		group.Go(func() error { return stages.prepareBatches(ctx, source, worker) })
	}
	group.Go(stages.executeOfferedBatches)
	group.Go(func() error {
		defer close(stages.wakeups)
		return stages.applyBatches(ctx, onApplied)
	})
	return group.Wait()
}

// pipeline connects the goroutines of Run.
type pipeline struct {
	replayer *Replayer

	// The prepare workers call the source in turn, so receiving from them in turn restores the order.
	nextHeights [prepareWorkerCount]chan proof.Height
	outputs     [prepareWorkerCount]chan *Prepared
	nextWorker  int

	// offered is a batch to execute. Whichever goroutine takes it first does so: on a busy node, the
	// committing goroutine must not wait for a worker that is still in a run queue.
	offered         atomic.Pointer[openBatch]
	wakeups         chan struct{}
	executionErrors chan error
}

func (stages *pipeline) prepareBatches(ctx context.Context, source BatchSource, worker int) error {
	successor := stages.nextHeights[(worker+1)%prepareWorkerCount]
	defer close(successor)
	defer close(stages.outputs[worker])
	for height := range stages.nextHeights[worker] {
		if err := ctx.Err(); err != nil {
			return err
		}
		batch, membership, err := source(ctx, height)
		if err != nil || batch == nil {
			return err
		}
		successor <- height + 1
		select {
		case stages.outputs[worker] <- stages.prepareBatch(batch, membership):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// prepareBatch uses several goroutines only for a batch that is needed next. Behind a backlog, the other
// prepare workers provide the parallelism, and there is time to wait for the disk.
func (stages *pipeline) prepareBatch(batch *proof.Batch, membership *proof.Membership) *Prepared {
	const openBatchCount = 2 // One is being committed and one executed.
	replayer := stages.replayer
	if batch.Header.Height <= replayer.store.Height()+openBatchCount {
		return replayer.Prepare(batch, membership)
	}
	prepared := replayer.prepareBatch(batch, membership, 1)
	replayer.store.PreloadVersions(prepared.visitWriteHints)
	return prepared
}

// receiveBatch returns the next batch, or nil if there will be none.
func (stages *pipeline) receiveBatch() *Prepared {
	prepared := <-stages.outputs[stages.nextWorker]
	stages.nextWorker = (stages.nextWorker + 1) % prepareWorkerCount
	return prepared
}

func (stages *pipeline) executeOfferedBatches() error {
	for range stages.wakeups {
		if batch := stages.offered.Swap(nil); batch != nil {
			stages.executionErrors <- stages.replayer.executeBatch(batch)
		}
	}
	return nil
}

func (stages *pipeline) applyBatches(ctx context.Context, onApplied func(*proof.Batch, *Result) error) error {
	for ctx.Err() == nil {
		prepared := stages.receiveBatch()
		if prepared == nil {
			return nil
		}
		writer, err := stages.replayer.store.Begin()
		if err != nil {
			return wrapBatchError(prepared, err)
		}
		batch := &openBatch{prepared: prepared, writer: writer}
		for err = stages.replayer.executeBatch(batch); err == nil && batch != nil; {
			batch, err = stages.commitAndExecuteNext(ctx, batch, onApplied)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// commitAndExecuteNext commits an executed batch. If the next one is prepared, it returns that, executed.
func (stages *pipeline) commitAndExecuteNext(ctx context.Context, batch *openBatch, onApplied func(*proof.Batch, *Result) error) (next *openBatch, err error) {
	if len(stages.outputs[stages.nextWorker]) > 0 && ctx.Err() == nil {
		next = &openBatch{prepared: stages.receiveBatch(), writer: batch.writer.BeginNext()}
		stages.offered.Store(next)
		if min(len(batch.prepared.Batch.Encoded), len(next.prepared.Batch.Encoded)) >= stages.replayer.minOverlapBytes && len(stages.wakeups) == 0 {
			stages.wakeups <- struct{}{}
		}
	}
	result, err := batch.commit()
	if err == nil {
		err = onApplied(batch.prepared.Batch, result)
	}
	if next == nil {
		return nil, err
	}
	var executionErr error
	if stages.offered.Swap(nil) != nil {
		executionErr = stages.replayer.executeBatch(next)
	} else {
		executionErr = <-stages.executionErrors
	}
	if err != nil && executionErr == nil {
		// Queued writes cannot be undone, and aborting them would fail a store that is intact.
		_, executionErr = next.commit()
	}
	return next, cmp.Or(err, executionErr)
}
