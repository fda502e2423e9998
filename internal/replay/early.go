package replay

import (
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// An early batch has arrived before its checkpoint, so it is only a claim of its sender. The pipeline prepares and executes it, and
// keeps the writes in memory. When the BatchSource returns that height, the batch is confirmed, and only then committed, or it is
// discarded with all later ones. Discarding an executed batch rewinds replay to the store's height, as a restart would.
const (
	// maxEarlyBatchCount is how far above the store's height an early batch is accepted. A node that is further
	// behind gains nothing from it.
	maxEarlyBatchCount = 8
	// defaultRewindPause is about 20 s of a busy ledger. It bounds the time that a lying sender can waste.
	defaultRewindPause = 4096
)

// OfferEarlyBatch hands a running Run a batch that will probably be in the ledger soon. It does not block, and is safe for concurrent use.
func (replayer *Replayer) OfferEarlyBatch(batch *proof.Batch, membership *proof.Membership) {
	stages := replayer.pipeline.Load()
	if stages == nil || batch.CheckLimits(membership.Limits) != nil {
		return
	}
	stages.mutex.Lock()
	height := batch.Header.Height
	if stages.isStopping() || height < stages.reading.height || height >= stages.committing.height+maxEarlyBatchCount || stages.hasBegunExecuting(height) {
		stages.mutex.Unlock()
		return
	}
	stages.batches[height%maxPipelineLength] = &openBatch{batch: batch, membership: membership, verdict: make(chan struct{})}
	stages.unlockAndShareWork()
}

func (stages *pipeline) hasBegunExecuting(height proof.Height) bool {
	return height < stages.executing.height || height == stages.executing.height && stages.executing.isRunning
}

// findUnpreparedBatch returns the first early batch that no worker has taken, or nil.
func (stages *pipeline) findUnpreparedBatch() *openBatch {
	for height := stages.executing.height; height < stages.committing.height+maxEarlyBatchCount && stages.err == nil; height++ {
		if batch := stages.batches[height%maxPipelineLength]; batch != nil && !batch.hasBegunPreparing {
			return batch
		}
	}
	return nil
}

// canExecuteEarly requires that no batch is executing. Commands and changes of the configuration wait for their checkpoint.
func (stages *pipeline) canExecuteEarly(early *openBatch) bool {
	header := &early.batch.Header
	return header.Height >= stages.firstEarlyHeight && stages.lastExecuted != nil && stages.lastExecuted.ConfigChangeHash.IsZero() &&
		early.batch.ConfigChange == nil && !early.prepared.hasCommands() &&
		header.VerifyLink(early.membership, stages.lastExecuted) == nil
}

func (prepared *Prepared) hasCommands() bool {
	return slices.ContainsFunc(prepared.decoders, func(decoder *bodyDecoder) bool { return decoder.hasCommands })
}

// hashResults shortens the commit of an executed batch that still waits for its checkpoint.
func (stages *pipeline) hashResults(batch *openBatch) {
	batch.isHashing = true
	stages.unlockAndShareWork()
	startTime := time.Now()
	batch.writer.HashResults(batch.result.Outcomes)
	batch.result.Durations.Commit = time.Since(startTime)
	stages.mutex.Lock()
	batch.isHashing = false
}

// confirmEarlyBatch reports whether the early batch at the height that is being read is batch. If not, no trace of it remains on return.
func (stages *pipeline) confirmEarlyBatch(batch *proof.Batch, membership *proof.Membership) (isConfirmed bool) {
	height := stages.reading.height
	early := stages.getBatch(&stages.reading)
	if early != nil && early.batch.Header == batch.Header && early.membership == membership {
		early.batch, early.wasEarly = batch, true
		close(early.verdict)
		return true
	}
	if !stages.hasBegunExecuting(height) {
		return false
	}
	stages.discardEarlyBatches()
	stages.firstEarlyHeight = math.MaxUint64
	for stages.executing.isRunning || stages.committing.height < height {
		stages.stageEnded.Wait()
	}
	stages.rewind()
	stages.firstEarlyHeight = height + stages.replayer.options.RewindPause
	return false
}

// discardEarlyBatches also ends the wait of an executor for a verdict.
func (stages *pipeline) discardEarlyBatches() {
	for height := stages.reading.height; height < stages.committing.height+maxEarlyBatchCount; height++ {
		if early := stages.batches[height%maxPipelineLength]; early != nil {
			early.isDiscarded, stages.batches[height%maxPipelineLength] = true, nil
			close(early.verdict)
		}
	}
}

// rewind undoes the executed batches that are not committed. All of them must be discarded, and no stage may be using the store.
func (stages *pipeline) rewind() {
	if replayer := stages.replayer; stages.executing.height > stages.committing.height {
		replayer.store.Rewind()
		replayer.speculator.rewind(replayer.store.Height())
		replayer.executor, stages.lastExecuted, stages.executing.height = nil, nil, stages.committing.height
	}
}

// waitForVerdict is the argument of state.Writer.SetTentative.
func (batch *openBatch) waitForVerdict() error {
	select {
	case <-batch.verdict:
	default:
		startTime := time.Now()
		<-batch.verdict
		batch.verdictWait += time.Since(startTime)
	}
	if batch.isDiscarded {
		return state.ErrDiscarded
	}
	return nil
}
