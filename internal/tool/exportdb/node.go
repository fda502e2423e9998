package exportdb

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// readOnlyNode implements engine.Node on loaded exports. Its ledger is empty, and supplies only the
// membership of the genesis file.
type readOnlyNode struct {
	store   *state.Store
	ledger  *ledger.Store
	keyring *keyring.Keyring
}

func (source readOnlyNode) Store() *state.Store       { return source.store }
func (source readOnlyNode) Ledger() *ledger.Store     { return source.ledger }
func (source readOnlyNode) Keyring() *keyring.Keyring { return source.keyring }

func (readOnlyNode) Party() proof.PartyID                              { return 0 }
func (readOnlyNode) BeginRead(context.Context) (isStale bool)          { return false }
func (readOnlyNode) Scheduler() txn.Scheduler                          { return nil }
func (readOnlyNode) ListAlarms() []alarmstore.Alarm                    { return nil }
func (readOnlyNode) ListContendedKeys() []engine.ContendedKey          { return nil }
func (readOnlyNode) GetCountersignedHeight(proof.PartyID) proof.Height { return 0 }

func (readOnlyNode) BeginReadWithParker(context.Context, notify.Parker) (isStale bool) { return false }

// PeekAutoIncrement returns the initial value, because an export has no counter.
func (readOnlyNode) PeekAutoIncrement(table.ID) (uint64, error) { return 1, nil }

func (readOnlyNode) Commit(context.Context, txn.CommitRequest) (txn.CommitResult, error) {
	return txn.CommitResult{}, txn.ErrReadOnly
}

func (readOnlyNode) AllocateAutoIncrement(context.Context, table.ID, uint64) (uint64, error) {
	return 0, txn.ErrReadOnly
}

func (readOnlyNode) ObserveAutoIncrement(context.Context, table.ID, uint64) error {
	return txn.ErrReadOnly
}

func (readOnlyNode) AppendReceipt(buffer []byte, _ proof.Position) ([]byte, error) {
	return buffer, engine.ErrNoLedger
}

func (readOnlyNode) LookUpOutcome(context.Context, string, bool) (string, error) {
	return "", engine.ErrNoLedger
}

func (readOnlyNode) ConfirmCommit(context.Context, proof.Height) error { return engine.ErrNoLedger }
func (readOnlyNode) WaitForHeight(context.Context, proof.Height) error { return engine.ErrNoLedger }

func (readOnlyNode) ReadCountersignatures(context.Context, proof.Height, int) ([]proof.Countersignature, error) {
	return nil, engine.ErrNoLedger
}

// SubmitAborted is never called, because an export refuses writes.
func (readOnlyNode) SubmitAborted(txn.CommitRequest, proof.Outcome) <-chan proof.Position { return nil }
