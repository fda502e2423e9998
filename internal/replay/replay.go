// Package replay is the deterministic function from a state and a batch to outcomes, row versions and a
// state digest. No result depends on a clock, on map order, on local configuration or on the content of
// a cache. Everything in a batch is untrusted. docs/internals/replay.md states the rules.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package replay

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const defaultMinOverlapBytes = 4 << 10

// Options tune a Replayer. They affect no result.
type Options struct {
	// WorkerCount is the most goroutines that one call of Prepare uses. The default is GOMAXPROCS.
	WorkerCount int
	// MinOverlapBytes is the size from which Run executes a batch on another goroutine, during the commit of
	// the one before. The default of 4 KiB is about 20 transactions, whose execution outweighs waking a thread.
	MinOverlapBytes int
	// MinGapScanTime is the duration from which an empty range of an index is cached. The default is 100 µs.
	MinGapScanTime time.Duration
	// MaxPrefixRowBytes bounds the cache of the rows that rules read through an index. The default is 8 MiB.
	MaxPrefixRowBytes int
	// MinPrestagedWrites is the number of inserts from which a transaction is staged before the serial stage. The default is 256.
	MinPrestagedWrites int
	// RewindPause is the number of heights that are not executed early after a rewind. The default is 4,096.
	RewindPause proof.Height
}

// Replayer applies batches to a store, of which it must be the only writer.
type Replayer struct {
	store            *state.Store
	genesisDatabases []string
	options          Options
	// executor is nil from a rewind until the next batch.
	executor    *executor
	insertPlans insertPlans
	decoderPool sync.Pool
	pipeline    atomic.Pointer[pipeline]
	speculator  *speculator
	// oldestSnapshot is that of the conflict window after the last batch.
	oldestSnapshot atomic.Uint64
	// loadingCount is the number of batches whose rows are being read in the background.
	loadingCount atomic.Int32
}

// Result describes an applied batch.
type Result struct {
	state.Result
	// Submissions has the status of each submission of the batch.
	Submissions []SubmissionStatus
	Durations   StageDurations
	// DiskWait is the part of Durations.Execute in which replay waited for the disk. PrefetchWaits divides the part of
	// that which preceded the transactions, and has the time in which witnesses were verified.
	DiskWait      time.Duration
	PrefetchWaits []PartyWait
	// ReadLatency is the duration of the batch's reads in the background, unless they had to queue. Those of later batches overlap
	// it, so it delays the batch without using up replay's capacity.
	ReadLatency time.Duration
	// SubmissionDurations has the part of Durations.Execute that each submission took.
	SubmissionDurations []time.Duration
	// PrestagedCount is the number of transactions whose writes were staged before the serial stage.
	PrestagedCount int
	// WasPreparedEarly says that the batch came from OfferEarlyBatch, and WasExecutedEarly that its execution began before it was read.
	WasPreparedEarly, WasExecutedEarly bool
	// FollowsRewind says that replay has undone another batch of this height.
	FollowsRewind bool
}

// StageDurations are the times that this node spent on a batch, without the waits between the stages.
type StageDurations struct{ Prepare, Execute, Commit time.Duration }

// Total returns the sum of all stages.
func (durations StageDurations) Total() time.Duration {
	return durations.Prepare + durations.Execute + durations.Commit
}

// New returns a Replayer that continues at the store's height.
func New(store *state.Store, genesis *proof.Genesis, options Options) (*Replayer, error) {
	if options.WorkerCount <= 0 {
		options.WorkerCount = runtime.GOMAXPROCS(0)
	}
	options.MinOverlapBytes, options.RewindPause = cmp.Or(options.MinOverlapBytes, defaultMinOverlapBytes), cmp.Or(options.RewindPause, defaultRewindPause)
	options.MinPrestagedWrites = cmp.Or(options.MinPrestagedWrites, defaultMinPrestagedWrites)
	replayer := &Replayer{
		store: store, speculator: newSpeculator(store), genesisDatabases: genesis.Databases, options: options,
		decoderPool: sync.Pool{New: func() any { return new(bodyDecoder) }},
	}
	if err := replayer.loadExecutor(); err != nil {
		return nil, err
	}
	return replayer, nil
}

// loadExecutor derives all of the executor's state from the store, which must have no uncommitted batch.
func (replayer *Replayer) loadExecutor() error {
	store, options := replayer.store, &replayer.options
	window, err := loadWindow(store)
	if err != nil {
		return fmt.Errorf("rebuild the conflict window at height=%d: %w", store.Height(), err)
	}
	replayer.executor = &executor{
		store: store, speculator: replayer.speculator, window: window, workerCount: options.WorkerCount, budgets: map[proof.PartyID]catalog.WorkBudget{},
		sequences:   sequenceCache{groups: map[uint64]*cachedSequenceGroup{}},
		gaps:        indexGaps{minScanTime: cmp.Or(options.MinGapScanTime, defaultMinGapScanTime)},
		prefixRows:  prefixRowCache{maxBytes: cmp.Or(options.MaxPrefixRowBytes, defaultMaxPrefixRowBytes)},
		insertPlans: &replayer.insertPlans,
	}
	return nil
}

// Apply applies the batch at the store's height plus 1. It must not be called concurrently.
//
// No content of a transaction or submission causes an error. An error means that the batch is out of
// order, that its format version needs a newer release, or that the store has failed.
func (replayer *Replayer) Apply(prepared *Prepared) (*Result, error) {
	batch := &openBatch{batch: prepared.Batch, prepared: prepared}
	if err := replayer.executeBatch(batch); err != nil {
		return nil, err
	}
	if err := batch.commit(); err != nil {
		return nil, err
	}
	return batch.result, nil
}

// openBatch is a batch between its arrival and its commit.
type openBatch struct {
	batch      *proof.Batch
	membership *proof.Membership
	prepared   *Prepared
	writer     *state.Writer
	result     *Result
	// verdict belongs to an early batch. It is closed once that is confirmed or isDiscarded is set.
	verdict chan struct{}
	// verdictWait is the time for which the execution has waited for verdict.
	verdictWait time.Duration
	// isTentative says that the execution began before the verdict.
	hasBegunPreparing, isHashing, wasEarly, isTentative, isDiscarded bool
}

func (batch *openBatch) countBytes() int { return len(batch.batch.Encoded) }

func wrapBatchError(prepared *Prepared, err error) error {
	return fmt.Errorf("replay the batch at height=%d: %w", prepared.Batch.Header.Height, err)
}

// executeBatch decides the outcomes of batch and queues its writes. After an error, the batch has ended.
func (replayer *Replayer) executeBatch(batch *openBatch) (err error) {
	followsRewind := replayer.executor == nil
	if followsRewind {
		if err := replayer.loadExecutor(); err != nil {
			return err
		}
	}
	timer := replayer.store.StartStallTimer()
	if batch.prepared.rowsLoaded != nil {
		<-batch.prepared.rowsLoaded
	}
	batch.result = &Result{DiskWait: timer.GetStallTime(), ReadLatency: batch.prepared.readLatency, FollowsRewind: followsRewind}
	batch.writer, err = replayer.store.Begin()
	if err != nil {
		return wrapBatchError(batch.prepared, err)
	}
	if batch.isTentative {
		batch.writer.SetTentative(batch.waitForVerdict)
	}
	replayer.executor.beginBatch(batch.writer, batch.prepared)
	batch.result.Outcomes, err = replayer.computeOutcomes(batch)
	if err != nil && batch.writer.WaitForConfirmation() != nil {
		batch.writer.Seal()
		return nil
	}
	if err != nil {
		batch.writer.Abort(err)
		return wrapBatchError(batch.prepared, err)
	}
	batch.writer.SetCatalog(replayer.executor.catalog)
	batch.writer.Seal()
	replayer.releaseBodies(batch.prepared)
	batch.result.Durations = StageDurations{Prepare: batch.prepared.duration, Execute: time.Since(timer.StartTime) - batch.verdictWait}
	batch.result.DiskWait += replayer.executor.stallTime
	batch.result.PrestagedCount = replayer.executor.prestagedCount
	replayer.oldestSnapshot.Store(uint64(replayer.executor.window.getOldestSnapshot()))
	return nil
}

// commit applies and publishes an executed batch.
func (batch *openBatch) commit() (err error) {
	startTime := time.Now()
	batch.result.Result, err = batch.writer.Commit(batch.result.Outcomes)
	batch.result.Durations.Commit += time.Since(startTime)
	if err != nil {
		return wrapBatchError(batch.prepared, err)
	}
	return nil
}

func (replayer *Replayer) computeOutcomes(batch *openBatch) (outcomes []proof.Outcome, err error) {
	executor, prepared, result := replayer.executor, batch.prepared, batch.result
	if executor.header.Height != executor.writer.Height() {
		return nil, fmt.Errorf("expected height=%d", executor.writer.Height())
	}
	if err := proof.CheckVersion("the ledger", max(executor.header.FormatVersion, prepared.membership.FormatVersion)); err != nil {
		return nil, err
	}
	if err := executor.writer.AdoptRows(prepared.prefetcher); err != nil {
		return nil, err
	}
	result.PrefetchWaits = append(prepared.witnessWaits, prepared.divideWait(result.DiskWait)...)
	if executor.header.Height == 1 {
		if err := executor.createGenesisDatabases(replayer.genesisDatabases); err != nil {
			return nil, err
		}
	}
	if err := executor.loadUsage(); err != nil {
		return nil, err
	}
	initialStoredMiB := executor.sumStoredMiB()
	result.Submissions, err = executor.admitSubmissions(prepared)
	if err != nil {
		return nil, err
	}
	if err := executor.advanceJobs(prepared.hasEmptySubmission(result.Submissions)); err != nil {
		return nil, err
	}
	outcomes = make([]proof.Outcome, 0, executor.header.TransactionCount)
	result.SubmissionDurations = make([]time.Duration, len(prepared.submissions))
	startTime, elapsed := time.Now().Add(-batch.verdictWait), time.Duration(0)
	for i := range prepared.submissions {
		if outcomes, err = executor.executeSubmission(outcomes, &prepared.submissions[i], result.Submissions[i]); err != nil {
			return nil, err
		}
		result.SubmissionDurations[i] = time.Since(startTime) - batch.verdictWait - elapsed
		elapsed += result.SubmissionDurations[i]
	}
	if err := executor.storeUsage(); err != nil {
		return nil, err
	}
	if err := executor.markBoundary(initialStoredMiB); err != nil {
		return nil, err
	}
	return outcomes, executor.finishBatch()
}

// genesisCollation is the default collation of the databases in the genesis file. It is MySQL's default.
const genesisCollation = table.Collation0900AICI

func (executor *executor) createGenesisDatabases(names []string) error {
	executor.beginChanges(0)
	for _, name := range names {
		database := catalog.Database{Name: name, Collation: genesisCollation.ConvertToVersion(executor.rules.Version())}
		if err := executor.stageSystemRow(database.EncodeRow()); err != nil {
			return err
		}
	}
	return executor.commitChanges()
}
