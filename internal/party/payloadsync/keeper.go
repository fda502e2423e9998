// Package payloadsync keeps a node's payload store complete: it serves payloads to peers, fetches missing ones, and scrubs, archives
// and expires the stored ones. docs/internals/attachments.md has the protocol.
package payloadsync

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// stepInterval collects the batches of a busy ledger into one step.
	stepInterval = 100 * time.Millisecond
	// saveInterval bounds the batches that a restart reads again.
	saveInterval = 5 * time.Second
)

// Keeper owns the payload store of a node of any role.
type Keeper struct {
	*payload.Store
	runtime   *node.Runtime
	ledger    *ledger.Store
	client    client
	abandoned erasure.AbandonedIndex
	// Erasures and the next three fields are nil on a log node.
	Erasures     *erasure.Tracker
	state        *state.Store
	isFresh      func() bool
	getStatement func() *proof.QuorumStatement
	// derivedHeight is the last result of Erasures.Derive.
	derivedHeight atomic.Uint64
	// A verifier uses reports, and a log node tally.
	reports reportQueue
	tally   reportTally
	// copiedHeight is the last height that was copied from a sibling, which had applied the outcomes.
	copiedHeight proof.Height
	// hasFailedToAdopt says that the node's archive lacks the objects of its siblings, or is down, so it copies their records.
	hasFailedToAdopt bool

	fetchRequests chan struct{}
	damageReports chan proof.Position
	repairedCount atomic.Uint64
}

// ChooseSegmentBytes returns payload.Options.MaxSegmentBytes for a party node with a local limit of maxLocalBytes, or 0 for one without.
func ChooseSegmentBytes(maxLocalBytes int64) int64 {
	const segmentsPerLimit = 256
	return min(maxLocalBytes/segmentsPerLimit, payload.DefaultMaxSegmentBytes)
}

func getStoreOptions(runtime *node.Runtime, source *ledger.Store) payload.Options {
	// maxOpenBytes bounds what a restart reads, and the disk space that the archive cannot relieve. Segments stay open until replay has
	// passed them, and beyond the limit a lagging node must read its batches again and fetch their payloads.
	const maxOpenBytes, openSharePerLimit = 2 << 30, 16
	options := payload.Options{
		FS: runtime.FS, Directory: runtime.GetDataPath(payload.DirectoryName), Ledger: source, Archive: runtime.Archive,
		IsLogNode: runtime.Self.Role == proof.RoleLog, AbandonedDirectory: runtime.GetDataPath(integrity.BranchDirectoryName),
	}
	if options.IsLogNode {
		return options
	}
	options.MaxOpenBytes = maxOpenBytes
	if limit := runtime.Config.Storage.MaxLocalMiB << 20; limit > 0 {
		options.MaxSegmentBytes, options.MaxOpenBytes = ChooseSegmentBytes(limit), min(limit/openSharePerLimit, maxOpenBytes)
	}
	return options
}

// Open opens the store, after any recovery has rewound source, and serves it to peers.
func Open(ctx context.Context, runtime *node.Runtime, source *ledger.Store) (*Keeper, error) {
	options := getStoreOptions(runtime, source)
	abandoned, err := erasure.LoadAbandonedIndex(runtime.FS, options.AbandonedDirectory)
	if err != nil {
		return nil, err
	} else if !abandoned.IsEmpty() {
		// A replica node's disk is replaceable, so it must not take the party's only copy.
		options.IsErasable, options.KeepsAbandonedObjects = abandoned.HasPayload, runtime.Self.Role == proof.RoleReplica
	}
	store, err := payload.Open(options)
	if err != nil {
		return nil, err
	}
	keeper := &Keeper{
		Store: store, runtime: runtime, ledger: source, abandoned: abandoned, client: client{endpoint: runtime.Endpoint, self: runtime.Self},
		fetchRequests: make(chan struct{}, 1), damageReports: make(chan proof.Position, 1),
	}
	if runtime.Self.Role != proof.RoleLog && store.Height() >= max(source.PrunedHeight(), source.AdoptedHeight()) {
		// The store must be current to take the payloads that arrive with new batches. RunOnPartyNode repeats this and reports an error.
		_ = keeper.followLedger(ctx, source.Height())
	}
	runtime.Endpoint.Handle(Service, NewHandler(store.ReadPayloads))
	runtime.Endpoint.Handle(recordService, keeper.serveRecords)
	runtime.RegisterCounter("payload_bytes_total", "Bytes of the payloads that the received batches declare.", store.CountAppendedBytes)
	runtime.RegisterCounter("payload_fetched_bytes_total", "Bytes of payloads that this node has fetched apart from their batches.", keeper.client.fetchedBytes.Load)
	runtime.RegisterCounter("payload_repairs_total", "Damaged segments of payloads that this node has repaired.", keeper.repairedCount.Load)
	runtime.RegisterGauge("payloads_missing", "Payloads that this node has yet to fetch.", func() float64 { return float64(store.CountMissing()) })
	runtime.RegisterGauge("payload_backlog_batches", "Batches of the ledger that the payload store has not reached.", func() float64 {
		return max(0, float64(source.Height())-float64(store.Height()))
	})
	return keeper, nil
}

// Close closes the store. The ledger must still be open.
func (keeper *Keeper) Close() error {
	keeper.client.close()
	return keeper.Store.Close()
}

// RunOnPartyNode maintains the store until ctx ends or it fails. isFresh reports whether the log's heartbeats confirm the state.
// getStatement returns the newest quorum statement about the ledger, or nil.
func (keeper *Keeper) RunOnPartyNode(ctx context.Context, isFresh func() bool, getStatement func() *proof.QuorumStatement) error {
	keeper.isFresh, keeper.getStatement = isFresh, getStatement
	if keeper.runtime.Self.Role == proof.RoleVerifier {
		keeper.reports.added = make(chan struct{}, 1)
	}
	return keeper.run(ctx, keeper.scrubPeriodically, keeper.archivePeriodically, keeper.erasePeriodically, keeper.reportErasures)
}

// RunOnLogNode maintains the store until ctx ends or it fails.
func (keeper *Keeper) RunOnLogNode(ctx context.Context) error {
	keeper.runtime.Endpoint.Handle(ErasureService, keeper.serveErasureReports)
	return keeper.run(ctx, keeper.expirePeriodically)
}

func (keeper *Keeper) run(ctx context.Context, tasks ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range append(tasks, keeper.advancePeriodically, keeper.fetchMissingPayloads) {
		group.Go(func() error { return task(ctx) })
	}
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-keeper.Failed():
			return keeper.Err()
		}
	})
	return group.Wait()
}

// advancePeriodically does the work that each batch causes apart from the commit path. It sleeps while the ledger is idle.
func (keeper *Keeper) advancePeriodically(ctx context.Context) error {
	for saveTime, isFailing := time.Now(), false; ; {
		changed, startHeight := keeper.Changed(), keeper.Height()
		ledgerChanged := keeper.ledger.Changed()
		isBehind, err := keeper.advance(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			keeper.runtime.Logger.Warn("the payload store waits", "height", keeper.Height(), "error", err)
		}
		isFailing = err != nil
		if keeper.CountMissing() > 0 {
			sendIfEmpty(keeper.fetchRequests, struct{}{})
		}
		if time.Since(saveTime) >= saveInterval || keeper.CanFinishSegment() {
			if err := keeper.SaveProgress(); err != nil {
				return err
			}
			saveTime = time.Now()
		}
		if isBehind && err == nil && keeper.Height() > startHeight && ctx.Err() == nil {
			continue
		}
		var retry <-chan time.Time
		if isBehind || isFailing || keeper.CheckedHeight() < keeper.Height() {
			retry = time.After(stepInterval)
		} else if keeper.SavedHeight() < keeper.Height() {
			retry = time.After(saveInterval)
		}
		select {
		case <-changed:
		case <-ledgerChanged:
		case <-retry:
		case <-ctx.Done():
		}
		if err := notify.Sleep(ctx, stepInterval); err != nil {
			return err
		}
	}
}

// advance appends a bounded part of what the store lacks of the ledger, and discards the payloads of aborted transactions.
func (keeper *Keeper) advance(ctx context.Context) (isBehind bool, _ error) {
	if keeper.state == nil { // A log node knows no outcomes.
		return false, keeper.DiscardAborted(keeper.ledger.CommittedHeight(), nil)
	}
	ledgerHeight := keeper.ledger.Height()
	followErr := keeper.followLedger(ctx, ledgerHeight)
	err := keeper.DiscardAborted(max(keeper.state.Height(), keeper.copiedHeight), func(height proof.Height) ([]proof.Outcome, error) {
		if height <= keeper.copiedHeight {
			return nil, nil
		}
		return keeper.readOutcomes(ctx, height)
	})
	return keeper.Height() < ledgerHeight, errors.Join(followErr, err)
}

func (keeper *Keeper) readOutcomes(ctx context.Context, height proof.Height) ([]proof.Outcome, error) {
	result, err := keeper.state.ReadResult(height)
	return result.Outcomes, cmp.Or(err, ctx.Err())
}

func sendIfEmpty[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
