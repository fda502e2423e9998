package replay

import (
	"cmp"
	"context"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// pipelineWorkerCount allows one worker for each serial stage and three for preparing.
	pipelineWorkerCount = 6
	// maxPipelineLength and maxPipelineBytes bound the batches that have been read but not committed.
	// Prepared batches leave the CPU cache and their rows become outdated, so only a slow disk extends usualPipelineLength.
	maxPipelineLength, usualPipelineLength = 128, 12
	maxPipelineBytes                       = 32 << 20
	// maxUncommittedCount bounds the executed batches among them. A lookup may search each of those.
	maxUncommittedCount = 4
	// catchUpLength is the number of waiting batches from which throughput matters more than latency.
	catchUpLength = 8
)

// BatchSource waits for the batch at height and returns it with the membership in force at that height.
// A nil batch ends the ledger. Calls do not overlap, and their heights are consecutive.
type BatchSource func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error)

// Run applies the batches of source, from the store's height plus 1, until ctx or source ends. It calls
// onApplied for each batch while that batch is the store's newest; onApplied must not wait for a sync point.
// Errors are as for Apply.
//
// A batch is read, prepared, executed and committed. Several batches are prepared at once, and each other
// stage handles one at a time. An early batch is prepared and executed before it is read.
func (replayer *Replayer) Run(ctx context.Context, source BatchSource, onApplied func(*proof.Batch, *Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	next := replayer.store.Height() + 1
	stages := &pipeline{replayer: replayer, source: source, onApplied: onApplied, cancel: cancel}
	stages.taskAvailable.L, stages.stageEnded.L = &stages.mutex, &stages.mutex
	stages.reading.height, stages.executing.height, stages.committing.height = next, next, next
	replayer.pipeline.Store(stages)
	defer replayer.pipeline.Store(nil)
	var workers sync.WaitGroup
	for range pipelineWorkerCount {
		workers.Go(func() { stages.runWorker(ctx) })
	}
	workers.Wait()
	stages.mutex.Lock()
	defer stages.mutex.Unlock()
	stages.rewind()
	return stages.err
}

// pipeline schedules the stages of Run. No stage has a goroutine of its own: a worker takes the latest stage
// that can run. So a lone batch passes all stages without a handoff, and on a busy node no batch waits for a
// goroutine that is still in a run queue.
type pipeline struct {
	replayer  *Replayer
	source    BatchSource
	onApplied func(*proof.Batch, *Result) error
	cancel    context.CancelFunc

	// mutex guards the fields below. The methods require it, and release it while they work.
	mutex                          sync.Mutex
	taskAvailable, stageEnded      sync.Cond
	reading, executing, committing serialStage
	// batches is indexed by height modulo its length. Those from reading.height on are early.
	batches                       [maxPipelineLength]*openBatch
	byteCount                     int
	isSourceDone, hasCommitFailed bool
	// lastExecuted is the header at executing.height - 1, or nil. No batch below firstEarlyHeight is executed early.
	lastExecuted     *proof.Header
	firstEarlyHeight proof.Height
	// witnessesAdded is the last witnessTurn.own, or nil.
	witnessesAdded chan struct{}
	// err stops reading and executing. Executed batches of the ledger are still committed, because aborting their
	// writes would fail a store that is intact.
	err error
}

// serialStage is a stage that handles one batch at a time.
type serialStage struct {
	height    proof.Height // Of the running or else the next batch.
	isRunning bool
}

func (stages *pipeline) getBatch(stage *serialStage) *openBatch {
	return stages.batches[stage.height%maxPipelineLength]
}

func (stages *pipeline) canCommit() bool {
	return !stages.committing.isRunning && stages.committing.height < min(stages.executing.height, stages.reading.height) &&
		!stages.getBatch(&stages.committing).isHashing
}

func (stages *pipeline) canExecute() bool {
	batch := stages.getBatch(&stages.executing)
	return !stages.executing.isRunning && stages.err == nil && batch != nil && batch.prepared != nil &&
		stages.executing.height-stages.committing.height < maxUncommittedCount &&
		(stages.executing.height < stages.reading.height || stages.canExecuteEarly(batch))
}

func (stages *pipeline) canExecuteLargeBatch() bool {
	return stages.canExecute() && stages.getBatch(&stages.executing).countBytes() >= stages.replayer.options.MinOverlapBytes
}

func (stages *pipeline) canRead() bool {
	maxLength := proof.Height(usualPipelineLength)
	if stages.replayer.loadingCount.Load() > 0 || stages.replayer.speculator.hasColdTables.Load() {
		maxLength = maxPipelineLength
	}
	return !stages.reading.isRunning && !stages.isStopping() &&
		stages.reading.height-stages.committing.height < maxLength && stages.byteCount < maxPipelineBytes
}

func (stages *pipeline) isStopping() bool { return stages.err != nil || stages.isSourceDone }

func (stages *pipeline) isFinished() bool {
	if stages.err != nil {
		return true // The worker that runs a stage also commits what remains.
	}
	return stages.isSourceDone && stages.committing.height == stages.reading.height
}

func (stages *pipeline) runWorker(ctx context.Context) {
	stages.mutex.Lock()
	defer stages.mutex.Unlock()
	for {
		switch {
		// Far behind, a worker keeps executing, which has its data in the CPU cache, and another one commits.
		case stages.canCommit() && (stages.reading.height < stages.executing.height+catchUpLength || !stages.canExecuteLargeBatch()):
			stages.commitBatch()
		case stages.canExecute():
			stages.executeBatch()
		case stages.findUnpreparedBatch() != nil:
			stages.prepareBatch(stages.findUnpreparedBatch())
		case stages.canRead():
			stages.readBatch(ctx)
		case stages.isFinished():
			stages.taskAvailable.Broadcast()
			return
		default:
			stages.taskAvailable.Wait()
		}
	}
}

// runStage runs task without the mutex, and advances stage unless task fails.
func (stages *pipeline) runStage(stage *serialStage, task func() error) {
	stage.isRunning = true
	stages.unlockAndShareWork()
	err := task()
	stages.mutex.Lock()
	stage.isRunning = false
	if err == nil {
		stage.height++
	}
	stages.recordError(err)
	stages.stageEnded.Broadcast()
}

func (stages *pipeline) recordError(err error) {
	stages.err = cmp.Or(stages.err, err)
	if err != nil {
		stages.cancel()
		stages.discardEarlyBatches()
	}
}

// unlockAndShareWork wakes a worker if there is a task that is worth it. A commit always is, because
// execution may wait for it.
func (stages *pipeline) unlockAndShareWork() {
	hasTask := stages.canCommit() || stages.canExecuteLargeBatch() || stages.canRead() || stages.findUnpreparedBatch() != nil
	stages.mutex.Unlock()
	if hasTask {
		stages.taskAvailable.Signal()
	}
}

func (stages *pipeline) readBatch(ctx context.Context) {
	var batch *proof.Batch
	var membership *proof.Membership
	height := stages.reading.height
	stages.reading.isRunning = true
	stages.unlockAndShareWork()
	err := ctx.Err()
	if err == nil {
		batch, membership, err = stages.source(ctx, height)
	}
	stages.mutex.Lock()
	if stages.recordError(err); stages.err != nil || batch == nil {
		stages.isSourceDone = true
		stages.discardEarlyBatches()
		return
	}
	wasEarly := stages.confirmEarlyBatch(batch, membership)
	stages.reading, stages.byteCount = serialStage{height: height + 1}, stages.byteCount+len(batch.Encoded)
	if !wasEarly {
		read := &openBatch{batch: batch, membership: membership}
		stages.batches[height%maxPipelineLength] = read
		stages.prepareBatch(read)
	}
}

// prepareBatch uses several goroutines only for a batch that is needed next. Behind a backlog, the
// other workers provide the parallelism.
func (stages *pipeline) prepareBatch(open *openBatch) {
	batch, workerCount := open.batch, stages.replayer.options.WorkerCount
	if batch.Header.Height > stages.executing.height+1 {
		workerCount = 1
	}
	open.hasBegunPreparing = true
	turn := stages.takeWitnessTurn(batch)
	stages.unlockAndShareWork()
	witnessWaits := turn.addWitnesses(stages.replayer, batch, open.membership)
	prepared := stages.replayer.prepareBatch(batch, open.membership, workerCount)
	prepared.witnessWaits = witnessWaits
	stages.mutex.Lock()
	open.prepared = prepared
}

func (stages *pipeline) executeBatch() {
	batch := stages.getBatch(&stages.executing)
	batch.isTentative, stages.lastExecuted = stages.executing.height >= stages.reading.height, &batch.batch.Header
	stages.runStage(&stages.executing, func() error { return stages.replayer.executeBatch(batch) })
	if batch.batch.Header.Height >= stages.reading.height && !batch.isDiscarded && stages.err == nil {
		stages.hashResults(batch)
	}
}

func (stages *pipeline) commitBatch() {
	batch, hasFailed := stages.getBatch(&stages.committing), stages.hasCommitFailed
	stages.batches[stages.committing.height%maxPipelineLength] = nil
	var err error
	stages.runStage(&stages.committing, func() error {
		if err = batch.commit(); err == nil && !hasFailed {
			batch.result.WasPreparedEarly, batch.result.WasExecutedEarly = batch.wasEarly, batch.isTentative
			err = stages.onApplied(batch.batch, batch.result)
		}
		return nil // The batch has ended either way.
	})
	stages.byteCount, stages.hasCommitFailed = stages.byteCount-batch.countBytes(), hasFailed || err != nil
	stages.recordError(err)
}
