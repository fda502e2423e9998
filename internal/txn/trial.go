package txn

import "github.com/vinterhall/vinterdb/internal/storage/state"

// BeginTrial starts a transaction with the options of a read-write one. It stays on snapshot, and is not meant to commit.
func (transaction *Transaction) BeginTrial(snapshot *state.Snapshot) *Transaction {
	trial := Begin(transaction.store, transaction.options)
	trial.snapshot, trial.isPinned, trial.options.Scheduler = snapshot, true, nil
	return trial
}
