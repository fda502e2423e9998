package partynode

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// lowDiskRetention is the longest retention at diskspace.Low.
	lowDiskRetention = nodeconfig.Retention(5 * time.Minute)
	// lowDiskPassInterval replaces the time between passes from diskspace.Low on.
	lowDiskPassInterval = time.Second
	// A replica node deletes history in chunks of at most 1/minChunksPerDisk of its disk, unless that is below minChunkBytes.
	minChunksPerDisk, minChunkBytes = 256, 64 << 10
	maxChunkBytes                   = 32 << 20
)

func (partyNode *Node) prunesHistory() bool {
	return partyNode.runtime.Self.Role == proof.RoleReplica && partyNode.runtime.Retention != nodeconfig.RetainAll
}

// chooseChunkBytes returns the unit in which history is deleted or sealed, or 0 if none is.
func (partyNode *Node) chooseChunkBytes() uint64 {
	chunkBytes, diskBytes := partyNode.runtime.Retention.ChooseChunkBytes(), partyNode.runtime.Disk.GetTotalBytes()
	if partyNode.prunesHistory() && diskBytes > 0 || partyNode.getMaxLocalBytes() > 0 {
		return min(cmp.Or(chunkBytes, maxChunkBytes), max(diskBytes/minChunksPerDisk, minChunkBytes))
	}
	return chunkBytes
}

// SetMaxSealedHeight tells a verifier's Node that countersigning would resume above height after a crash.
func (partyNode *Node) SetMaxSealedHeight(height proof.Height) {
	partyNode.maxSealedHeight.Store(uint64(height))
}

// getRestartHeight returns the height above which history must stay local, because the node reads it again after a crash.
func (partyNode *Node) getRestartHeight() proof.Height {
	height := partyNode.State.SyncedHeight()
	if partyNode.runtime.Self.Role == proof.RoleVerifier {
		return min(height, proof.Height(partyNode.maxSealedHeight.Load()))
	}
	return height
}

// getMaxSealedBatchHeight does not wait for a copy of the state, which starts only once the whole ledger has arrived.
func (partyNode *Node) getMaxSealedBatchHeight() proof.Height {
	if partyNode.isCopyingState.Load() {
		return partyNode.Ledger.Height()
	}
	if partyNode.runtime.Disk.GetUrgency() > 0 { // The payload store may be waiting for the space that sealing frees.
		return partyNode.getRestartHeight()
	}
	// After a crash, the payload store reads the batches above its saved height again.
	return min(partyNode.getRestartHeight(), partyNode.Payloads.SavedHeight())
}

// prunePeriodically only logs a failure, because it costs nothing but disk space. A failed store stops the node itself.
func (partyNode *Node) prunePeriodically(ctx context.Context) error {
	for delay, isFailing := partyNode.runtime.ChoosePassInterval(), false; ; {
		levelChanged := partyNode.runtime.Disk.Changed()
		if partyNode.runtime.Disk.GetLevel() >= diskspace.Low {
			delay = min(delay, lowDiskPassInterval)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-levelChanged:
		case <-time.After(delay):
		}
		evictionErr := partyNode.evictVersions()
		isDone, err := partyNode.pruneHistory(ctx)
		err = errors.Join(evictionErr, err)
		partyNode.pruningPassCount.Add(1)
		if err != nil && !isFailing && ctx.Err() == nil {
			partyNode.runtime.Logger.Warn("pruning is suspended", "error", err)
		}
		delay, isFailing = partyNode.runtime.ChoosePassInterval(), err != nil
		if !isDone && !isFailing {
			delay = 0
		}
	}
}

// findExpiredHeight returns the newest height that is older than retention, or exceeds the local limit, and that a restart does not read.
func (partyNode *Node) findExpiredHeight(retention nodeconfig.Retention) (proof.Height, error) {
	height, err := partyNode.Ledger.FindHeightByTime(proof.NewTimestamp(partyNode.runtime.Now().Add(-time.Duration(retention))))
	return min(max(height, partyNode.runtime.GetExcessHeight()), partyNode.getRestartHeight()), err
}

// pruneHistory deletes what is older than the retention, has a quorum's signatures, and is durable at the party's verifier.
// A verifier seals those versions instead.
func (partyNode *Node) pruneHistory(ctx context.Context) (isDone bool, err error) {
	if partyNode.prunesHistory() && partyNode.runtime.Disk.GetLevel() >= diskspace.Low {
		return partyNode.pruneUnderDiskPressure(ctx)
	}
	height, err := partyNode.findExpiredHeight(partyNode.runtime.Retention)
	if err != nil {
		return true, err
	}
	if !partyNode.prunesHistory() {
		return partyNode.State.Seal(ctx, height)
	}
	height = min(height, partyNode.roots.getConfirmedHeight())
	statement := partyNode.Verifier.GetQuorumStatement()
	if height == 0 || statement == nil || partyNode.IsDisputed() {
		return true, nil
	}
	// A verifier syncs its ledger before its state.
	height, err = partyNode.State.FetchDurableHeight(min(height, statement.LastHeight))
	if err != nil {
		return true, err
	}
	isDone, err = partyNode.State.Prune(ctx, height)
	return isDone, errors.Join(err, partyNode.pruneBatches(height))
}

// pruneUnderDiskPressure shortens the retention and needs either a quorum or the party's verifier, so that neither can fill
// the disk. Each signer of a quorum statement has synced the ledger up to it, from which that verifier can derive all that is deleted here.
func (partyNode *Node) pruneUnderDiskPressure(ctx context.Context) (isDone bool, err error) {
	retention := min(partyNode.runtime.Retention, lowDiskRetention)
	if partyNode.runtime.Disk.GetLevel() >= diskspace.Critical {
		// Only synced heights can be pruned, and the next sync point may be many seconds away.
		if err := partyNode.State.Sync(); err != nil {
			return true, err
		}
		retention = 0
	}
	expiredHeight, err := partyNode.findExpiredHeight(retention)
	if err != nil || expiredHeight == 0 || partyNode.IsDisputed() {
		return true, err
	}
	height, quorumErr := partyNode.findCountersignedHeight(ctx, expiredHeight)
	if height < expiredHeight {
		var durableHeight proof.Height
		if durableHeight, err = partyNode.State.FetchDurableHeight(expiredHeight); err == nil {
			height = max(height, durableHeight)
		} else {
			durableHeight, quorumErr = partyNode.confirmPrefix(ctx, expiredHeight)
			height = max(height, durableHeight)
		}
	}
	if height == 0 {
		return true, errors.Join(quorumErr, err)
	}
	isDone, err = partyNode.State.PruneWithoutSource(ctx, height)
	return isDone, errors.Join(err, partyNode.pruneBatches(height))
}

// findCountersignedHeight returns the highest height up to maxHeight that a quorum has signed with this node's roots, or 0 with an error.
func (partyNode *Node) findCountersignedHeight(ctx context.Context, maxHeight proof.Height) (_ proof.Height, err error) {
	height := min(maxHeight, partyNode.roots.getConfirmedHeight())
	if height == 0 {
		return 0, nil
	}
	statement := partyNode.Verifier.GetQuorumStatement()
	if statement == nil || statement.LastHeight < height {
		if statement, err = verifierclient.FetchQuorumStatement(ctx, partyNode.runtime, partyNode.Ledger); err != nil {
			return 0, err
		}
	}
	return min(height, statement.LastHeight), nil
}

func (partyNode *Node) pruneBatches(height proof.Height) error {
	return errors.Join(partyNode.Ledger.Prune(height), partyNode.Hashes.Prune())
}
