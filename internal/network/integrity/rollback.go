package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrLedgerUnusable means that the ledger cannot return to the last common height, because that is pruned or damaged.
// The abandoned batches are saved, and the node must start with a new ledger.
var ErrLedgerUnusable = errors.New("the ledger cannot be rolled back")

// objectRetryCount is the number of seconds for which a rollback waits for a missing archive object to return.
const objectRetryCount = 60

// rollBackLedger makes the ledger a prefix of the one that has target. Every step can be repeated after a crash.
func (detector *ForkDetector) rollBackLedger(ctx context.Context, target anchor.Position, discardAbove func(proof.Height) error) error {
	detector.runtime.SetStartingStatus(&httpapi.Status{
		Stale: true, BranchID: detector.runtime.Endpoint.Membership().GetBranchID(), BranchState: string(anchor.RollingBack),
		Detail: fmt.Sprintf("rolling back to the anchor's ledger, which has root %s at height %d; that can need a peer with it", target.LogRoot, target.Height),
	})
	defer detector.runtime.SetStartingStatus(nil)
	for {
		err := detector.abandonBranch(ctx, target, discardAbove)
		if !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
		detector.runtime.Logger.Warn("waiting for the archive, which has batches of the abandoned branch", "error", err)
		if err := notify.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (detector *ForkDetector) abandonBranch(ctx context.Context, target anchor.Position, discardAbove func(proof.Height) error) error {
	commonHeight, isExact, err := detector.findCommonHeight(ctx, target)
	if err != nil || commonHeight == detector.store.Height() {
		return err
	}
	if err := detector.clearForkedEpoch(); err != nil {
		return err
	}
	detector.runtime.Logger.Warn("abandoning a branch", "first_height", commonHeight+1, "last_height", detector.store.Height())
	if err := detector.saveBranch(ctx, max(commonHeight, detector.store.PrunedHeight())+1, objectRetryCount); err != nil {
		return err
	}
	if err := detector.reportAbandonedKeyChanges(commonHeight); err != nil {
		return err
	}
	if !isExact {
		return cmp.Or(discardAbove(0), ErrLedgerUnusable)
	}
	if err := detector.repairCommonBatch(ctx, target, commonHeight); err != nil {
		return err
	}
	if err := discardAbove(commonHeight); err != nil {
		return err
	}
	return detector.store.Rewind(commonHeight)
}

// reportAbandonedKeyChanges raises an alarm if this party's nodes or administration key changed above commonHeight, because
// the keys that were retired there become valid again.
func (detector *ForkDetector) reportAbandonedKeyChanges(commonHeight proof.Height) error {
	for _, applied := range detector.store.Membership().Changes() {
		nodes, adminKey, party := applied.Change.Action.SetPartyNodes, applied.Change.Action.SetAdminKey, detector.runtime.Self.Party
		if applied.Height > commonHeight && (nodes != nil && nodes.Party == party || adminKey != nil && adminKey.Party == party) {
			return detector.runtime.Alarms.Raise(alarmstore.Alarm{
				Kind: alarmstore.KindAbandonedKeyChange, Subject: "change " + applied.Change.ProposalHash().String(), Height: applied.Height,
				Message: fmt.Sprintf("A recovery abandoned the changes of the keys of party %s from height %d on, so the keys that they retired "+
					"are valid again. Repeat each `vinterdb key rotate`, `revoke`, `add` and `set-admin-key` proposal that `vinterdb proposal history` lacks.",
					detector.runtime.PartyName, applied.Height),
			}, nil)
		}
	}
	return nil
}

// findCommonHeight returns the length of the common prefix of the ledger and the surviving branch. It is not
// exact if the ledger has pruned that height or cannot read a root near it.
func (detector *ForkDetector) findCommonHeight(ctx context.Context, target anchor.Position) (_ proof.Height, isExact bool, _ error) {
	if root, err := detector.store.RootAt(target.Height); err == nil && root == target.LogRoot {
		return target.Height, target.Height >= detector.store.PrunedHeight(), nil
	}
	lower, upper := max(detector.store.PrunedHeight(), 1)-1, min(detector.store.Height(), target.Height)
	isDamaged, objectDeadline := false, time.Now().Add(objectRetryCount*time.Second)
	bisectHeights := func(fetcher relay.Fetcher) error {
		for lower < upper {
			height := upper - (upper-lower)/2
			survivingRoot, fetchErr := fetcher.FetchRoot(height)
			ownRoot, readErr := detector.store.RootAt(height)
			switch err := errors.Join(fetchErr, readErr); {
			case archive.IsObjectDamage(readErr) && time.Now().Before(objectDeadline):
				return err
			case errors.Is(readErr, durable.ErrCorrupt): // No peer serves the abandoned batches from which a repair would derive it.
				isDamaged = true
				return raiseLedgerAlarm(detector.runtime, height, readErr)
			case err != nil:
				return err
			case survivingRoot == ownRoot:
				lower = height
			default:
				upper = height - 1
			}
		}
		return nil
	}
	if lower < upper {
		if err := detector.fetchFromSurvivingBranch(ctx, target, bisectHeights); err != nil {
			return 0, false, err
		}
	}
	return lower, !isDamaged && lower >= detector.store.PrunedHeight(), nil
}

// fetchFromSurvivingBranch repeats use until it succeeds with some peer or ctx ends.
func (detector *ForkDetector) fetchFromSurvivingBranch(ctx context.Context, target anchor.Position, use func(relay.Fetcher) error) error {
	head := proof.LogHead{Height: target.Height, Root: target.LogRoot}
	for {
		err := fetchFromAnyPeer(ctx, detector.runtime, head, use)
		if err == nil {
			return nil
		}
		detector.runtime.Logger.Warn("waiting for a node that has the surviving branch", "error", err)
		if err := notify.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// repairCommonBatch replaces the batch at height if its header is damaged, because Rewind needs that header. The scrub
// cannot do so: peers no longer prove batches under this node's checkpoint.
func (detector *ForkDetector) repairCommonBatch(ctx context.Context, target anchor.Position, height proof.Height) error {
	store, checkpoint := detector.store, detector.store.Checkpoint()
	if height == 0 {
		return nil
	}
	_, cause := store.ReadHeader(height)
	if !errors.Is(cause, durable.ErrCorrupt) || store.CheckpointHeight() < height {
		return cause
	}
	hashes, err := store.ProveBatch(height, checkpoint.Height)
	if err := errors.Join(err, raiseLedgerAlarm(detector.runtime, checkpoint.Height, cause)); err != nil {
		return err
	}
	var batch *proof.Batch
	err = detector.fetchFromSurvivingBranch(ctx, target, func(fetcher relay.Fetcher) (err error) {
		batch, _, err = fetcher.FetchBatch(height)
		return err
	})
	if err != nil {
		return err
	}
	if err := store.RepairBatch(batch, checkpoint, hashes); err != nil {
		return err
	}
	return store.SyncRepairs()
}
