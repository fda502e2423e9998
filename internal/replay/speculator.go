package replay

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxSpeculationWorkers bounds the goroutines, which mostly wait for the disk.
	maxSpeculationWorkers = 128
	// The lead is the number of tasks by which speculation may precede the executor. It follows the size of the caches.
	minSpeculationLead, maxSpeculationLead = 32, 1 << 15
	// coldTableLifetime is the ledger time after a stall in which the writes to its tables are speculated.
	coldTableLifetime = time.Second
	// Stalls up to this share of the time, and up to this burst, cost less than speculation would.
	toleratedStallShare = 0.02
	toleratedStallBurst = time.Millisecond
	// maxTaskWork is the work that one task may use beyond its share of the transaction's allowance.
	maxTaskWork = 1 << 20
)

// speculator keeps the serial executor from reading the disk serially, whatever makes it read. Once a transaction has
// waited for the disk, the tables that it writes are cold. Each waiting write to a cold table is then a task: a worker
// stages that write alone on the newest snapshot, and discards everything but the content of the caches.
//
// The executor never waits for a task, and no task changes anything that the executor reads except caches, so speculation
// affects no result. Without stalls it does nothing.
type speculator struct {
	store *state.Store
	lead  int
	// toleratedStalls counts nanoseconds.
	toleratedStalls *rate.Limiter
	hasColdTables   atomic.Bool

	mutex sync.Mutex
	// batches has the prepared batches above finishedHeight, in order.
	batches        []*speculatedBatch
	finishedHeight proof.Height
	// step has the rows of a job step that has stalled in the first batch.
	step *taskList
	// coldTables has the time at which each table stops being cold. now is the time of the last finished or stalled batch.
	coldTables map[table.ID]proof.Timestamp
	now        proof.Timestamp
	// budgets limit the work beyond the allowances as replay's do, so that a party cannot make speculation do more than replay would.
	budgets map[proof.PartyID]*rate.Limiter
	// gaps is a copy of the executor's.
	gaps             indexGaps
	workerCount      int
	isWorkerStarting bool
}

// progress locates the serial executor.
type progress struct {
	prepared *Prepared
	// step is set during a job step, and otherwise body during a transaction.
	step *jobStep
	body *preparedBody
	// index is that of the step's row or the body's write. A later pass over the changes restarts it.
	index int
	gaps  *indexGaps
}

// speculatedBatch has tasks only once a table is cold.
type speculatedBatch struct {
	prepared *Prepared
	tasks    *taskList
}

func newSpeculator(store *state.Store) *speculator {
	return &speculator{
		store: store, lead: min(max(store.CountCachedLookups(), minSpeculationLead), maxSpeculationLead), finishedHeight: store.Height(),
		toleratedStalls: rate.NewLimiter(rate.Limit(toleratedStallShare*float64(time.Second)), int(toleratedStallBurst)),
		coldTables:      map[table.ID]proof.Timestamp{}, budgets: map[proof.PartyID]*rate.Limiter{},
	}
}

// addBatch replaces any other batch of the same height.
func (speculator *speculator) addBatch(prepared *Prepared) {
	speculator.mutex.Lock()
	defer speculator.mutex.Unlock()
	if prepared.Batch.Header.Height > speculator.finishedHeight {
		speculator.putBatch(prepared)
		speculator.startWorker()
	}
}

func (speculator *speculator) putBatch(prepared *Prepared) *speculatedBatch {
	index, isFound := slices.BinarySearchFunc(speculator.batches, prepared.Batch.Header.Height, func(batch *speculatedBatch, height proof.Height) int {
		return cmp.Compare(batch.prepared.Batch.Header.Height, height)
	})
	if !isFound {
		speculator.batches = slices.Insert(speculator.batches, index, nil)
	}
	if !isFound || speculator.batches[index].prepared != prepared {
		speculator.batches[index] = &speculatedBatch{prepared: prepared}
	}
	return speculator.batches[index]
}

// finishBatch drops the tasks of an executed batch, and reports whether its bodies are now unused.
func (speculator *speculator) finishBatch(prepared *Prepared) (isUnused bool) {
	speculator.mutex.Lock()
	defer speculator.mutex.Unlock()
	header := &prepared.Batch.Header
	speculator.finishedHeight, speculator.now, speculator.step = header.Height, header.Timestamp, nil
	speculator.batches = slices.DeleteFunc(speculator.batches, func(batch *speculatedBatch) bool { return batch.prepared.Batch.Header.Height <= header.Height })
	maps.DeleteFunc(speculator.coldTables, func(_ table.ID, expiry proof.Timestamp) bool { return expiry <= speculator.now })
	speculator.hasColdTables.Store(len(speculator.coldTables) > 0)
	speculator.startWorker()
	return prepared.runningTaskCount == 0
}

// rewind accepts the batches above height again.
func (speculator *speculator) rewind(height proof.Height) {
	speculator.mutex.Lock()
	defer speculator.mutex.Unlock()
	speculator.finishedHeight, speculator.batches = height, nil
}

// handleStall moves the lead to the executor, which has just waited for the disk.
func (speculator *speculator) handleStall(stalled progress, stallTime time.Duration) {
	isTolerated := speculator.toleratedStalls.AllowN(time.Now(), int(stallTime))
	speculator.mutex.Lock()
	defer speculator.mutex.Unlock()
	if isTolerated && !speculator.isActive() {
		return
	}
	speculator.now, speculator.gaps = stalled.prepared.Batch.Header.Timestamp, stalled.gaps.copyReadOnly()
	switch {
	case stalled.step != nil:
		if speculator.step == nil || speculator.step.step != stalled.step {
			speculator.step = listStepTasks(stalled.prepared, stalled.step)
		}
		speculator.step.moveExecutor(stalled.index)
	case stalled.body != nil:
		for _, access := range stalled.body.Tables {
			if len(access.Writes) > 0 && !isTolerated {
				speculator.markColdTable(access.ID)
			}
		}
		tasks := speculator.putBatch(stalled.prepared).getTasks()
		speculator.step = nil
		tasks.moveExecutor(stalled.body.firstTask + stalled.index)
	}
	speculator.startWorker()
}

func (speculator *speculator) isActive() bool {
	return len(speculator.coldTables) > 0 || speculator.step != nil
}

func (speculator *speculator) markColdTable(id table.ID) {
	if _, isCold := speculator.coldTables[id]; !isCold {
		for _, batch := range speculator.batches {
			if batch.tasks != nil {
				batch.tasks.nextIndex = 0
			}
		}
	}
	speculator.coldTables[id] = speculator.now.Add(coldTableLifetime)
	speculator.hasColdTables.Store(true)
}

func (batch *speculatedBatch) getTasks() *taskList {
	if batch.tasks == nil {
		batch.tasks = listWriteTasks(batch.prepared)
	}
	return batch.tasks
}

// claimTask returns the next task within the lead, or nil.
func (speculator *speculator) claimTask() (*taskList, *task) {
	if speculator.step != nil {
		return speculator.step, speculator.step.claimTask(speculator.lead, func(*task) bool { return true })
	}
	isCold := func(candidate *task) bool { return speculator.coldTables[candidate.access.ID] != 0 }
	for index, lead := 0, speculator.lead; index < len(speculator.batches) && lead > 0 && len(speculator.coldTables) > 0; index++ {
		tasks := speculator.batches[index].getTasks()
		if claimed := tasks.claimTask(lead, isCold); claimed != nil {
			return tasks, claimed
		}
		lead -= len(tasks.tasks) - tasks.executorIndex
	}
	return nil, nil
}

// startWorker adds one worker, which adds the next as soon as it has a task. So they number about as many as the disk keeps waiting.
func (speculator *speculator) startWorker() {
	if speculator.workerCount < maxSpeculationWorkers && !speculator.isWorkerStarting && speculator.isActive() {
		speculator.workerCount, speculator.isWorkerStarting = speculator.workerCount+1, true
		go speculator.runWorker()
	}
}

func (speculator *speculator) runWorker() {
	worker := speculativeExecutorPool.Get().(*executor)
	defer speculativeExecutorPool.Put(worker)
	speculator.mutex.Lock()
	defer speculator.mutex.Unlock()
	speculator.isWorkerStarting = false
	for tasks, claimed := speculator.claimTask(); claimed != nil; tasks, claimed = speculator.claimTask() {
		prepared := tasks.prepared
		budget, maxWork := speculator.getBudget(claimed.party.ID, &prepared.membership.Limits), claimed.allowance
		if budget.TokensAt(speculator.now.Time()) > 0 {
			maxWork += maxTaskWork
		}
		worker.gaps = speculator.gaps
		prepared.runningTaskCount++
		speculator.startWorker()
		speculator.mutex.Unlock()
		work := worker.runTask(speculator.store, tasks, claimed, maxWork)
		speculator.mutex.Lock()
		prepared.runningTaskCount--
		if work > claimed.allowance {
			budget.ReserveN(speculator.now.Time(), int(min(work-claimed.allowance, uint64(budget.Burst()))))
		}
	}
	speculator.workerCount--
}

func (speculator *speculator) getBudget(party proof.PartyID, limits *proof.Limits) *rate.Limiter {
	if budget := speculator.budgets[party]; budget == nil || budget.Burst() != limits.MaxTransactionWorkBytes {
		speculator.budgets[party] = rate.NewLimiter(rate.Limit(float64(limits.MaxTransactionWorkBytes)/BudgetRefillTime.Seconds()), limits.MaxTransactionWorkBytes)
	}
	return speculator.budgets[party]
}
