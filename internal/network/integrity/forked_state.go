package integrity

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const forkedEpochFileName = "forked-epoch"

var forkedEpochFormat = durable.Format{Name: "vinterdb forked epoch", Version: 1}

// forkVerdict caches IsForked for one membership.
type forkVerdict struct {
	membership *proof.Membership
	isForked   bool
}

// provenFork is a finding whose log keys this node took as current at provenAt.
type provenFork struct {
	finding  *proof.Finding
	provenAt proof.Timestamp
}

// IsForked reports whether the log keys are proven to have signed conflicting logs while they were current. The node
// must then refuse writes and label reads until a recovery. Acknowledging the alarm does not change the result.
//
// A node that is catching up cannot tell current keys from retired ones. Its verdict ends if it learns that the
// keys had been retired before it received the evidence.
func (detector *ForkDetector) IsForked() bool {
	membership := detector.runtime.Endpoint.Membership()
	if verdict := detector.verdict.Load(); verdict != nil && verdict.membership == membership {
		return verdict.isForked
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.forkedEpoch != membership.Epoch && detector.wasSignerReplacedAfterProof(membership) {
		detector.recordForkedEpoch(membership.Epoch)
	}
	isForked := detector.forkedEpoch == membership.Epoch || detector.hasForkUnder(membership)
	detector.verdict.Store(&forkVerdict{membership, isForked})
	return isForked
}

// hasForkUnder requires detector.mutex.
func (detector *ForkDetector) hasForkUnder(membership *proof.Membership) bool {
	return slices.ContainsFunc(detector.findings, func(finding *proof.Finding) bool { return isSignedByLog(finding, membership) })
}

// wasSignerReplacedAfterProof reports whether, by ledger time, the keys of a proven fork in the epoch of
// membership were still current when it was proven. It requires detector.mutex.
func (detector *ForkDetector) wasSignerReplacedAfterProof(membership *proof.Membership) bool {
	history := detector.store.Membership()
	for _, fork := range detector.provenForks {
		for _, applied := range history.Changes() {
			if applied.Change.Action.ReplaceLogNode == nil || applied.Height <= detector.store.PrunedHeight() || applied.Membership.Epoch != membership.Epoch ||
				!membership.HasQuorumHash(applied.Membership.GetQuorumHash()) || !isSignedByLog(fork.finding, history.At(applied.Height)) {
				continue
			}
			header, err := detector.store.ReadHeader(applied.Height)
			if err != nil {
				detector.runtime.Logger.Warn("read the time of a log node's replacement", "height", applied.Height, "error", err)
			} else if header.Timestamp >= fork.provenAt {
				return true
			}
		}
	}
	return false
}

// confirmFork makes the verdict final if the node is caught up, because the log can backdate a later replacement.
func (detector *ForkDetector) confirmFork(isCaughtUp func() bool) {
	if !detector.IsForked() || !isCaughtUp() || detector.Follower.GetState() == anchor.Unconfirmed {
		return
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	// The endpoint's membership can trail the ledger's, to which isCaughtUp refers.
	if recorded := detector.store.Membership().Latest(); detector.forkedEpoch != recorded.Epoch && detector.hasForkUnder(recorded) {
		detector.recordForkedEpoch(recorded.Epoch)
	}
}

// recordForkedEpoch requires detector.mutex. After a failed write, the stored evidence still decides.
func (detector *ForkDetector) recordForkedEpoch(epoch proof.Epoch) {
	if err := detector.saveForkedEpoch(epoch); err != nil {
		detector.runtime.Logger.Error("store the forked epoch", "epoch", epoch, "error", err)
	}
}

func (detector *ForkDetector) saveForkedEpoch(epoch proof.Epoch) error {
	detector.forkedEpoch = epoch
	detector.verdict.Store(nil)
	return forkedEpochFormat.WriteFile(detector.runtime.FS, detector.runtime.GetDataPath(forkedEpochFileName), canon.AppendUvarint(nil, epoch))
}

// clearForkedEpoch precedes a rollback, because two branches can share an epoch. The stored evidence then decides again.
func (detector *ForkDetector) clearForkedEpoch() error {
	if detector.forkedEpoch == 0 {
		return nil
	}
	return detector.saveForkedEpoch(0)
}

func (detector *ForkDetector) loadForkedEpoch() error {
	content, err := forkedEpochFormat.ReadFile(detector.runtime.FS, detector.runtime.GetDataPath(forkedEpochFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	reader := canon.NewReader(content)
	detector.forkedEpoch = proof.Epoch(reader.ReadUvarint())
	return reader.Finish()
}

// isSettled reports whether finding accuses the log of another branch than that of membership.
func (detector *ForkDetector) isSettled(finding *proof.Finding, membership *proof.Membership) bool {
	return finding.AccusedParty == "" && slices.ContainsFunc(finding.CheckpointProofs, func(checkpoint *proof.CheckpointProof) bool {
		signing, err := detector.trust.ResolveKeys(checkpoint.KeyChanges)
		return err == nil && signing.GetBranchID() != membership.GetBranchID()
	})
}

// IsLogReplaced reports whether the ledger holds a change of branch that an authentic checkpoint's branch lacks.
func (detector *ForkDetector) IsLogReplaced(checkpoint *proof.CheckpointProof) bool {
	signing, err := detector.trust.ResolveKeys(checkpoint.KeyChanges)
	return err == nil && !signing.DescendsFrom(detector.store.Membership().Latest().GetBranchID())
}
