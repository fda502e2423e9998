package relay

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A busy ledger is synced at each step, because one large sync stalls the others on the same disk.
	syncInterval     = time.Second
	syncStepInterval = 100 * time.Millisecond
	syncStepBytes    = 512 << 10
)

// SubscriberConfig configures NewSubscriber.
type SubscriberConfig struct {
	// Endpoint's membership selects the sources, and the subscriber keeps it current.
	Endpoint *transport.Endpoint
	// Store must have no other appender.
	Store *ledger.Store
	// Payloads, unless it is nil, takes the payloads of the appended batches.
	Payloads *payload.Store
	// Server, if not nil, forwards heartbeats to the node's siblings.
	Server *Server
	Self   proof.Node
	Logger *slog.Logger
	Trace  *committrace.Trace
	// OnEvidence, if not nil, receives proof that a source's log conflicts with Store or with itself.
	// It is called concurrently, and again for as long as the conflict lasts.
	OnEvidence func(*proof.Evidence)
	// CheckBranch, if not nil, receives the history up to a source's checkpoint. An error refuses the batches under it.
	CheckBranch func(*proof.MembershipHistory) error
	// IsOverloaded may be nil. While it returns true, Server forwards no heartbeats, and a sibling fetches for the party.
	IsOverloaded func() bool
	// WaitForSpace, if not nil, precedes each append.
	WaitForSpace func(ctx context.Context, byteCount int) error
	// OnEarlyBatch, if not nil, receives batches that no checkpoint may ever cover. It must not block, and is called concurrently.
	OnEarlyBatch func(*proof.Batch)
}

// Subscriber keeps a party node's ledger current. It appends only batches that it has verified to be
// under a checkpoint, so all of the ledger may be replayed. It never waits for replay.
type Subscriber struct {
	config         SubscriberConfig
	freshness      freshnessTracker
	receivedHeight atomic.Uint64
	unsyncedBytes  atomic.Int64
	sources        *sourceSet
	// prunedCheckpoints is the queue of comparePrunedCheckpoints.
	prunedCheckpoints chan peerCheckpoint

	// ingestMutex serializes the appends of all sources, and guards upcoming.
	ingestMutex sync.Mutex
	// upcoming are checkpoints above the ledger, in ascending order.
	upcoming []*proof.Checkpoint
	// arrivals is indexed by height, modulo its length.
	arrivals [1024]atomic.Pointer[arrival]
}

// arrival is the time at which the batches from firstHeight to lastHeight were received and verified.
type arrival struct {
	firstHeight, lastHeight proof.Height
	time                    time.Time
}

// NewSubscriber returns a subscriber, which is stale until Run has received a heartbeat.
func NewSubscriber(config SubscriberConfig) *Subscriber {
	subscriber := &Subscriber{config: config, prunedCheckpoints: make(chan peerCheckpoint, 1)}
	subscriber.freshness = freshnessTracker{store: config.Store, onMatch: subscriber.handleMatch}
	if subscriber.sources = newSourceSet(subscriber); config.Server != nil {
		config.Server.sources.Store(subscriber.sources)
	}
	return subscriber
}

// Run follows the log until ctx ends, the store fails, or the ledger activates an unsupported format.
func (subscriber *Subscriber) Run(ctx context.Context) error {
	subscriber.config.Endpoint.SetPartyMembership(subscriber.config.Store.Membership(), subscriber.config.Self.Party)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return subscriber.syncPeriodically(ctx) })
	group.Go(func() error { return subscriber.sources.run(ctx) })
	group.Go(func() error { return subscriber.followFallbackSources(ctx) })
	group.Go(func() error { return subscriber.comparePrunedCheckpoints(ctx) })
	return group.Wait()
}

// ReceivedHeight returns the highest height known to be under a checkpoint. During a catch-up it is
// above the ledger's height.
func (subscriber *Subscriber) ReceivedHeight() proof.Height {
	return max(proof.Height(subscriber.receivedHeight.Load()), subscriber.config.Store.Height())
}

// FindArrivalTime returns when the batch at height was received, if that was recently.
func (subscriber *Subscriber) FindArrivalTime(height proof.Height) (time.Time, bool) {
	group := subscriber.getArrivalSlot(height).Load()
	if group == nil || height < group.firstHeight || height > group.lastHeight {
		return time.Time{}, false
	}
	return group.time, true
}

// IsReplayDelayed reports whether a node at appliedHeight received its next batch more than maxDelay ago.
func (subscriber *Subscriber) IsReplayDelayed(appliedHeight proof.Height, maxDelay time.Duration) bool {
	if appliedHeight >= subscriber.config.Store.Height() {
		return false
	}
	arrivalTime, found := subscriber.FindArrivalTime(appliedHeight + 1)
	return !found || time.Since(arrivalTime) > maxDelay
}

func (subscriber *Subscriber) getArrivalSlot(height proof.Height) *atomic.Pointer[arrival] {
	return &subscriber.arrivals[height%proof.Height(len(subscriber.arrivals))]
}

// syncPeriodically bounds what a power loss makes the node fetch again. An idle ledger costs no wake-up.
func (subscriber *Subscriber) syncPeriodically(ctx context.Context) error {
	store := subscriber.config.Store
	for {
		if err := store.WaitForHeight(ctx, store.SyncedHeight()+1); err != nil {
			return err
		}
		for start := time.Now(); time.Since(start) < syncInterval; {
			if err := notify.Sleep(ctx, syncStepInterval); err != nil {
				return err
			}
			if subscriber.unsyncedBytes.Load() >= syncStepBytes {
				break
			}
		}
		subscriber.unsyncedBytes.Store(0)
		if err := store.Sync(); err != nil {
			return err
		}
	}
}

func (subscriber *Subscriber) reportEvidence(evidence *proof.Evidence) {
	if evidence != nil && subscriber.config.OnEvidence != nil {
		subscriber.config.OnEvidence(evidence)
	}
}
