// Package ordering runs a log node. It connects the state machine of package consensus to the
// clock, the disk, the other log nodes and the parties.
package ordering

import (
	"cmp"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// logNode implements consensus.Environment. The goroutine that receives an input runs the state
// machine itself, under mutex, which saves a handoff at each step of a commit.
type logNode struct {
	runtime  *node.Runtime
	store    *ledger.Store
	payloads *payloadsync.Keeper
	// log takes the writes to store and payloads.
	log       payloadLog
	relay     *relay.Server
	marks     *markStore
	startTime time.Time
	agreement recoveryAgreement

	mutex sync.Mutex
	// The next four fields are guarded by mutex.
	stages tracedLog
	core   *consensus.Node
	links  *peerLinks
	// timerDeadline is the monotonic time at which timer fires.
	timerDeadline time.Duration

	timer        *time.Timer
	syncRequests chan syncRequest
	failures     chan error

	status        atomic.Pointer[consensus.Status]
	throttles     atomic.Pointer[[]admission.Throttle]
	statusChanges notify.Signal
	// updateStart is the monotonic time at which the running update began, or 0.
	updateStart atomic.Int64
	// The status and the metrics read these copies, because a blocked write holds mutex.
	// awaitedVoters is current only while the node is recovering or has no leader.
	overloadCount atomic.Uint64
	awaitedVoters atomic.Pointer[[]string]

	syncDuration prometheus.Histogram
}

// Run runs a log node until ctx ends or its disk fails. A leader hands over before it returns.
func Run(ctx context.Context, runtime *node.Runtime) (err error) {
	store, err := openLedger(runtime)
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := store.Close(); err == nil {
			err = closeErr
		}
	}()
	payloads, err := payloadsync.Open(ctx, runtime, store)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, payloads.Close()) }()
	log := payloadLog{store, payloads.Store, runtime.Now}
	if err := log.removeIncompleteTail(); err != nil {
		return err
	}
	marks := openMarkStore(runtime.Config.Machine.VolatileFS, memoryBackedRoot, runtime.InitialMembership.NetworkID, runtime.Self.ID, runtime.Logger)
	defer marks.close()
	service := &logNode{
		runtime: runtime, store: store, payloads: payloads, log: log, marks: marks, startTime: time.Now(),
		stages: tracedLog{Log: log, trace: runtime.CommitTrace, uploadLinks: map[proof.NodeID]*committrace.Link{}},
		timer:  time.NewTimer(0), syncRequests: make(chan syncRequest, 1), failures: make(chan error, 1),
	}
	service.relay = relay.NewServer(relay.ServerConfig{
		Endpoint: runtime.Endpoint, Store: store, Payloads: payloads.Store, Logger: runtime.Logger, Trace: runtime.CommitTrace, IsLogNode: true,
		SigningKeys: map[proof.NodeID]ed25519.PrivateKey{runtime.Self.ID: runtime.PrivateKey}, GetLeader: service.getLeader,
	})
	if err = service.serve(ctx); errors.Is(err, consensus.ErrInconsistent) {
		return errors.Join(fmt.Errorf("%w; if a restart fails again, move data_dir aside and start with an empty one", err), marks.discard())
	}
	if adopted := service.agreement.adopted; adopted != nil {
		return cmp.Or(writeRecoveryBatch(store, adopted), err)
	}
	return err
}

func (service *logNode) serve(ctx context.Context) error {
	// The work continues during the handover that follows the end of ctx.
	workContext, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	group, workContext := errgroup.WithContext(workContext)
	service.links = &peerLinks{ctx: workContext, endpoint: service.runtime.Endpoint, trace: service.runtime.CommitTrace}
	defer func() {
		stopWork()
		service.mutex.Lock()
		service.core = nil
		service.mutex.Unlock()
		service.links.group.Wait()
	}()
	prefetcher := newBatchPrefetcher(service.log, func(ctx context.Context, height proof.Height) error {
		return integrity.FetchFallbackRecords(ctx, service.runtime, service.store, height)
	})
	if err := service.startCore(prefetcher); err != nil {
		return err
	}
	service.prepareAgreement()
	service.registerOperatorInterface()
	service.runtime.Endpoint.Handle(peerService, service.servePeer)
	service.runtime.Endpoint.ServeTunnels()
	integrity.ServeLogComparisons(service.runtime, service.store, service.relay)
	leases := lease.NewServer(service.runtime.Endpoint, service.store)
	service.runtime.Endpoint.Handle(logclient.Service, NewClientServer(slotSequencer{service, leases}).Serve)

	group.Go(func() error { return service.runTimer(workContext) })
	group.Go(func() error { return service.relay.RunOnLogNode(workContext) })
	group.Go(func() error { return service.runAgreement(workContext) })
	group.Go(func() error { return service.runSuccessorQueries(workContext) })
	group.Go(func() error { return service.runSyncs(workContext) })
	group.Go(func() error { return service.payloads.RunOnLogNode(workContext) })
	group.Go(func() error { return prefetcher.run(workContext) })
	group.Go(func() error {
		return integrity.MaintainLedger(workContext, service.runtime, service.store, service.getMaxSealedHeight, nil)
	})
	group.Go(func() error {
		leases.Run(workContext)
		return nil
	})
	select {
	case <-workContext.Done():
	case <-ctx.Done():
		service.handOverLeadership()
		stopWork()
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (service *logNode) startCore(catchUpReader consensus.BatchReader) error {
	runtime := service.runtime
	hardState, err := loadHardState(runtime.FS, runtime.GetDataPath(hardStateFileName))
	if err != nil {
		return err
	}
	predecessors, err := findPredecessors(runtime)
	if err != nil {
		return err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:])
	service.core, err = consensus.New(consensus.Config{
		Self: runtime.Self.ID, PrivateKey: runtime.PrivateKey, Membership: runtime.InitialMembership, Predecessors: predecessors,
		Log: &service.stages, CatchUpReader: catchUpReader, HardState: hardState, HighWaterMark: service.marks.load(),
		Environment: service, Random: rand.New(rand.NewChaCha8(seed)), Logger: runtime.Logger,
	})
	if err != nil {
		return err
	}
	if service.core.Status().IsRecovering {
		runtime.Logger.Info("recovering: nothing outside the disk shows that the disk is current", "height", service.store.Height())
		if err := service.marks.discard(); err != nil {
			return err
		}
	}
	service.update(func(*consensus.Node) {})
	return nil
}

// update passes one input to the state machine and publishes its effects. It does nothing once the
// node has stopped.
func (service *logNode) update(input func(*consensus.Node)) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if service.core == nil {
		return
	}
	service.updateStart.Store(int64(service.ReadMonotonicClock()))
	defer service.updateStart.Store(0)
	input(service.core)
	if deadline, err := service.core.Advance(); err != nil {
		select {
		case service.failures <- err:
		default:
		}
	} else if now := service.ReadMonotonicClock(); deadline < service.timerDeadline || service.timerDeadline <= now {
		service.timerDeadline = deadline
		service.timer.Reset(deadline - now)
	}
	status := service.core.Status()
	service.stages.isLeader = status.Leader == service.runtime.Self.ID
	service.overloadCount.Store(service.core.GetOverloadCount())
	if status.IsRecovering || status.Leader == 0 {
		service.awaitedVoters.Store(new(service.core.ListAwaitedVoters()))
	}
	throttles := service.core.ListThrottles()
	if published := service.status.Load(); published == nil || status != *published || !slices.Equal(throttles, service.listThrottles()) {
		service.throttles.Store(new(throttles))
		service.status.Store(new(status))
		service.statusChanges.Broadcast()
	}
	endpoint := service.runtime.Endpoint
	if final := service.store.Membership().At(service.store.CheckpointHeight() + 1); final.Sequence > endpoint.Membership().Sequence {
		endpoint.SetMembership(final)
	}
}

func (service *logNode) runTimer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-service.failures:
			return err
		case <-service.timer.C:
			service.update(func(*consensus.Node) {})
		}
	}
}

func (service *logNode) handOverLeadership() {
	const pollInterval = 2 * time.Millisecond
	var isPending bool
	service.update(func(core *consensus.Node) { isPending = core.PrepareStop() })
	for start := time.Now(); isPending && time.Since(start) < consensus.HandoverTimeout; {
		time.Sleep(pollInterval)
		service.update(func(core *consensus.Node) { isPending = core.IsHandoverPending() })
	}
}

func (service *logNode) ReadMonotonicClock() time.Duration { return time.Since(service.startTime) }

func (service *logNode) ReadDiskLevel() diskspace.Level { return service.runtime.Disk.GetLevel() }

func (service *logNode) ReadWallClock() proof.Timestamp {
	return proof.NewTimestamp(service.runtime.Now())
}

func (service *logNode) getLeader() (term uint64, leader proof.NodeID) {
	status := service.status.Load()
	return status.Term, status.Leader
}

func (service *logNode) PublishHeartbeat(heartbeat consensus.Heartbeat) {
	service.relay.PublishHeartbeat(relay.Heartbeat{
		Term: heartbeat.Term, Height: heartbeat.Height, ConfirmedAt: service.startTime.Add(heartbeat.ConfirmedAt),
	})
}
