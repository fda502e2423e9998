// Package partynode is what replica nodes and verifiers share: a verified copy of the ledger, and the
// state that results from replaying it.
package partynode

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/token"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/hashindex"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// Subdirectories of the data directory.
const (
	LedgerDirectoryName = node.LedgerDirectoryName
	StateDirectoryName  = "state"
	// RestoreDirectoryName holds the partial copy of a restore. It is deleted without a check, so no operator must choose that name.
	RestoreDirectoryName = ".vinterdb-partial-restore"
)

// CaughtUpFileName is an empty file which records that a replica node has been current at least once with its present ledger.
const CaughtUpFileName = "caught-up"

// Options holds a role's hooks.
type Options struct {
	// DiscardAbove, if set, durably discards what the role has derived from the batches above height, which a
	// fork recovery is about to remove. It may be called again after a crash.
	DiscardAbove func(height proof.Height) error
	// FindMaxTransferHeight, if set, limits the heights that the node copies instead of replaying.
	FindMaxTransferHeight func(ctx context.Context, runtime *node.Runtime, store *ledger.Store) (proof.Height, error)
	// Inventory is required on a verifier.
	Inventory InventoryHooks
	// IsSlow, if set, reports that the machine is too slow to relay the ledger.
	IsSlow func() bool
}

// Node keeps a party node's ledger and state current. Its exported fields never change.
type Node struct {
	Ledger       *ledger.Store
	State        *state.Store
	Payloads     *payloadsync.Keeper
	Subscriber   *relay.Subscriber
	ForkDetector *integrity.ForkDetector
	Comparer     *integrity.Comparer
	Tokens       *token.Directory
	// Verifier connects a replica node to its party's verifier. It is nil on a verifier.
	Verifier *verifierclient.Client
	// Hashes finds the party's transactions by hash.
	Hashes *hashindex.Indexer

	history          *verifierclient.HistoryClient
	replayFetchSlots chan struct{}
	tokenGate        tokenGate
	replayMeter      *replayMeter
	roots            *rootChecker // nil on a verifier
	// isRebuilding is set while a damaged state awaits its replacement.
	isRebuilding        atomic.Bool
	runtime             *node.Runtime
	options             Options
	corruption          atomic.Pointer[error]
	replayer            atomic.Pointer[replay.Replayer]
	collectedStatement  atomic.Pointer[proof.QuorumStatement]
	committedCount      atomic.Uint64
	abortedCount        atomic.Uint64
	earlyBatchCount     atomic.Uint64
	earlyExecutionCount atomic.Uint64
	rewindCount         atomic.Uint64
	stalledBatchCount   atomic.Uint64

	pruningPassCount atomic.Uint64
	maxSealedHeight  atomic.Uint64
	// isCopyingState stays set until the restart that follows a copy, although the state is current before that.
	isCopyingState atomic.Bool
	joinsLate      atomic.Bool
	// joinInventory is set while a verifier joins. inventoryHeight is that of the last one that it has published.
	joinInventory   *state.Inventory
	inventoryHeight atomic.Uint64
}

// Open opens the stores in the node's data directory. Nothing advances until Run.
func Open(ctx context.Context, runtime *node.Runtime, options Options) (*Node, error) {
	partyNode := &Node{runtime: runtime, options: options, history: verifierclient.NewHistoryClient(runtime), replayFetchSlots: make(chan struct{}, maxReplayFetches)}
	partyNode.connectUpstream()
	server, err := partyNode.openStores(ctx)
	if err != nil {
		partyNode.history.Close()
		return nil, err
	}
	store := partyNode.Ledger
	partyNode.Tokens, err = token.NewDirectory(runtime, partyNode.State)
	if partyNode.tokenGate.partyNode = partyNode; err == nil {
		err = partyNode.tokenGate.loadHeight()
	}
	if err == nil && runtime.Self.Role == proof.RoleReplica {
		partyNode.Verifier = verifierclient.New(verifierclient.Config{Runtime: runtime, Ledger: store, ForkDetector: partyNode.ForkDetector})
		partyNode.roots = &rootChecker{partyNode: partyNode}
		err = partyNode.roots.loadMismatch()
	}
	if err != nil {
		return nil, errors.Join(err, partyNode.Close(ctx))
	}
	partyNode.Subscriber = relay.NewSubscriber(relay.SubscriberConfig{
		Endpoint: runtime.Endpoint, Store: store, Payloads: partyNode.Payloads.Store, Server: server, Self: runtime.Self, Logger: runtime.Logger, Trace: runtime.CommitTrace,
		OnEvidence: partyNode.ForkDetector.ReportEvidence, IsOverloaded: partyNode.isOverloaded, OnEarlyBatch: partyNode.offerEarlyBatch,
		CheckBranch: partyNode.ForkDetector.Follower.CheckHistory, WaitForSpace: runtime.Disk.WaitForSpace,
	})
	partyNode.Comparer = integrity.NewComparer(partyNode.ForkDetector)
	runtime.SetTokenAuthenticator(partyNode.tokenGate.authenticateToken)
	runtime.ServeMembership(store)
	statesync.Serve(runtime.Endpoint, partyNode.State)
	if runtime.Self.Role == proof.RoleVerifier {
		partyNode.servePrefixProofs()
		partyNode.serveObjects()
	}
	partyNode.registerOffloadMetrics()
	partyNode.replayMeter = newReplayMeter(partyNode)
	partyNode.registerBaseRunMetrics()
	runtime.Metrics.MustRegister(usageCollector{store, partyNode.State}, partyNode.replayMeter)
	runtime.RegisterCounter("committed_transactions_total", "Replayed transactions of all parties that committed.", partyNode.committedCount.Load)
	runtime.RegisterCounter("aborted_transactions_total", "Replayed transactions of all parties that aborted.", partyNode.abortedCount.Load)
	runtime.RegisterCounter("early_batches_total", "Replayed batches whose preparation began before their checkpoint arrived.", partyNode.earlyBatchCount.Load)
	runtime.RegisterCounter("early_executions_total", "Replayed batches whose execution began before their checkpoint arrived.", partyNode.earlyExecutionCount.Load)
	runtime.RegisterCounter("replay_rewinds_total", "Times that replay undid early batches because the log had replaced them.", partyNode.rewindCount.Load)
	runtime.RegisterCounter("disk_stalled_batches_total", "Replayed batches whose execution waited for a read from the disk.", partyNode.stalledBatchCount.Load)
	runtime.RegisterCounter("pruning_passes_total", "Attempts to delete or seal expired history.", partyNode.pruningPassCount.Load)
	runtime.RegisterGauge("pruned_height", "Height below which this node may read history from its verifier.", func() float64 { return float64(partyNode.GetStatus().PrunedHeight) })
	runtime.RegisterCounter("ledger_fetched_bytes_total", "Bytes of batches and checkpoints that this node has received from outside its party.", partyNode.Subscriber.CountFetchedBytes)
	runtime.RegisterGauge("ledger_fetch_state", "How this node gets batches: 0 from a sibling, 1 as a stream, 2 as ranges because its party lags.", func() float64 {
		state, _ := partyNode.Subscriber.GetSource()
		return float64(state)
	})
	runtime.RegisterGauge("replay_backlog_batches", "Checkpointed batches that this node has not replayed.", func() float64 {
		return max(0, float64(partyNode.Subscriber.ReceivedHeight())-float64(partyNode.State.Height()))
	})
	return partyNode, nil
}

func (partyNode *Node) isOverloaded() bool {
	const maxReplayDelay = time.Second
	isSlow := partyNode.options.IsSlow
	return isSlow != nil && isSlow() || partyNode.runtime.Disk.GetLevel() >= diskspace.Full ||
		partyNode.Subscriber.IsReplayDelayed(partyNode.State.Height(), maxReplayDelay)
}

// Run follows the ledger until ctx ends or a store fails. After each batch is visible in State it calls
// onApplied, which may be nil and delays replay for as long as it runs.
func (partyNode *Node) Run(ctx context.Context, onApplied func(*proof.Batch, *replay.Result) error) error {
	initialLedgerHeight := partyNode.Ledger.Height()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, partyNode.history.Close) // A verifier's keep-alives could otherwise delay the exit without a bound.
	group.Go(func() error { return partyNode.Subscriber.Run(ctx) })
	isLedgerCurrent := func() bool { return partyNode.Subscriber.IsFresh(partyNode.Ledger.Height()) }
	group.Go(func() error { return partyNode.ForkDetector.Run(ctx, isLedgerCurrent) })
	group.Go(func() error { return partyNode.ForkDetector.Follower.Run(ctx, isLedgerCurrent) })
	group.Go(func() error { return partyNode.Comparer.Run(ctx) })
	group.Go(func() error { return partyNode.watchAdminKey(ctx) })
	group.Go(func() error {
		return integrity.MaintainLedger(ctx, partyNode.runtime, partyNode.Ledger, partyNode.getMaxSealedBatchHeight, partyNode.IsReplayLagging)
	})
	group.Go(func() error {
		isStateCurrent := func() bool { return partyNode.Subscriber.IsFresh(partyNode.State.Height()) }
		return partyNode.Payloads.RunOnPartyNode(ctx, isStateCurrent, partyNode.getQuorumStatement)
	})
	if partyNode.joinInventory == nil { // The base runs have the hashes of the sealed batches.
		group.Go(func() error { return partyNode.Hashes.Run(ctx) })
	}
	group.Go(func() error { return partyNode.maintainBaseRuns(ctx) })
	group.Go(func() error { return partyNode.tokenGate.saveHeightWhenOpen(ctx) })
	if partyNode.State.UsesObjects() {
		group.Go(func() error { return partyNode.offloadPeriodically(ctx) })
	}
	if partyNode.chooseChunkBytes() > 0 {
		group.Go(func() error { return partyNode.prunePeriodically(ctx) })
	}
	if initialLedgerHeight == 0 && partyNode.prunesHistory() {
		group.Go(func() error { return partyNode.joinIfFarBehind(ctx) })
	} else if initialLedgerHeight == 0 && partyNode.usesInventory() && partyNode.joinInventory == nil {
		group.Go(func() error { return partyNode.joinIfInventoryAppears(ctx) })
	} else if partyNode.usesInventory() && partyNode.joinInventory == nil {
		group.Go(func() error { return partyNode.copyPendingObjects(ctx) })
	}
	if partyNode.Verifier != nil {
		group.Go(func() error { return partyNode.Verifier.Run(ctx) })
		group.Go(func() error { return partyNode.recordStateError(partyNode.roots.run(ctx)) })
	}
	group.Go(func() error { return partyNode.removeDamagedState(ctx, initialLedgerHeight) })
	group.Go(func() error {
		err := partyNode.transferStateIfFarBehind(ctx, initialLedgerHeight)
		if err == nil {
			group.Go(func() error { return partyNode.recordStateError(partyNode.scrubState(ctx)) })
			err = partyNode.replayLedger(ctx, onApplied)
		}
		return partyNode.recordStateError(err)
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-partyNode.Ledger.Failed():
			return partyNode.Ledger.Err()
		case <-partyNode.State.Failed():
			return partyNode.recordStateError(partyNode.State.Err())
		}
	})
	return group.Wait()
}

// getQuorumStatement returns the newest verified statement that the node holds, or nil.
func (partyNode *Node) getQuorumStatement() *proof.QuorumStatement {
	if partyNode.Verifier != nil {
		return partyNode.Verifier.GetQuorumStatement()
	}
	return partyNode.collectedStatement.Load()
}

// SetQuorumStatement gives the node a statement that its verifier has collected.
func (partyNode *Node) SetQuorumStatement(statement proof.QuorumStatement) {
	partyNode.collectedStatement.Store(&statement)
}

// recordStateError remembers corruption for Close, and returns err.
func (partyNode *Node) recordStateError(err error) error {
	if errors.Is(err, state.ErrCorrupt) {
		partyNode.corruption.CompareAndSwap(nil, &err)
	}
	return err
}

// Close makes the applied height durable and closes the stores. Run must have returned. If corrupt state
// ended Run, Close repairs it or starts its replacement, and returns node.ErrRestart. The repair may wait
// for a peer until ctx ends.
func (partyNode *Node) Close(ctx context.Context) error {
	partyNode.history.Close()
	gateErr := partyNode.tokenGate.closeGate()
	err := partyNode.State.Close()
	if cause := partyNode.corruption.Load(); cause != nil {
		err = partyNode.recoverState(ctx, *cause)
	}
	err = errors.Join(err, gateErr, partyNode.Hashes.Close(), partyNode.Payloads.Close(), partyNode.Ledger.Close())
	if err == nil && partyNode.joinsLate.Load() {
		return partyNode.discardCopiedHistory()
	}
	return err
}

// CheckRoots returns an error while the node's roots differ from countersigned ones.
func (partyNode *Node) CheckRoots() error {
	if partyNode.roots != nil {
		if mismatch := partyNode.roots.mismatch.Load(); mismatch != nil {
			return mismatch
		}
	}
	return nil
}

// IsDisputed reports whether the node must refuse writes and label reads, however current it is.
func (partyNode *Node) IsDisputed() bool {
	return partyNode.ForkDetector.IsForked() || partyNode.ForkDetector.Follower.GetState() != anchor.Following || partyNode.CheckRoots() != nil
}

// GetStatus returns the status fields that do not depend on the role.
func (partyNode *Node) GetStatus() httpapi.Status {
	height := partyNode.State.Height()
	status := httpapi.Status{Height: height, Epoch: partyNode.Ledger.Membership().Latest().Epoch}
	status.ErasureHeight = partyNode.Payloads.GetErasureHeight()
	status.PrunedHeight = max(partyNode.Ledger.PrunedHeight(), partyNode.State.BaseHeight())
	if job := partyNode.State.Snapshot().Catalog().FindVersionDependentJob(partyNode.Ledger.Membership().Latest().Rules()); job != nil {
		status.BlockingJob = job.Position
	}
	follower := partyNode.ForkDetector.Follower
	branchDetail := follower.DescribeState()
	status.BranchID, status.BranchState = follower.GetBranchID(), string(follower.GetState())
	switch receivedHeight, rootErr := partyNode.Subscriber.ReceivedHeight(), partyNode.CheckRoots(); {
	case partyNode.ForkDetector.IsForked():
		status.Detail, status.BranchState = httpapi.DetailForked, string(anchor.Stopped)
	case partyNode.corruption.Load() != nil:
		status.Detail = "waiting for a peer to repair the damaged state"
	case rootErr != nil:
		status.Detail = rootErr.Error()
	case branchDetail != "":
		status.Detail = branchDetail
	case partyNode.joinsLate.Load():
		status.Detail = "catching up: restarting to join from a recent height"
	case partyNode.isCopyingState.Load():
		status.Detail = "catching up: copying the state from a peer"
	case partyNode.Subscriber.IsFresh(height):
		status.Ready = true
		partyNode.tokenGate.isOpen.Store(true) // A node that has reported itself as ready accepts tokens.
	case receivedHeight > height:
		status.Detail = fmt.Sprintf("catching up: %d batches behind", receivedHeight-height)
	default:
		status.Detail = "no heartbeat from a log leader"
	}
	status.Stale = !status.Ready
	return status
}

// GetCountersignatureLag returns the age in seconds of the oldest batch above countersignedHeight. It returns 0
// if there is no such batch, and nil if the batch is pruned or cannot be read.
func (partyNode *Node) GetCountersignatureLag(countersignedHeight proof.Height) *float64 {
	appliedHeight, unsignedHeight := partyNode.State.Height(), countersignedHeight+1
	if unsignedHeight <= partyNode.Ledger.PrunedHeight() { // The status must not wait for the verifier.
		return nil
	}
	header, err := partyNode.Ledger.ReadHeader(unsignedHeight)
	switch {
	case err == nil:
		return new(max(0, partyNode.runtime.Now().Sub(header.Timestamp.Time()).Seconds()))
	case unsignedHeight > appliedHeight:
		return new(0.0)
	}
	return nil
}
