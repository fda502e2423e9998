package replica

import (
	"context"
	"encoding/binary"
	"log/slog"

	"golang.org/x/sync/semaphore"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

// snapshotAdvancer gives a transaction a newer snapshot height just before its submission. All tables share replay's
// conflict window, so writes to other tables would otherwise abort a transaction that has no conflict.
type snapshotAdvancer struct {
	// running leaves cores for the other transactions when an outage has made many snapshots old.
	running *semaphore.Weighted
	logger  *slog.Logger
}

func newSnapshotAdvancer(logger *slog.Logger) snapshotAdvancer {
	const maxRunningCount = 2
	return snapshotAdvancer{semaphore.NewWeighted(maxRunningCount), logger}
}

// advanceBody returns encoded with a recent snapshot height. If a read has a conflict or the check fails, it returns encoded
// unchanged, and replay decides.
func (advancer snapshotAdvancer) advanceBody(ctx context.Context, store *state.Store, encoded []byte) []byte {
	// A check can take long enough for its target to become old, but it reads versions faster than replay writes them.
	const maxRoundCount = 8
	// Replay checks each read against each generation of the window since the snapshot. With manyReadsCount
	// reads, that work is better done once, here.
	const manyReadsCount = 4096
	for round := range maxRoundCount {
		target := store.Snapshot()
		isOld, _ := catalog.IsSnapshotOld(target.GetData, txbody.ReadSnapshotHeight(encoded), target.Height())
		if !isOld && (round > 0 || len(encoded) < manyReadsCount) {
			break
		}
		body, err := txbody.Decode(encoded)
		readCount, _ := body.CountOperations()
		if err != nil || readCount == 0 || !isOld && readCount < manyReadsCount || !advancer.canAdvance(ctx, store, &body, target) {
			break
		}
		body.SnapshotHeight = target.Height()
		encoded = body.AppendEncoding(make([]byte, 0, len(encoded)+binary.MaxVarintLen64))
	}
	return encoded
}

func (advancer snapshotAdvancer) canAdvance(ctx context.Context, store *state.Store, body *txbody.Body, target *state.Snapshot) bool {
	if advancer.running.Acquire(ctx, 1) != nil {
		return false
	}
	defer advancer.running.Release(1)
	canAdvance, err := replay.CanAdvanceSnapshot(ctx, store, body, target)
	if err != nil && ctx.Err() == nil {
		advancer.logger.Warn("cannot check an old snapshot", "snapshot_height", body.SnapshotHeight, "error", err)
	}
	return canAdvance
}
