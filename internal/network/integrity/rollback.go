package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrForkPruned means that the ledger leaves the surviving branch within its pruned batches. The node must start with a new ledger.
var ErrForkPruned = errors.New("the fork is older than the retained batches")

// resumeRecovery makes the ledger a prefix of the surviving branch, unless it is already in the new
// epoch or that branch lacks this node's party. Every step can be repeated after a crash.
func (detector *ForkDetector) resumeRecovery(ctx context.Context, discardAbove func(proof.Height) error) error {
	recovery, endpoint := detector.recovery, detector.runtime.Endpoint
	if !detector.isRecoveryPending() {
		if recovery != nil && recovery.supersedesMembership(endpoint.Membership()) {
			// The node's membership file is from the superseded branch.
			endpoint.ResetMembership(detector.store.Membership().Latest())
		}
		return nil
	}
	if !recovery.isAppliedIn(endpoint.Membership()) {
		// From here on the node dials the new log nodes and refuses checkpoints of the old epoch. The abandoned
		// changes must not count, or the endpoint would ignore as many changes of the new epoch.
		provisional := *detector.deriveRecoveredMembership(recovery)
		provisional.Sequence = 0
		if !detector.isPartyIn(&provisional) {
			// The ledger stays as it is, and its membership must not replace this one.
			provisional.Sequence = detector.store.Membership().Latest().Sequence + 1
			endpoint.SetExtraPeers(endpoint.ListPartyNodes(detector.runtime.Self.Party))
		}
		endpoint.ResetMembership(&provisional)
	}
	if !detector.isPartyIn(endpoint.Membership()) {
		// No member serves the surviving branch to this node, so it keeps its ledger and becomes stale.
		return detector.reportAbandonedLedger(recovery)
	}
	if err := detector.clearForkedEpoch(); err != nil {
		return err
	}
	for {
		err := detector.abandonBranch(ctx, recovery.change.Action.GetBranchChange(), discardAbove)
		if !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
		detector.runtime.Logger.Warn("waiting for the archive, which has batches of the abandoned branch", "error", err)
		if err := notify.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// isPartyIn also compares the name, because two branches can give one ID to different parties.
func (detector *ForkDetector) isPartyIn(membership *proof.Membership) bool {
	party, found := membership.FindParty(detector.runtime.Self.Party)
	return found && party.Name == detector.runtime.PartyName
}

// reportAbandonedLedger raises an alarm if the ledger is known not to be a prefix of the surviving branch.
func (detector *ForkDetector) reportAbandonedLedger(recovery *verifiedRecovery) error {
	store, surviving := detector.store, recovery.change.Action.GetBranchChange()
	if store.Height() < surviving.SurvivingHeight && recovery.continuesMembership(store.Membership().Latest()) {
		return nil
	}
	if root, err := store.RootAt(store.Height()); err != nil || root == surviving.SurvivingRoot {
		return err
	}
	return detector.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindConflictingRecovery, Subject: "recovery " + recovery.getHash().String(), Height: surviving.SurvivingHeight,
		Message: fmt.Sprintf("The recovery %s abandoned batches of this node's ledger, and party %s is not a member of the surviving branch. "+
			"The node keeps its ledger and stays stale.", recovery.getHash(), detector.runtime.PartyName),
	}, nil)
}

func (detector *ForkDetector) abandonBranch(ctx context.Context, recovery *proof.ForkRecovery, discardAbove func(proof.Height) error) error {
	commonHeight, err := detector.findCommonHeight(ctx, recovery)
	if err != nil || commonHeight == detector.store.Height() {
		return err
	}
	detector.runtime.Logger.Warn("abandoning a branch", "first_height", commonHeight+1, "last_height", detector.store.Height())
	const objectRetryCount = 60
	if err := detector.saveBranch(ctx, max(commonHeight, detector.store.PrunedHeight())+1, objectRetryCount); err != nil {
		return err
	}
	if err := detector.reportAbandonedNodeChanges(commonHeight); err != nil {
		return err
	}
	if commonHeight < detector.store.PrunedHeight() {
		return cmp.Or(discardAbove(0), ErrForkPruned)
	}
	if err := detector.repairCommonBatch(ctx, recovery, commonHeight); err != nil {
		return err
	}
	if err := discardAbove(commonHeight); err != nil {
		return err
	}
	return detector.store.Rewind(commonHeight)
}

// deriveRecoveredMembership applies recovery to the newest local membership that it continues, which keeps
// the parties' own key rotations.
func (detector *ForkDetector) deriveRecoveredMembership(recovery *verifiedRecovery) *proof.Membership {
	bases := []*proof.Membership{detector.runtime.Endpoint.Membership()}
	for _, applied := range slices.Backward(detector.store.Membership().Changes()) {
		bases = append(bases, applied.Membership)
	}
	for _, membership := range bases {
		if !recovery.continuesMembership(membership) {
			continue
		}
		var err error
		for index := 0; index < len(recovery.Chain) && err == nil; index++ {
			if !membership.HasApplied(&recovery.Chain[index]) {
				membership, err = membership.Apply(&recovery.Chain[index])
			}
		}
		if err == nil {
			return membership
		}
	}
	return recovery.membership
}

// reportAbandonedNodeChanges raises an alarm if this party changed its nodes above commonHeight, because
// the keys that it retired there become valid again.
func (detector *ForkDetector) reportAbandonedNodeChanges(commonHeight proof.Height) error {
	for _, applied := range detector.store.Membership().Changes() {
		if own := applied.Change.Action.SetPartyNodes; own != nil && own.Party == detector.runtime.Self.Party && applied.Height > commonHeight {
			return detector.runtime.Alarms.Raise(alarmstore.Alarm{
				Kind: alarmstore.KindAbandonedKeyChange, Subject: "change " + applied.Change.ProposalHash().String(), Height: applied.Height,
				Message: fmt.Sprintf("A recovery abandoned the changes that party %s made to its nodes from height %d on, so the keys that they retired "+
					"are valid again. Repeat each `vinterdb key rotate`, `revoke` and `add` that `vinterdb proposal history` lacks.",
					detector.runtime.PartyName, applied.Height),
			}, nil)
		}
	}
	return nil
}

// findCommonHeight returns the length of the common prefix of the ledger and the surviving branch. A result
// below the pruned height is only an upper bound.
func (detector *ForkDetector) findCommonHeight(ctx context.Context, recovery *proof.ForkRecovery) (proof.Height, error) {
	if root, err := detector.store.RootAt(recovery.SurvivingHeight); err == nil && root == recovery.SurvivingRoot {
		return recovery.SurvivingHeight, nil
	}
	lower, upper := max(detector.store.PrunedHeight(), 1)-1, min(detector.store.Height(), recovery.SurvivingHeight)
	bisectHeights := func(fetcher relay.Fetcher) error {
		for lower < upper {
			height := upper - (upper-lower)/2
			survivingRoot, fetchErr := fetcher.FetchRoot(height)
			ownRoot, readErr := detector.store.RootAt(height)
			switch err := errors.Join(fetchErr, readErr); {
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
		if err := detector.fetchFromSurvivingBranch(ctx, recovery, bisectHeights); err != nil {
			return 0, err
		}
	}
	return lower, nil
}

// fetchFromSurvivingBranch repeats use until it succeeds with some peer or ctx ends.
func (detector *ForkDetector) fetchFromSurvivingBranch(ctx context.Context, recovery *proof.ForkRecovery, use func(relay.Fetcher) error) error {
	head := proof.LogHead{Height: recovery.SurvivingHeight, Root: recovery.SurvivingRoot}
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
func (detector *ForkDetector) repairCommonBatch(ctx context.Context, recovery *proof.ForkRecovery, height proof.Height) error {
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
	err = detector.fetchFromSurvivingBranch(ctx, recovery, func(fetcher relay.Fetcher) (err error) {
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
