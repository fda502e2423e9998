package ledger

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// CompareCheckpoint compares an unverified checkpoint from another node with this ledger. It returns
// nil if the ledger has the same root at that height, ErrNotFound if its own checkpoint is lower,
// and otherwise the result of ProveFork. Signatures are verified only in the last case.
func (ledger *batchReader) CompareCheckpoint(foreign *proof.Checkpoint) (*proof.Evidence, error) {
	if err := checkHeight(foreign.Height, ledger.CheckpointHeight()); err != nil {
		return nil, err
	}
	if root, err := ledger.RootAt(foreign.Height); err != nil || root == foreign.Root {
		return nil, err
	}
	checkpoint, err := ledger.Membership().ProveForeignCheckpoint(*foreign)
	if err != nil {
		return nil, err
	}
	return ledger.ProveFork(foreign.Height, proof.Branch{Checkpoint: checkpoint, Root: foreign.Root})
}

// CompareBranch is CompareCheckpoint for the root of a branch at height. The branch has its own key changes, so
// its log keys may be unknown to this ledger.
func (ledger *batchReader) CompareBranch(height proof.Height, foreign proof.Branch) (*proof.Evidence, error) {
	if root, err := ledger.RootAt(height); err != nil || root == foreign.Root {
		return nil, err
	}
	return ledger.ProveFork(height, foreign)
}

// ProveFork returns verified evidence that foreign, as Branches[0], and this ledger differ at height.
// The error wraps proof.ErrInvalid if they prove no fork, so neither a forged branch nor a damaged
// local tree can accuse the ordering service.
func (ledger *batchReader) ProveFork(height proof.Height, foreign proof.Branch) (*proof.Evidence, error) {
	head := ledger.published.Load()
	if head.checkpoint == nil {
		return nil, checkHeight(height, 0)
	}
	if err := checkHeight(height, head.checkpoint.Height); err != nil {
		return nil, err
	}
	own, err := proof.ProveBranch(ledger.tree, head.history.ProveCheckpoint(*head.checkpoint), height)
	if err != nil {
		return nil, err
	}
	evidence := ledger.NewEvidence()
	evidence.Fork = &proof.ForkEvidence{Height: height, Branches: [2]proof.Branch{foreign, own}}
	if _, err := evidence.Verify(head.history.NewTrust()); err != nil {
		return nil, err
	}
	return evidence, nil
}

// NewEvidence returns an evidence document of this network, in which the caller sets one member.
func (ledger *batchReader) NewEvidence() *proof.Evidence {
	return &proof.Evidence{Envelope: proof.NewEnvelope(proof.TypeEvidence, ledger.Membership().Latest().NetworkID)}
}

// Frontier returns a copy of the log tree's frontier. It must not overlap a write.
func (ledger *batchReader) Frontier() merkle.Frontier { return ledger.tree.Frontier() }
