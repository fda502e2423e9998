package txn

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// BeginTrial starts a transaction that stays on snapshot and must not be committed.
func BeginTrial(store *state.Store, snapshot *state.Snapshot, options Options) *Transaction {
	trial := Begin(store, options)
	trial.snapshot, trial.isPinned = snapshot, true
	return trial
}

// RowChange is the effect of writes on one row. An absent row is nil.
type RowChange struct {
	Schema              *table.Schema
	Key, OldRow, NewRow []byte
	// TransientRow is nil unless the writes inserted the row and deleted it again.
	TransientRow []byte
}

// ListChanges returns the net effect of the writes after savepoint, in the order of each row's first write.
func (transaction *Transaction) ListChanges(savepoint Savepoint) (changes []RowChange) {
	for _, write := range transaction.writes[savepoint.writeCount:] {
		if write.previous == nil || write.previous.sequence < savepoint.writeCount {
			change := RowChange{Schema: write.table.schema, Key: write.row.key, OldRow: write.row.base, NewRow: write.row.getData()}
			if write.previous != nil {
				change.OldRow = write.previous.data
			}
			if change.OldRow == nil && change.NewRow == nil {
				change.TransientRow = write.data
			}
			changes = append(changes, change)
		}
	}
	return changes
}

// AddTrialWrite buffers a write of a body that has the trial's snapshot. It checks no constraint.
func (transaction *Transaction) AddTrialWrite(schema *table.Schema, added txbody.Write) error {
	if !added.Kind.HasKey() {
		values, _, _ := transaction.getScratchRows(schema)
		if err := schema.DecodeRow(values, added.Row); err != nil {
			return err
		}
		added.Key = schema.AppendPrimaryKey(nil, values)
	}
	write, err := transaction.startWrite(added.Kind, schema, added.Key)
	if err != nil {
		return err
	}
	write.Write = added
	write.data, _, err = transaction.predictWrite(write, nil)
	transaction.evaluator.LookupValues = nil
	if err != nil {
		return err
	}
	return transaction.finishWrite(write, nil, 0)
}

// SetTrialRow replaces the row at key with row, which is nil for a deletion. It checks no constraint.
func (transaction *Transaction) SetTrialRow(schema *table.Schema, key, row []byte) error {
	write, err := transaction.startWrite(txbody.Replace, schema, key)
	if err != nil {
		return err
	}
	write.data, write.isReplaced = row, true
	return transaction.finishWrite(write, nil, 0)
}

// HasAccessedTables reports whether a read-write transaction has read or written any table.
func (transaction *Transaction) HasAccessedTables() bool { return len(transaction.tables) > 0 }
