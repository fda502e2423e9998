// Package replica is the replica role. It serves SQL on the replayed state, submits the resulting
// transactions to the log and answers each with its outcome.
package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/role/replica/autoincrement"
	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

// drainTimeout bounds each of the two waits of a planned stop: for commits in flight, and for the mark
// that tells the siblings not to wait for this node.
const drainTimeout = time.Second

// replica implements engine.Node.
type replica struct {
	*autoincrement.Allocator
	runtime   *node.Runtime
	partyNode *partynode.Node
	verifier  *verifierclient.Client
	submitter *submitter
	siblings  *sibling.Group
	leases    *lease.Client
	pacer     *replayPacer
	jobPacer  jobPacer
	advancer  snapshotAdvancer
	// receiptBuilds counts the goroutines of answerCommits, which read the stores.
	receiptBuilds sync.WaitGroup
	outcomes      *outcomeResolver
	receipts      receiptCache
	contention    contention.Tracker
	scheduler     *contention.Scheduler
	keyring       *keyring.Keyring
	// yieldedKeyNumber is the last reader key that this node has left to a sibling to publish.
	yieldedKeyNumber uint32
	// hasUnrelatedSecret says that the party's newest reader key is under another secret, which this node's must not replace.
	hasUnrelatedSecret atomic.Bool
	slowCommits        slowCommitTimer

	applied        atomic.Pointer[appliedState]
	appliedChanged notify.Signal
	waitingReads   chan *waitingRead
	readsStopped   chan struct{}
	// server is nil until the node listens for SQL clients.
	server     atomic.Pointer[sql.Server]
	isDraining atomic.Bool
	// activeCommitCount is the number of running Commit calls.
	activeCommitCount atomic.Int64

	commitLatency       prometheus.Histogram
	refusedCount        atomic.Uint64
	unknownOutcomeCount atomic.Uint64
}

// Run is the node.RoleFunc of a replica node.
func Run(ctx context.Context, runtime *node.Runtime) (err error) {
	if runtime.Config.SQL.Listen == "" {
		return errors.New("a replica node needs the [sql] section in its configuration")
	}
	r := &replica{runtime: runtime, waitingReads: make(chan *waitingRead, maxWaitingReads), readsStopped: make(chan struct{})}
	r.advancer = newSnapshotAdvancer(r.runtime.Logger)
	r.pacer = newReplayPacer(func() bool { return r.Store().IsSyncLate() })
	r.partyNode, err = partynode.Open(ctx, runtime, partynode.Options{IsSlow: func() bool {
		return r.isReadOnly() || r.siblings.GetWithdrawal() >= sibling.LeftCommitPath
	}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.partyNode.Close(ctx)) }()
	r.outcomes = &outcomeResolver{replica: r, expiryBounds: map[proof.Hash]proof.Timestamp{}}

	r.Allocator = autoincrement.NewAllocator(ledgerCounters{r})
	r.keyring = r.partyNode.NewKeyring(r.newSecretCipher(), r)
	r.verifier = r.partyNode.Verifier
	r.submitter = newSubmitter(runtime, r.getQueueDelay)
	r.leases = lease.NewClient(runtime.Endpoint, r.submitter.log.GetLeader)
	r.scheduler = contention.NewScheduler(contention.Config{Self: runtime.Self.ID, Leader: r.leases, WaitForHeight: r.WaitForHeight})
	r.siblings = sibling.NewGroup(sibling.Config{
		Self: runtime.Self, Endpoint: runtime.Endpoint, WriteMark: r.writeMark, IsCaughtUp: r.isCaughtUp, FindReadHeight: r.findReadHeight,
		IsReadOnly: r.isReadOnly(), GetLoad: r.getLoad, Logger: runtime.Logger,
	})
	if err := r.loadAppliedState(); err != nil {
		return err
	}
	r.commitLatency = runtime.RegisterLatencyHistogram("commit_duration_seconds", "Time from COMMIT to its outcome at this node.")
	runtime.RegisterCounter("refused_commits_total", "Commits refused because this node was stale or overloaded.", r.refusedCount.Load)
	runtime.RegisterCounter("unknown_outcomes_total", "Commits that ended without a known outcome.", r.unknownOutcomeCount.Load)
	r.registerContentionCounters()
	runtime.HandleHTTP("GET "+changefeed.Path, httpapi.ScopeFeed, changefeed.NewHandler(r))
	r.partyNode.Tokens.Mount(r)
	r.mountAccountCopy()
	backup.Mount(runtime, r.Ledger(), r.Store(), r.partyNode.Payloads, r.verifier.GetQuorumStatement)
	runtime.SetStatusSource(r.getStatus)
	return r.run(ctx)
}

// run keeps the commit path alive after ctx ends, until the commits in flight have their outcomes.
func (r *replica) run(ctx context.Context) error {
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWorkers()
	group, workerContext := errgroup.WithContext(workerContext)
	group.Go(func() error { return r.partyNode.Run(workerContext, r.observeBatch) })
	if !r.isReadOnly() { // The log slows no party for a node that only serves reports.
		group.Go(func() error { return r.partyNode.ReportReplay(workerContext, r.submitter.log) })
	}
	for _, worker := range []func(context.Context) error{
		r.submitter.log.Run, r.submitter.run, r.submitter.slotted.run, r.siblings.Run, r.leases.Run, r.driveSchemaJobs, r.reportBaseRuns, r.maintainReaderKey, r.releaseReads,
	} {
		group.Go(func() error { return worker(workerContext) })
	}
	group.Go(func() error {
		defer stopWorkers()
		sqlContext, stopSQL := context.WithCancel(workerContext)
		defer stopSQL()
		defer context.AfterFunc(ctx, func() {
			r.drainCommits()
			stopSQL()
		})()
		if err := r.serveSQL(sqlContext); err != nil && sqlContext.Err() == nil {
			return fmt.Errorf("serve SQL: %w", err)
		}
		markContext, cancel := context.WithTimeout(workerContext, drainTimeout)
		defer cancel()
		// Without the mark, the siblings detach this node themselves after one slow commit.
		if len(r.applied.Load().replicas) > 1 && !r.isReadOnly() {
			_ = r.writeMark(markContext, r.runtime.Self.ID, sibling.Stopped)
		}
		return nil
	})
	defer r.receiptBuilds.Wait()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (r *replica) drainCommits() {
	r.isDraining.Store(true)
	const pollInterval = 10 * time.Millisecond
	deadline := time.Now().Add(drainTimeout)
	// The last sleep lets the connections write their replies.
	for isDrained := false; !isDrained; time.Sleep(pollInterval) {
		isDrained = r.activeCommitCount.Load() == 0 || time.Now().After(deadline)
	}
}

func (r *replica) getStatus() httpapi.Status {
	status, current := r.partyNode.GetStatus(), r.applied.Load()
	if status.Ready {
		switch {
		case !current.isRegistered:
			status.Stale, status.Ready, status.Detail = true, false, "registering with the log"
		case r.server.Load() == nil:
			status.Ready, status.Detail = false, "starting the SQL server"
		case r.isDraining.Load():
			status.Ready, status.Detail = false, "stopping"
		case r.siblings.GetWithdrawal() == sibling.MovingClients:
			status.Ready, status.Detail = false, "slower than the party's other nodes"
		case !r.submitter.log.HasLeader():
			status.Ready, status.Detail = false, "no connection to the log leader"
		}
	}
	status.LacksReaderKey, status.ReadOnly = r.lacksReaderKey(), r.isReadOnly()
	status.CountersignedHeight = r.GetCountersignedHeight(r.Party())
	if status.CountersignedHeight > 0 {
		status.CountersignatureLagSeconds = r.partyNode.GetCountersignatureLag(status.CountersignedHeight)
	}
	if statement := r.verifier.GetQuorumStatement(); statement != nil {
		status.QuorumHeight = statement.LastHeight
	}
	for _, party := range current.membership.Parties {
		status.Parties = append(status.Parties, httpapi.PartyStatus{Party: party.Name, CountersignedHeight: r.GetCountersignedHeight(party.ID)})
	}
	return status
}

func (r *replica) Store() *state.Store { return r.partyNode.State }

func (r *replica) Ledger() *ledger.Store { return r.partyNode.Ledger }

func (r *replica) Party() proof.PartyID { return r.runtime.Self.Party }

func (r *replica) WaitForHeight(ctx context.Context, height proof.Height) error {
	return r.Store().WaitForHeight(ctx, height)
}

func (r *replica) ReadCountersignatures(ctx context.Context, from proof.Height, limit int) ([]proof.Countersignature, error) {
	return r.verifier.ReadCountersignatures(ctx, from, limit)
}

func (r *replica) GetCountersignedHeight(party proof.PartyID) proof.Height {
	return r.verifier.GetCountersignedHeight(party)
}

func (r *replica) ListAlarms() []alarmstore.Alarm { return r.runtime.Alarms.List() }
