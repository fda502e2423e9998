// Package replaytest runs a ledger in one process for tests: real signatures, batches, replay and state,
// without a network or an ordering service.
package replaytest

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// Options configure a Ledger. All fields are optional.
type Options struct {
	// Genesis defaults to prooftest.NewGenesis(3, 1, 3). All keys must come from prooftest.DeriveKey.
	Genesis *proof.Genesis
	// FormatVersion, unless 0, replaces the version of Genesis. See also Ledger.ActivateFormat.
	FormatVersion uint32
	// EditLimits changes the limits of Genesis.
	EditLimits func(*proof.Limits)
	// State defaults to a store in memory.
	State  state.Options
	Replay replay.Options
	// OnBatch is called after each batch has been applied, and must not append another.
	OnBatch func(*proof.Batch, *replay.Result)
	// DiscardsBatches leaves Ledger.Batches empty, for long ledgers.
	DiscardsBatches bool
}

// Ledger is a single node that orders its own batches. The same calls always give the same bytes.
//
// Commit, CommitTransaction and the row helpers are safe for concurrent use with each other and with
// reads of Store. Nothing else is.
type Ledger struct {
	Store   *state.Store
	Genesis *proof.Genesis
	History *proof.MembershipHistory
	// Batches[h-1] is the batch at height h.
	Batches []*proof.Batch
	// Now is the timestamp of the next batch. Each batch advances it by a millisecond, and a test may raise it.
	Now proof.Timestamp

	t          testing.TB
	options    Options
	mutex      sync.Mutex
	replayer   *replay.Replayer
	lastHeader proof.Header
	signers    map[proof.NodeID]*signer
	lastNonce  uint64
}

// New returns a ledger at height 1, where the genesis databases exist. It closes when the test ends.
func New(t testing.TB, options Options) *Ledger {
	t.Helper()
	if options.Genesis == nil {
		options.Genesis = prooftest.NewGenesis(3, 1, 3)
	}
	if options.FormatVersion != 0 {
		prooftest.SetFormatVersion(options.Genesis, options.FormatVersion)
	}
	if options.EditLimits != nil {
		options.EditLimits(&options.Genesis.Limits)
	}
	if options.State.Directory == "" {
		options.State.Directory, options.State.FS = "state", cmp.Or[vfs.FS](options.State.FS, vfs.NewMem())
	}
	history, err := proof.NewMembershipHistory(options.Genesis)
	require.NoError(t, err)
	ledger := &Ledger{
		Genesis: options.Genesis, History: history, Now: proof.NewTimestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)),
		t: t, options: options, signers: map[proof.NodeID]*signer{},
	}
	ledger.openStore()
	t.Cleanup(func() { _ = ledger.Store.Close() })
	ledger.AppendBatch()
	return ledger
}

func (ledger *Ledger) openStore() {
	var err error
	ledger.Store, err = state.Open(ledger.options.State)
	require.NoError(ledger.t, err)
	ledger.replayer, err = replay.New(ledger.Store, ledger.Genesis, ledger.options.Replay)
	require.NoError(ledger.t, err)
}

// Restart closes Store and replaces it with a reopened one.
func (ledger *Ledger) Restart() {
	require.NoError(ledger.t, ledger.Store.Close())
	ledger.openStore()
}

// GetNow returns Now. It is safe for concurrent use with Commit.
func (ledger *Ledger) GetNow() proof.Timestamp {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.Now
}

// LastPosition returns the position of the newest transaction.
func (ledger *Ledger) LastPosition() proof.Position { return ledger.lastHeader.NextPosition() - 1 }

// AppendBatch orders and applies signed submissions as one batch.
func (ledger *Ledger) AppendBatch(submissions ...proof.Submission) *replay.Result {
	return ledger.appendBatch(submissions, nil)
}

// ApplyAction appends a batch with a configuration change that the required parties approved.
func (ledger *Ledger) ApplyAction(action proof.ConfigAction) {
	change, err := prooftest.ApproveAction(ledger.History.Latest(), action)
	require.NoError(ledger.t, err)
	ledger.appendBatch(nil, change)
}

// ActivateFormat appends a batch that activates a format version for all later batches.
func (ledger *Ledger) ActivateFormat(version uint32) {
	ledger.ApplyAction(proof.ConfigAction{ActivateFormat: &version})
}

func (ledger *Ledger) appendBatch(submissions []proof.Submission, change *proof.ConfigChange) *replay.Result {
	membership := ledger.History.Latest()
	batch := proof.NewBatch(membership, &ledger.lastHeader, 1, ledger.Now, submissions, change)
	result, err := ledger.replayer.Apply(ledger.replayer.Prepare(batch, membership))
	require.NoError(ledger.t, err)
	if change != nil {
		ledger.History, err = ledger.History.Apply(batch.Header.Height, change)
		require.NoError(ledger.t, err)
	}
	ledger.lastHeader, ledger.Now = batch.Header, batch.Header.Timestamp.Add(time.Millisecond)
	if !ledger.options.DiscardsBatches {
		ledger.Batches = append(ledger.Batches, batch)
	}
	if ledger.options.OnBatch != nil {
		ledger.options.OnBatch(batch, result)
	}
	return result
}

// BuildWitness returns the witness that an origin with Store would attach to transaction.
func (ledger *Ledger) BuildWitness(transaction *proof.Transaction, maxBytes int) ([]byte, error) {
	return ledger.replayer.BuildWitness(context.Background(), ledger.History.Latest(), ledger.Now, transaction, maxBytes)
}

// Ordered describes a transaction that is in the ledger.
type Ordered struct {
	TransactionHash proof.Hash
	Position        proof.Position
	Height          proof.Height
	Outcome         proof.Outcome
}

// CommitTransaction applies a batch with one transaction, which the first replica of its Party submits.
// A zero Nonce or Expiry is filled in.
func (ledger *Ledger) CommitTransaction(transaction proof.Transaction) Ordered {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	submission := ledger.SignSubmission(ledger.GetReplica(transaction.Party), transaction)
	result := ledger.AppendBatch(submission)
	return Ordered{submission.TransactionHashes[0], ledger.LastPosition(), result.Height, result.Outcomes[0]}
}

// Commit applies a batch with one transaction of party and returns its outcome.
func (ledger *Ledger) Commit(party proof.PartyID, body *txbody.Body) proof.Outcome {
	return ledger.CommitTransaction(NewTransaction(party, body)).Outcome
}

// NewTransaction returns a transaction of the SQL user "test".
func NewTransaction(party proof.PartyID, body *txbody.Body) proof.Transaction {
	return proof.Transaction{Party: party, User: "test", Body: body.AppendEncoding(nil)}
}
