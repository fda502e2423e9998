package sqltest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Node implements engine.Node by applying each transaction as a batch of its own.
type Node struct {
	Address string
	IsStale atomic.Bool
	// BeforeCommit, if set, runs before each transaction is ordered. Commit returns its error.
	BeforeCommit atomic.Pointer[func() error]
	// BeforeKeyedCommit is BeforeCommit for commits with an idempotency key, which excludes fences.
	BeforeKeyedCommit atomic.Pointer[func() error]
	// KeyOrigin has the clock of the node's keyring.
	KeyOrigin keyringtest.Origin
	// LosesOutcomes makes Commit report an unknown outcome after it has ordered the transaction.
	LosesOutcomes atomic.Bool
	// OmitsRequestRecords makes Commit order each body without its request record, as before format version 3.
	OmitsRequestRecords atomic.Bool
	// InvalidatesPayloads makes Commit attach bytes that no key decrypts, as a dishonest party can.
	InvalidatesPayloads atomic.Bool
	// BeforeLock, if set, runs in place of the wait for each lock request.
	BeforeLock atomic.Pointer[func() error]
	// LacksCheckpoint makes ConfirmCommit and AppendReceipt fail, as on a node that is catching up.
	LacksCheckpoint atomic.Bool
	// ReplacedLedger, if set, is returned by Ledger, so that reads of the network's batches fail.
	ReplacedLedger atomic.Pointer[ledger.Store]
	// ConfirmedHeight is the argument of the last ConfirmCommit.
	ConfirmedHeight atomic.Uint64

	// These are the contents of the ledger's tables. Set them before the first connection.
	Countersignatures []proof.Countersignature
	Alarms            []alarmstore.Alarm
	ContendedKeys     []engine.ContendedKey

	// RestartsStatements treats every read in a read-write transaction as contended. Set it before the first connection.
	RestartsStatements bool
	// ReadWaitCount counts the waits for contended reads.
	ReadWaitCount atomic.Int64

	network *Network
	party   proof.PartyID
	keyring *keyring.Keyring
	// lockedKeys is protected by network.mutex.
	lockedKeys [][]byte
	// ReportsReceiptHeight adds the height to each receipt, as a real node does.
	ReportsReceiptHeight atomic.Bool
	// FencesLookedUpKeys makes LookUpOutcome fence an uncommitted key, as a real node does.
	FencesLookedUpKeys atomic.Bool
}

// Store implements engine.Node.
func (simulated *Node) Store() *state.Store { return simulated.network.Replay.Store }

// Ledger implements engine.Node.
func (simulated *Node) Ledger() *ledger.Store {
	return cmp.Or(simulated.ReplacedLedger.Load(), simulated.network.ledger)
}

// Party implements engine.Node.
func (simulated *Node) Party() proof.PartyID { return simulated.party }

// BeginRead implements engine.Node.
func (simulated *Node) BeginRead(context.Context) bool { return simulated.IsStale.Load() }

// BeginReadWithParker implements engine.Node.
func (simulated *Node) BeginReadWithParker(ctx context.Context, _ notify.Parker) bool {
	return simulated.BeginRead(ctx)
}

// Commit implements engine.Node.
func (simulated *Node) Commit(_ context.Context, request txn.CommitRequest) (txn.CommitResult, error) {
	if simulated.IsStale.Load() {
		return txn.CommitResult{}, txn.ErrStale
	}
	if hook := simulated.BeforeCommit.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return txn.CommitResult{}, err
		}
	}
	if hook := simulated.BeforeKeyedCommit.Load(); hook != nil && request.IdempotencyKey != "" {
		if err := (*hook)(); err != nil {
			return txn.CommitResult{}, err
		}
	}
	if simulated.OmitsRequestRecords.Load() {
		body, err := txbody.Decode(request.Body)
		if err != nil {
			return txn.CommitResult{}, err
		}
		body.RequestRecord = nil
		request.Body = body.AppendEncoding(nil)
	}
	for index := 0; index < len(request.Attachments) && simulated.InvalidatesPayloads.Load(); index++ {
		request.Attachments[index] = proof.NewAttachment(request.Attachments[index].Kind, []byte("invalid"))
	}
	simulated.network.publishKeysBefore(request.Body)
	ordered := simulated.network.Replay.CommitTransaction(proof.Transaction{
		Party: simulated.party, User: request.User, IdempotencyKey: []byte(request.IdempotencyKey), Attachments: request.Attachments, Body: request.Body,
	})
	if simulated.LosesOutcomes.Load() {
		return txn.CommitResult{}, &txn.UnknownOutcomeError{TransactionHash: ordered.TransactionHash}
	}
	return txn.CommitResult{TransactionHash: ordered.TransactionHash, Position: ordered.Position, Height: ordered.Height, Outcome: ordered.Outcome}, nil
}

// ConfirmCommit implements engine.Node.
func (simulated *Node) ConfirmCommit(_ context.Context, height proof.Height) error {
	if simulated.LacksCheckpoint.Load() {
		return fmt.Errorf("no checkpoint for height=%d", height)
	}
	simulated.ConfirmedHeight.Store(uint64(height))
	return nil
}

// AppendReceipt implements engine.Node, with only the position and the outcome.
func (simulated *Node) AppendReceipt(buffer []byte, position proof.Position) ([]byte, error) {
	if simulated.LacksCheckpoint.Load() {
		return buffer, fmt.Errorf("no checkpoint for position=%d", position)
	}
	height, outcome, err := ledgerdb.ReadOutcome(simulated, position)
	if simulated.ReportsReceiptHeight.Load() {
		return fmt.Appendf(buffer, `{"position":%d,"height":%d,"outcome":%q}`, position, height, outcome.Status()), err
	}
	return fmt.Appendf(buffer, `{"position":%d,"outcome":%q}`, position, outcome.Status()), err
}

// LookUpOutcome implements engine.Node for idempotency keys. Its fence bypasses the faults of Commit.
func (simulated *Node) LookUpOutcome(_ context.Context, key string, _ bool) (string, error) {
	position, isCommitted, err := catalog.LookUpIdempotencyKey(simulated.Store().Snapshot().GetData, simulated.party, []byte(key))
	if !isCommitted && err == nil && simulated.FencesLookedUpKeys.Load() {
		fence := &txbody.Body{Commands: []txbody.Command{txbody.FenceIdempotencyKey{Key: []byte(key)}}}
		position = proof.Position(simulated.network.Replay.Commit(simulated.party, fence).AffectedRows)
	}
	if position == 0 {
		return "not_committed", err
	}
	receipt, err := simulated.AppendReceipt(nil, position)
	return string(receipt), err
}

// WaitForHeight implements engine.Node. It also advances schema changes, as a replica would.
func (simulated *Node) WaitForHeight(ctx context.Context, height proof.Height) error {
	if simulated.Store().Snapshot().Catalog().HasJobs() && !simulated.IsStale.Load() {
		simulated.network.Replay.RunJobStep()
	}
	return simulated.Store().WaitForHeight(ctx, height)
}

// advanceCounter takes count values, none below minimum, and returns the first.
func (network *Network) advanceCounter(id table.ID, count, minimum uint64) uint64 {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	ledgerCounter, err := catalog.ReadCounter(network.Replay.Store.Snapshot().GetData, id)
	assert.NoError(network.t, err)
	first := max(network.nextAutoIncrement[id], minimum, ledgerCounter)
	network.nextAutoIncrement[id] = first + count
	return first
}

// AllocateAutoIncrement implements engine.Node.
func (simulated *Node) AllocateAutoIncrement(_ context.Context, id table.ID, count uint64) (uint64, error) {
	return simulated.network.advanceCounter(id, count, 1), nil
}

// ObserveAutoIncrement implements engine.Node.
func (simulated *Node) ObserveAutoIncrement(_ context.Context, id table.ID, value uint64) error {
	simulated.network.advanceCounter(id, 0, value+1)
	return nil
}

// PeekAutoIncrement implements engine.Node.
func (simulated *Node) PeekAutoIncrement(id table.ID) (uint64, error) {
	return simulated.network.advanceCounter(id, 0, 1), nil
}

// SubmitAborted implements engine.Node. It waits, so that positions are deterministic.
func (simulated *Node) SubmitAborted(request txn.CommitRequest, _ proof.Outcome) <-chan proof.Position {
	var result txn.CommitResult
	if !request.SharesKeys {
		result, _ = simulated.Commit(context.Background(), request) // A failure leaves the position 0.
	}
	assert.False(simulated.network.t, result.Position != 0 && result.Outcome.IsCommitted(), "a transaction committed after its early abort")
	position := make(chan proof.Position, 1)
	position <- result.Position
	return position
}

// Scheduler implements engine.Node.
func (simulated *Node) Scheduler() txn.Scheduler { return simulated }

// NewTransactionLocks implements txn.Scheduler.
func (simulated *Node) NewTransactionLocks() txn.TransactionLocks {
	return &recordingLocks{node: simulated}
}

// recordingLocks records lock requests, and grants all of them at once.
type recordingLocks struct {
	node                     *Node
	restartedStatementNumber int
}

func (issued *recordingLocks) LockRows(_ context.Context, _ txn.Progress, request txn.LockRequest) ([]txn.RowAccess, error) {
	if beforeLock := issued.node.BeforeLock.Load(); beforeLock != nil {
		if err := (*beforeLock)(); err != nil {
			return nil, err
		}
	}
	issued.node.network.mutex.Lock()
	defer issued.node.network.mutex.Unlock()
	if request.Mode == txn.LockOrSkip {
		request.Rows = request.Rows[:min(request.Count, len(request.Rows))]
	}
	for _, row := range request.Rows {
		issued.node.lockedKeys = append(issued.node.lockedKeys, row.Key)
	}
	return request.Rows, nil
}

func (issued *recordingLocks) PlanReads(progress txn.Progress, _ []txn.RowAccess) bool {
	needsRestart := issued.node.RestartsStatements && issued.restartedStatementNumber != progress.StatementNumber
	issued.restartedStatementNumber = progress.StatementNumber
	return needsRestart
}

func (issued *recordingLocks) WaitForReads(context.Context) error {
	issued.node.ReadWaitCount.Add(1)
	return nil
}

func (*recordingLocks) AddPassiveLock(txn.RowAccess, bool) {}

func (*recordingLocks) LockTable(table.ID) {}

func (*recordingLocks) HasTableLock(table.ID) bool { return false }

func (*recordingLocks) Release() {}

// TakeLockedKeys returns the keys that were passed to LockRows since the last call.
func (simulated *Node) TakeLockedKeys() (keys [][]byte) {
	simulated.network.mutex.Lock()
	defer simulated.network.mutex.Unlock()
	keys, simulated.lockedKeys = simulated.lockedKeys, nil
	return keys
}

// ReadCountersignatures implements engine.Node.
func (simulated *Node) ReadCountersignatures(_ context.Context, from proof.Height, limit int) ([]proof.Countersignature, error) {
	signatures := slices.DeleteFunc(slices.Clone(simulated.Countersignatures), func(signed proof.Countersignature) bool { return signed.LastHeight < from })
	return signatures[:min(limit, len(signatures))], nil
}

// GetCountersignedHeight implements engine.Node.
func (simulated *Node) GetCountersignedHeight(party proof.PartyID) proof.Height {
	if party != simulated.party || len(simulated.Countersignatures) == 0 {
		return 0
	}
	return simulated.Countersignatures[len(simulated.Countersignatures)-1].LastHeight
}

// ListAlarms implements engine.Node.
func (simulated *Node) ListAlarms() []alarmstore.Alarm { return simulated.Alarms }

// ListContendedKeys implements engine.Node.
func (simulated *Node) ListContendedKeys() []engine.ContendedKey { return simulated.ContendedKeys }
