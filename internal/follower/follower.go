// Package follower is what replica nodes and verifiers share: a verified copy of the ledger, and the
// state that results from replaying it.
package follower

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/governance"
	"github.com/vinterhall/vinterdb/internal/hashindex"
	"github.com/vinterhall/vinterdb/internal/integrity"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/relay"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/statesync"
	"github.com/vinterhall/vinterdb/internal/token"
	"github.com/vinterhall/vinterdb/internal/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

// Subdirectories of the data directory.
const (
	LedgerDirectoryName = node.LedgerDirectoryName
	StateDirectoryName  = "state"
)

// Options holds a role's hooks.
type Options struct {
	// DiscardAbove, if set, durably discards what the role has derived from the batches above height, which a
	// fork recovery is about to remove. It may be called again after a crash.
	DiscardAbove func(height proof.Height) error
	// FindMaxTransferHeight, if set, limits the heights that the node copies instead of replaying.
	FindMaxTransferHeight func(ctx context.Context, runtime *node.Runtime, store *ledger.Store) (proof.Height, error)
	// OnAppended is relay.SubscriberConfig.OnAppended.
	OnAppended func(*proof.Batch)
	// IsStarved, if set, reports that the process gets too little CPU time to relay the ledger.
	IsStarved func() bool
}

// Follower keeps a party node's ledger and state current. Its exported fields never change.
type Follower struct {
	Ledger       *ledger.Store
	State        *state.Store
	Subscriber   *relay.Subscriber
	ForkDetector *integrity.ForkDetector
	Tokens       *token.Directory
	// Verifier connects a replica node to its party's verifier. It is nil on a verifier.
	Verifier *verifierclient.Client
	// Hashes finds the party's transactions by hash.
	Hashes *hashindex.Indexer

	history *verifierclient.HistoryClient
	roots   *rootChecker // nil on a verifier
	// isRebuilding is set while a damaged state awaits its replacement.
	isRebuilding   atomic.Bool
	runtime        *node.Runtime
	options        Options
	corruption     atomic.Pointer[error]
	replayer       atomic.Pointer[replay.Replayer]
	committedCount atomic.Uint64
	abortedCount   atomic.Uint64

	maxSealedHeight atomic.Uint64
	// isCopyingState stays set until the restart that follows a copy, although the state is current before that.
	isCopyingState atomic.Bool
}

// Open opens the stores in the node's data directory. Nothing advances until Run.
func Open(ctx context.Context, runtime *node.Runtime, options Options) (*Follower, error) {
	follower := &Follower{runtime: runtime, options: options, history: verifierclient.NewHistoryClient(runtime)}
	server, err := follower.openStores(ctx)
	if err != nil {
		follower.history.Close()
		return nil, err
	}
	store := follower.Ledger
	follower.Tokens, err = token.NewDirectory(runtime, follower.State)
	if err == nil && runtime.Self.Role == proof.RoleReplica {
		follower.Verifier = verifierclient.New(verifierclient.Config{Runtime: runtime, Ledger: store, ForkDetector: follower.ForkDetector})
		follower.roots = &rootChecker{follower: follower}
		err = follower.roots.loadMismatch()
	}
	if err != nil {
		return nil, errors.Join(err, follower.Close(ctx))
	}
	runtime.SetTokenAuthenticator(follower.Tokens.Authenticate)
	follower.Subscriber = relay.NewSubscriber(relay.SubscriberConfig{
		Endpoint: runtime.Endpoint, Store: store, Server: server, Self: runtime.Self, Logger: runtime.Logger, Trace: runtime.CommitTrace,
		OnEvidence: follower.ForkDetector.ReportEvidence, IsOverloaded: follower.isOverloaded, OnEarlyBatch: follower.prepareEarly, OnAppended: options.OnAppended,
	})
	governance.RegisterHTTP(runtime, store)
	statesync.Serve(runtime.Endpoint, follower.State)
	runtime.Metrics.MustRegister(usageCollector{store, follower.State})
	runtime.RegisterCounter("committed_transactions_total", "Replayed transactions of all parties that committed.", follower.committedCount.Load)
	runtime.RegisterCounter("aborted_transactions_total", "Replayed transactions of all parties that aborted.", follower.abortedCount.Load)
	runtime.RegisterGauge("pruned_height", "Height below which this node may read history from its verifier.", func() float64 { return float64(follower.GetStatus().PrunedHeight) })
	runtime.RegisterGauge("replay_backlog_batches", "Checkpointed batches that this node has not replayed.", func() float64 {
		return max(0, float64(follower.Subscriber.ReceivedHeight())-float64(follower.State.Height()))
	})
	return follower, nil
}

func (follower *Follower) isOverloaded() bool {
	const maxReplayDelay = time.Second
	isStarved := follower.options.IsStarved
	return isStarved != nil && isStarved() || follower.Subscriber.IsReplayDelayed(follower.State.Height(), maxReplayDelay)
}

// Run follows the ledger until ctx ends or a store fails. After each batch is visible in State it calls
// onApplied, which may be nil and delays replay for as long as it runs.
func (follower *Follower) Run(ctx context.Context, onApplied func(*proof.Batch, *replay.Result) error) error {
	initialLedgerHeight := follower.Ledger.Height()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, follower.history.Close) // A verifier's keep-alives could otherwise delay the exit without a bound.
	group.Go(func() error { return follower.Subscriber.Run(ctx) })
	group.Go(func() error { return follower.ForkDetector.Run(ctx) })
	group.Go(func() error { return follower.watchAdminKey(ctx) })
	group.Go(func() error {
		return integrity.MaintainLedger(ctx, follower.runtime, follower.Ledger, follower.getRestartHeight)
	})
	group.Go(func() error { return follower.Hashes.Run(ctx) })
	if follower.runtime.Retention != node.RetainAll {
		group.Go(func() error { return follower.prunePeriodically(ctx) })
	}
	if follower.Verifier != nil {
		group.Go(func() error { return follower.Verifier.Run(ctx) })
		group.Go(func() error { return follower.recordStateError(follower.roots.run(ctx)) })
	}
	group.Go(func() error { return follower.removeDamagedState(ctx, initialLedgerHeight) })
	group.Go(func() error {
		err := follower.transferStateIfFarBehind(ctx, initialLedgerHeight)
		if err == nil {
			group.Go(func() error { return follower.recordStateError(follower.scrubState(ctx)) })
			err = follower.replayLedger(ctx, onApplied)
		}
		return follower.recordStateError(err)
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-follower.Ledger.Failed():
			return follower.Ledger.Err()
		case <-follower.State.Failed():
			return follower.recordStateError(follower.State.Err())
		}
	})
	return group.Wait()
}

// recordStateError remembers corruption for Close, and returns err.
func (follower *Follower) recordStateError(err error) error {
	if errors.Is(err, state.ErrCorrupt) {
		follower.corruption.CompareAndSwap(nil, &err)
	}
	return err
}

// Close makes the applied height durable and closes the stores. Run must have returned. If corrupt state
// ended Run, Close repairs it or starts its replacement, and returns node.ErrRestart. The repair may wait
// for a peer until ctx ends.
func (follower *Follower) Close(ctx context.Context) error {
	follower.history.Close()
	err := follower.State.Close()
	if cause := follower.corruption.Load(); cause != nil {
		err = follower.recoverState(ctx, *cause)
	}
	return errors.Join(err, follower.Hashes.Close(), follower.Ledger.Close())
}

// CheckRoots returns an error while the node's roots differ from countersigned ones.
func (follower *Follower) CheckRoots() error {
	if follower.roots != nil {
		if mismatch := follower.roots.mismatch.Load(); mismatch != nil {
			return mismatch
		}
	}
	return nil
}

// IsDisputed reports whether the node must refuse writes and label reads, however current it is.
func (follower *Follower) IsDisputed() bool {
	return follower.ForkDetector.IsForked() || follower.CheckRoots() != nil
}

// GetStatus returns the status fields that do not depend on the role.
func (follower *Follower) GetStatus() node.Status {
	height := follower.State.Height()
	status := node.Status{Height: height, Epoch: follower.Ledger.Membership().Latest().Epoch}
	status.PrunedHeight = max(follower.Ledger.PrunedHeight(), follower.State.BaseHeight())
	switch receivedHeight, rootErr := follower.Subscriber.ReceivedHeight(), follower.CheckRoots(); {
	case follower.ForkDetector.IsForked():
		status.Detail = "the log is forked"
	case follower.corruption.Load() != nil:
		status.Detail = "waiting for a peer to repair the damaged state"
	case rootErr != nil:
		status.Detail = rootErr.Error()
	case follower.isCopyingState.Load():
		status.Detail = "catching up: copying the state from a peer"
	case follower.Subscriber.IsFresh(height):
		status.Ready = true
	case receivedHeight > height:
		status.Detail = fmt.Sprintf("catching up: %d batches behind", receivedHeight-height)
	default:
		status.Detail = "no heartbeat from a log leader"
	}
	status.Stale = !status.Ready
	return status
}

// GetCountersignatureLag returns the age in seconds of the oldest batch above countersignedHeight, or 0.
func (follower *Follower) GetCountersignatureLag(countersignedHeight proof.Height) float64 {
	header, err := follower.Ledger.ReadHeader(max(countersignedHeight, follower.Ledger.PrunedHeight()) + 1)
	if err != nil {
		return 0
	}
	return max(0, follower.runtime.Now().Sub(header.Timestamp.Time()).Seconds())
}
