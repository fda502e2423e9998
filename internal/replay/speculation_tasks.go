package replay

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// task is one write of a transaction, or one row of a job step.
type task struct {
	party *proof.Party
	// access, snapshotHeight and transaction are set for a write.
	access         *txbody.TableAccess
	snapshotHeight proof.Height
	transaction    *proof.Transaction
	// index is that of the write or the row.
	index int
	// allowance is the work that the task may use at no cost to its party's budget.
	allowance  uint64
	isClaimed  bool
	claimCount uint8
}

// maxClaimCount allows one run of a task for each pass of the executor over a transaction.
const maxClaimCount = 3

// taskList has the tasks of a batch's transactions or of its job step, in the order of their execution.
type taskList struct {
	prepared *Prepared
	step     *jobStep
	tasks    []task
	// executorIndex is the task of the last stall. No task before nextIndex remains to be claimed.
	executorIndex, nextIndex int
}

// jobStep has the rows that a step processes. It does not change.
type jobStep struct {
	plan *jobPlan
	rows []state.Row
}

// listWriteTasks also sets the firstTask of each body.
func listWriteTasks(prepared *Prepared) *taskList {
	list := &taskList{prepared: prepared, tasks: make([]task, 0, 2*prepared.Batch.Header.TransactionCount)}
	for i := range prepared.submissions {
		submission := &prepared.submissions[i]
		for j := range submission.bodies {
			body := &submission.bodies[j]
			_, writeCount := body.CountOperations()
			body.firstTask = len(list.tasks)
			allowance := computeAllowance(len(submission.Transactions[j].Body)) / uint64(max(1, writeCount))
			for k := range body.Tables {
				for index := range body.Tables[k].Writes {
					list.tasks = append(list.tasks, task{
						party: &submission.party, access: &body.Tables[k], snapshotHeight: body.SnapshotHeight, transaction: &submission.Transactions[j], index: index, allowance: allowance,
					})
				}
			}
		}
	}
	return list
}

func listStepTasks(prepared *Prepared, step *jobStep) *taskList {
	list, party := &taskList{prepared: prepared, step: step, tasks: make([]task, len(step.rows))}, &proof.Party{ID: step.plan.Party}
	for index := range list.tasks {
		list.tasks[index] = task{party: party, index: index, allowance: allowancePerTransaction}
	}
	return list
}

// moveExecutor records a stall at the task with index. A second pass over a large transaction repeats its tasks, whose
// blocks the caches may have evicted.
func (list *taskList) moveExecutor(index int) {
	index = min(index, len(list.tasks))
	if index+minSpeculationLead < list.executorIndex {
		for repeated := index; repeated < list.executorIndex; repeated++ {
			list.tasks[repeated].isClaimed = list.tasks[repeated].claimCount == maxClaimCount
		}
		list.nextIndex = 0
	}
	list.executorIndex = index
}

// claimTask returns the first unclaimed task that is needed, among the lead tasks from the executor's on, or nil.
func (list *taskList) claimTask(lead int, isNeeded func(*task) bool) *task {
	for list.nextIndex = max(list.nextIndex, list.executorIndex); list.nextIndex < min(len(list.tasks), list.executorIndex+lead); list.nextIndex++ {
		if candidate := &list.tasks[list.nextIndex]; !candidate.isClaimed && isNeeded(candidate) {
			candidate.isClaimed, candidate.claimCount = true, candidate.claimCount+1
			return candidate
		}
	}
	return nil
}

var speculativeExecutorPool = sync.Pool{New: func() any { return &executor{workerCount: 1} }}

// isSpeculative is true for an executor that only fills caches. It has no writer, window, budgets or usage.
func (executor *executor) isSpeculative() bool { return executor.writer == nil }

// endsChecks reports whether err must end a transaction's checks. A speculative executor continues after a violation, because it lacks
// the transaction's other writes and those of the waiting batches.
func (executor *executor) endsChecks(err error) bool {
	return err != nil && (!executor.isSpeculative() || executor.isPredicting || asAbort(err) == nil || executor.meter.isExhausted())
}

// runTask stages a task on the newest snapshot, discards it, and returns the work that it used.
func (executor *executor) runTask(store *state.Store, list *taskList, claimed *task, maxWork uint64) (work uint64) {
	snapshot, prepared := store.Snapshot(), list.prepared
	executor.store = store
	executor.beginReading(state.SpeculativeReader{Snapshot: snapshot}, snapshot.Catalog(), prepared)
	executor.beginChanges(prepared.Batch.Header.NextPosition())
	executor.party, executor.meter = claimed.party, workMeter{allowance: maxWork, limit: maxWork}
	// An error is left for the serial executor to find.
	if step := list.step; step != nil {
		row := &step.rows[claimed.index]
		changes := []rowChange{{key: row.Key, newRow: row.Data, columns: table.AllColumns}}
		if executor.migrateRow(step.plan, &changes[0]) == nil {
			_ = executor.checkTargetKeys(step.plan, changes)
		}
	} else if access := claimed.access; !hasSchemaChanged(executor.catalog.GetTable(access.ID), access, claimed.snapshotHeight) {
		accesses := [...]txbody.TableAccess{{ID: access.ID, SchemaVersion: access.SchemaVersion, Writes: access.Writes[claimed.index:][:1]}}
		executor.cells.beginTransaction(claimed.transaction)
		_, _ = executor.stageWrites(&txbody.Body{SnapshotHeight: claimed.snapshotHeight, Tables: accesses[:]}, nil)
	}
	executor.discardChanges()
	return executor.meter.used
}
