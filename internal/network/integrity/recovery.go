package integrity

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	recoveryFileName = "fork-recovery"
	restartDelay     = 200 * time.Millisecond
)

// ErrForkPruned means that the ledger leaves the surviving branch within its pruned batches. The node must start with a new ledger.
var ErrForkPruned = errors.New("the fork is older than the retained batches")

var recoveryFormat = durable.Format{Name: "vinterdb fork recovery", Version: 1}

// AcceptRecovery verifies and stores a fork recovery that a quorum has approved, and offers it to
// peers. Run then restarts the node on the surviving branch. A known recovery is accepted again
// without effect.
func (detector *ForkDetector) AcceptRecovery(change *proof.ConfigChange) error {
	var chain proof.KeyChanges
	for _, applied := range detector.store.Membership().Changes() {
		if applied.Change.Action.SetPartyNodes == nil && applied.Change.Sequence < change.Sequence {
			chain = append(chain, *applied.Change)
		}
	}
	return detector.acceptRecoveryChain(append(chain, *change))
}

// acceptRecoveryChain takes the quorum's whole chain of changes, because a node on the abandoned
// branch may lack some of those that precede the recovery.
func (detector *ForkDetector) acceptRecoveryChain(chain proof.KeyChanges) error {
	membership, err := detector.resolveRecoveryChain(chain)
	if err != nil {
		return err
	}
	content, err := json.Marshal(chain)
	if err != nil {
		return err
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if membership.Epoch <= detector.recoveryEpoch {
		return nil
	}
	if err := recoveryFormat.WriteFile(detector.runtime.FS, detector.runtime.GetDataPath(recoveryFileName), content); err != nil {
		return err
	}
	detector.recoveryEpoch, detector.isRestartRequired = membership.Epoch, membership.Epoch > detector.store.Membership().Latest().Epoch
	detector.addNotice(noticeRecovery, content)
	return nil
}

// resolveRecoveryChain verifies chain and returns the membership after it. It starts from the newest
// local membership that chain continues, which keeps the parties' own key rotations.
func (detector *ForkDetector) resolveRecoveryChain(chain proof.KeyChanges) (*proof.Membership, error) {
	if len(chain) == 0 || chain[len(chain)-1].Action.RecoverFork == nil {
		return nil, proof.NewInvalidError("expected a change with the action recover_fork")
	}
	fromGenesis, err := detector.trust.ResolveKeys(chain)
	if err != nil {
		return nil, err
	}
	bases := []*proof.Membership{detector.runtime.Endpoint.Membership()}
	for _, applied := range slices.Backward(detector.store.Membership().Changes()) {
		bases = append(bases, applied.Membership)
	}
	for _, membership := range bases {
		var err error
		for index := 0; index < len(chain) && err == nil; index++ {
			if !membership.HasApplied(&chain[index]) {
				membership, err = membership.Apply(&chain[index])
			}
		}
		if err == nil && membership.Epoch == fromGenesis.Epoch {
			return membership, nil
		}
	}
	return fromGenesis, nil
}

// resumeRecovery makes the ledger a prefix of the surviving branch, unless it is already in the new
// epoch. Every step can be repeated after a crash.
func (detector *ForkDetector) resumeRecovery(ctx context.Context, discardAbove func(proof.Height) error) error {
	content, err := recoveryFormat.ReadFile(detector.runtime.FS, detector.runtime.GetDataPath(recoveryFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var chain proof.KeyChanges
	if err == nil {
		err = json.Unmarshal(content, &chain)
	}
	if err != nil {
		return err
	}
	membership, err := detector.resolveRecoveryChain(chain)
	if err != nil {
		return err
	}
	detector.recoveryEpoch = membership.Epoch
	detector.addNotice(noticeRecovery, content)
	if detector.store.Membership().Latest().Epoch >= membership.Epoch {
		return nil
	}
	// From here on the node dials the new log nodes and refuses checkpoints of the old epoch.
	detector.runtime.Endpoint.SetMembership(membership)
	commonHeight, err := detector.findCommonHeight(ctx, chain[len(chain)-1].Action.RecoverFork)
	if err != nil || commonHeight == detector.store.Height() {
		return err
	}
	detector.runtime.Logger.Warn("abandoning a branch", "first_height", commonHeight+1, "last_height", detector.store.Height())
	if err := detector.saveBranch(max(commonHeight, detector.store.PrunedHeight()) + 1); err != nil {
		return err
	}
	if commonHeight < detector.store.PrunedHeight() {
		return cmp.Or(discardAbove(0), ErrForkPruned)
	}
	if err := discardAbove(commonHeight); err != nil {
		return err
	}
	return detector.store.Rewind(commonHeight)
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
	head := proof.LogHead{Height: recovery.SurvivingHeight, Root: recovery.SurvivingRoot}
	for lower < upper {
		if err := fetchFromAnyPeer(ctx, detector.runtime, head, bisectHeights); err != nil {
			detector.runtime.Logger.Warn("waiting for a node that has the surviving branch", "error", err)
			if err := notify.Sleep(ctx, time.Second); err != nil {
				return 0, err
			}
		}
	}
	return lower, nil
}
