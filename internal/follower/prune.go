package follower

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

// Below minFreeDiskRatio, a replica node keeps at most diskPressureRetention.
const (
	minFreeDiskRatio      = 0.1
	diskPressureRetention = node.Retention(5 * time.Minute)
)

func (follower *Follower) prunesHistory() bool {
	return follower.runtime.Self.Role == proof.RoleReplica && follower.runtime.Retention != node.RetainAll
}

// SetMaxSealedHeight tells a verifier's follower that countersigning would resume above height after a crash.
func (follower *Follower) SetMaxSealedHeight(height proof.Height) {
	follower.maxSealedHeight.Store(uint64(height))
}

// getRestartHeight returns the height above which history must stay local, because the node reads it again after a crash.
func (follower *Follower) getRestartHeight() proof.Height {
	height := follower.State.SyncedHeight()
	if follower.runtime.Self.Role == proof.RoleVerifier {
		return min(height, proof.Height(follower.maxSealedHeight.Load()))
	}
	return height
}

// prunePeriodically only logs a failure, because it costs nothing but disk space. A failed store stops the node itself.
func (follower *Follower) prunePeriodically(ctx context.Context) error {
	interval := follower.runtime.Retention.ChoosePassInterval()
	for delay, isFailing := interval, false; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		isDone, err := follower.pruneHistory(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			follower.runtime.Logger.Warn("pruning is suspended", "error", err)
		}
		delay, isFailing = interval, err != nil
		if !isDone && !isFailing {
			delay = 0
		}
	}
}

// findExpiredHeight returns the newest height that is older than retention and that a restart does not read.
func (follower *Follower) findExpiredHeight(retention node.Retention) (proof.Height, error) {
	height, err := follower.Ledger.FindHeightByTime(proof.NewTimestamp(follower.runtime.Now().Add(-time.Duration(retention))))
	return min(height, follower.getRestartHeight()), err
}

// pruneHistory deletes what is older than the retention, has a quorum's signatures, and is durable at the party's verifier.
// A verifier seals those versions instead.
func (follower *Follower) pruneHistory(ctx context.Context) (isDone bool, err error) {
	if follower.prunesHistory() && follower.runtime.GetFreeDiskRatio() < minFreeDiskRatio {
		return follower.pruneUnderDiskPressure(ctx)
	}
	height, err := follower.findExpiredHeight(follower.runtime.Retention)
	if err != nil {
		return true, err
	}
	if !follower.prunesHistory() {
		return follower.State.Seal(ctx, height)
	}
	height = min(height, follower.roots.getConfirmedHeight())
	statement := follower.Verifier.GetQuorumStatement()
	if height == 0 || statement == nil || follower.IsDisputed() {
		return true, nil
	}
	// A verifier syncs its ledger before its state.
	height, err = follower.State.FetchDurableHeight(min(height, statement.LastHeight))
	if err != nil {
		return true, err
	}
	isDone, err = follower.State.Prune(ctx, height)
	return isDone, errors.Join(err, follower.pruneBatches(height))
}

// pruneUnderDiskPressure shortens the retention and does not wait for the party's verifier. Each signer of a quorum
// statement has synced the ledger up to it, from which that verifier can derive all that is deleted here.
func (follower *Follower) pruneUnderDiskPressure(ctx context.Context) (isDone bool, err error) {
	height, err := follower.findExpiredHeight(min(follower.runtime.Retention, diskPressureRetention))
	height = min(height, follower.roots.getConfirmedHeight())
	if err != nil || height == 0 || follower.IsDisputed() {
		return true, err
	}
	statement := follower.Verifier.GetQuorumStatement()
	if statement == nil || statement.LastHeight < height {
		if statement, err = verifierclient.FetchQuorumStatement(ctx, follower.runtime, follower.Ledger); err != nil {
			return true, err
		}
	}
	height = min(height, statement.LastHeight)
	isDone, err = follower.State.PruneWithoutSource(ctx, height)
	return isDone, errors.Join(err, follower.pruneBatches(height))
}

func (follower *Follower) pruneBatches(height proof.Height) error {
	return errors.Join(follower.Ledger.Prune(height), follower.Hashes.Prune())
}
