package partynode

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A node waits for the objects of each node before it for maxWriteDelay, which exceeds the time between two sync
	// points. That falls to minWriteDelay as its disk fills.
	minWriteDelay, maxWriteDelay = time.Second, 20 * time.Second
)

func (partyNode *Node) getMaxLocalBytes() uint64 {
	return uint64(partyNode.runtime.Config.Storage.MaxLocalMiB) << 20
}

func (partyNode *Node) registerOffloadMetrics() {
	partyNode.registerWitnessMetrics()
	runtime := partyNode.runtime
	runtime.RegisterGauge("local_bytes", "Size of the data directory, if storage.max_local_mib is set.", func() float64 { return float64(runtime.Disk.GetUsedBytes()) })
	runtime.RegisterCounter("written_objects_total", "Objects of versions that this node has written to the archive.", func() uint64 { return partyNode.State.GetOffloadCounts().Written })
	runtime.RegisterCounter("adopted_objects_total", "Objects of versions that this node has found in the archive and verified.", func() uint64 { return partyNode.State.GetOffloadCounts().Adopted })
}

// chooseWriteDelay puts the verifier first, because no commit waits for it, and then the replica nodes.
func (partyNode *Node) chooseWriteDelay() time.Duration {
	runtime, rank := partyNode.runtime, 0
	for peer := range runtime.Endpoint.Membership().Nodes() {
		if runtime.Self.Role == proof.RoleReplica && peer.Party == runtime.Self.Party && (peer.Role == proof.RoleVerifier || peer.ID < runtime.Self.ID) {
			rank++
		}
	}
	return time.Duration(rank) * (maxWriteDelay - time.Duration(runtime.Disk.GetUrgency()*float64(maxWriteDelay-minWriteDelay)))
}

// isEvictionUrgent precedes the level Low, so that a node whose conflict window does not fit stays away from refusing writes.
func (partyNode *Node) isEvictionUrgent() bool {
	const minUrgency = 0.6
	return partyNode.runtime.Disk.GetUrgency() >= minUrgency
}

// offloadPeriodically only logs a failure, because the versions then stay local.
func (partyNode *Node) offloadPeriodically(ctx context.Context) error {
	runtime := partyNode.runtime
	for delay, isFailing := time.Duration(0), false; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		isDone, err := partyNode.State.Offload(ctx, state.OffloadOptions{WriteDelay: partyNode.chooseWriteDelay(), IsUrgent: partyNode.isEvictionUrgent()})
		if err != nil && !isFailing && ctx.Err() == nil {
			runtime.Logger.Warn("versions cannot move to the archive", "error", err)
		}
		if delay, isFailing = runtime.ChoosePassInterval(), err != nil; !isDone {
			delay = 0
		}
	}
}

// evictVersions raises the runtime's excess height in proportion to the excess bytes, and so keeps as much recent data as
// the target size allows. Pruning and sealing follow that height too.
func (partyNode *Node) evictVersions() error {
	const maxStepShare = 0.5
	runtime := partyNode.runtime
	if !partyNode.State.UsesObjects() {
		return nil
	}
	if partyNode.getMaxLocalBytes() == 0 { // The limit has been removed, and the evicted tables have no other way to expire.
		height, err := partyNode.findExpiredHeight(runtime.Retention)
		return errors.Join(err, partyNode.State.Evict(height, false))
	}
	urgency := runtime.Disk.GetUrgency()
	if urgency == 0 {
		return nil
	}
	height := max(runtime.GetExcessHeight(), partyNode.Ledger.PrunedHeight())
	height += proof.Height(urgency * maxStepShare * float64(max(partyNode.Ledger.Height()+1, height)-height))
	runtime.SetExcessHeight(height)
	isUrgent := partyNode.isEvictionUrgent()
	if isUrgent { // Only synced heights can leave.
		if err := partyNode.State.Sync(); err != nil {
			return err
		}
	}
	return partyNode.State.Evict(height, isUrgent)
}

// readAheadLimiter bounds the batches that replay has read but not applied, because they get no further check of the disk's level.
type readAheadLimiter struct {
	store     *state.Store
	maxBytes  uint64 // 0 for no limit.
	byteCount uint64
	// waitHeight precedes the batches that byteCount counts.
	waitHeight proof.Height
}

func (partyNode *Node) newReadAheadLimiter() readAheadLimiter {
	const stepsPerLimit = 64
	return readAheadLimiter{store: partyNode.State, maxBytes: partyNode.getMaxLocalBytes() / stepsPerLimit}
}

// addBatch waits for the previous step once this one is full, so at most two steps are in flight.
func (limiter *readAheadLimiter) addBatch(ctx context.Context, batch *proof.Batch) error {
	if limiter.byteCount += uint64(len(batch.Encoded)); limiter.maxBytes == 0 || limiter.byteCount < limiter.maxBytes {
		return nil
	}
	height := limiter.waitHeight
	limiter.byteCount, limiter.waitHeight = 0, batch.Header.Height
	return limiter.store.WaitForHeight(ctx, height)
}
