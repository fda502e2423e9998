package proof

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ForkEvidence shows two checkpoints of one epoch whose logs differ within their first Height batches.
type ForkEvidence struct {
	Height   Height    `json:"height"`
	Branches [2]Branch `json:"branches"`
	// Receipt optionally names a saved transaction at or above Height. It has the checkpoint of Branches[0].
	Receipt *Receipt `json:"receipt,omitempty"`
	// Replacement optionally shows that Branches[1] has another transaction at the receipt's position.
	Replacement *Replacement `json:"replacement,omitempty"`
}

// Branch proves the root that a checkpoint's log has at ForkEvidence.Height.
type Branch struct {
	Checkpoint      CheckpointProof `json:"checkpoint"`
	Root            Hash            `json:"root"`
	ConsistencyPath []Hash          `json:"consistency_path,omitempty"`
}

// Replacement proves which transaction a branch has at some position.
type Replacement struct {
	TransactionHash Hash   `json:"transaction_hash"`
	TransactionPath []Hash `json:"transaction_path,omitempty"`
	HeaderProof
}

// ProveBranch builds the Branch at height from the log tree under checkpoint. If height is the
// checkpoint's own, logTree is not read and may be nil.
func ProveBranch(logTree merkle.NodeReader, checkpoint CheckpointProof, height Height) (Branch, error) {
	if height == checkpoint.Height {
		return Branch{Checkpoint: checkpoint, Root: checkpoint.Root}, nil
	}
	root, err := merkle.ReadRoot(logTree, uint64(height))
	if err != nil {
		return Branch{}, err
	}
	path, err := merkle.ProveConsistency(logTree, uint64(height), uint64(checkpoint.Height))
	return Branch{checkpoint, root, path}, err
}

// DeriveBranch returns the Branch at the height of a verified receipt, without access to its log.
func (receipt *Receipt) DeriveBranch() Branch {
	height, treeSize := uint64(receipt.Height), uint64(receipt.Checkpoint.Height)
	headerHash := receipt.Header.Hash()
	branch := Branch{Checkpoint: receipt.Checkpoint, Root: merkle.ComputePrefixRoot(headerHash, height-1, treeSize, receipt.LogPath)}
	if height == treeSize {
		return branch
	}
	// The first hashes of the path complete the last subtree of the first height leaves.
	level := bits.TrailingZeros64(height)
	if subtreeSize := uint64(1) << level; subtreeSize != height {
		branch.ConsistencyPath = []Hash{merkle.ComputePrefixRoot(headerHash, subtreeSize-1, subtreeSize, receipt.LogPath[:level])}
	}
	branch.ConsistencyPath = append(branch.ConsistencyPath, receipt.LogPath[level:]...)
	return branch
}

func (evidence *ForkEvidence) verify(trust *Trust) (*Finding, error) {
	finding := &Finding{Kind: EvidenceFork, Height: evidence.Height}
	first, second := &evidence.Branches[0], &evidence.Branches[1]
	for index, branch := range evidence.Branches {
		err := merkle.VerifyConsistency(uint64(evidence.Height), uint64(branch.Checkpoint.Height), branch.Root, branch.Checkpoint.Root, branch.ConsistencyPath)
		if err != nil {
			return nil, fmt.Errorf("branch %d: %w", index, err)
		}
	}
	if first.Root == second.Root {
		return nil, NewInvalidError("both branches have root=%s at height=%d", first.Root, evidence.Height)
	}
	memberships, err := finding.verifyCheckpoints(trust, &first.Checkpoint, &second.Checkpoint)
	if err != nil {
		return nil, err
	}
	finding.Description = fmt.Sprintf("The ordering service forked the log in epoch %d: it signed checkpoints at the heights %d and %d "+
		"whose logs differ at or before height %d.", first.Checkpoint.Epoch, first.Checkpoint.Height, second.Checkpoint.Height, evidence.Height)

	// A malicious leader of a later term can make honest followers overwrite their logs, so only
	// conflicting signatures within one term prove that a key misbehaved.
	for _, signature := range first.Checkpoint.Signatures {
		node, _ := memberships[0].FindNode(signature.Node)
		signedBoth := slices.ContainsFunc(second.Checkpoint.Signatures, func(other NodeSignature) bool {
			otherNode, _ := memberships[1].FindNode(other.Node)
			return otherNode.PublicKey == node.PublicKey
		})
		if signedBoth && first.Checkpoint.Term == second.Checkpoint.Term {
			finding.Accused = append(finding.Accused, node)
			finding.Description += fmt.Sprintf(" Log node %s signed both in term %d.", node.Name, first.Checkpoint.Term)
		}
	}
	if err := evidence.verifyTransaction(trust, finding); err != nil {
		return nil, err
	}
	return finding, nil
}

func (evidence *ForkEvidence) verifyTransaction(trust *Trust, finding *Finding) error {
	receipt, replacement := evidence.Receipt, evidence.Replacement
	if receipt == nil {
		if replacement != nil {
			return NewInvalidError("a replacement requires a receipt")
		}
		return nil
	}
	if _, err := receipt.Verify(trust); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	if receipt.Checkpoint.LogHead != evidence.Branches[0].Checkpoint.LogHead || receipt.Height < evidence.Height {
		return NewInvalidError("the receipt at height=%d must have the checkpoint of branch 0 and a height of at least %d", receipt.Height, evidence.Height)
	}
	finding.Description += fmt.Sprintf(" Transaction %s was saved at position %d, height %d; ", receipt.TransactionHash, receipt.Position, receipt.Height)
	if replacement == nil {
		finding.Description += "the other log does not contain the history that its receipt proves."
		return nil
	}
	if replacement.TransactionHash == receipt.TransactionHash {
		return NewInvalidError("both branches have the same transaction at position=%d", receipt.Position)
	}
	finding.Description += fmt.Sprintf("the other log has transaction %s at that position.", replacement.TransactionHash)
	checkpoint := &evidence.Branches[1].Checkpoint
	return cmp.Or(
		replacement.Verify(checkpoint.Height, checkpoint.Root),
		replacement.Header.VerifyTransaction(receipt.Position, replacement.TransactionHash, replacement.TransactionPath))
}

// RollbackEvidence shows a submission that embeds the hash of the checkpoint Abandoned, in a batch
// at or below that checkpoint's height. A log cannot contain its own root, so the log was rolled back.
type RollbackEvidence struct {
	Abandoned       CheckpointProof   `json:"abandoned"`
	Submission      SubmissionSummary `json:"submission"`
	SubmissionIndex uint32            `json:"submission_index"`
	SubmissionPath  []Hash            `json:"submission_path,omitempty"`
	// HeaderProof links the submission's batch to Checkpoint.
	HeaderProof
	Checkpoint CheckpointProof `json:"checkpoint"`
}

// NewRollbackEvidence builds the evidence for the probe at submissionIndex of batch. logPath is the
// audit path of the batch's header under checkpoint.
func NewRollbackEvidence(abandoned CheckpointProof, batch *Batch, submissionIndex int, logPath []Hash, checkpoint CheckpointProof) *RollbackEvidence {
	return &RollbackEvidence{
		Abandoned: abandoned, Submission: batch.Submissions[submissionIndex].Summarize(), SubmissionIndex: uint32(submissionIndex),
		SubmissionPath: merkle.NewTree(batch.HashSubmissions()).AppendPath(nil, uint64(submissionIndex)),
		HeaderProof:    HeaderProof{batch.Header, logPath}, Checkpoint: checkpoint,
	}
}

func (evidence *RollbackEvidence) verify(trust *Trust) (*Finding, error) {
	header, abandoned := &evidence.Header, &evidence.Abandoned
	if evidence.Submission.Probe != abandoned.Hash() {
		return nil, NewInvalidError("expected probe %s, actual %s", abandoned.Hash(), evidence.Submission.Probe)
	}
	if header.Height > abandoned.Height {
		return nil, NewInvalidError("the probe at height=%d follows the checkpoint at height=%d", header.Height, abandoned.Height)
	}
	err := cmp.Or(
		header.VerifySubmission(evidence.SubmissionIndex, &evidence.Submission, evidence.SubmissionPath),
		evidence.Verify(evidence.Checkpoint.Height, evidence.Checkpoint.Root))
	if err != nil {
		return nil, err
	}
	finding := &Finding{Kind: EvidenceRollback, Height: header.Height, Description: fmt.Sprintf(
		"The ordering service rolled the log back in epoch %d: it signed a checkpoint at height %d, and signed another log "+
			"whose batch at height %d already contains that checkpoint's hash.", abandoned.Epoch, abandoned.Height, header.Height)}
	if _, err := finding.verifyCheckpoints(trust, abandoned, &evidence.Checkpoint); err != nil {
		return nil, err
	}
	return finding, nil
}

// BrokenChainEvidence shows two adjacent headers under a checkpoint that fail Header.VerifyLink,
// for example because the second one is backdated.
type BrokenChainEvidence struct {
	Previous   HeaderProof     `json:"previous"`
	Next       HeaderProof     `json:"next"`
	Checkpoint CheckpointProof `json:"checkpoint"`
}

func (evidence *BrokenChainEvidence) verify(trust *Trust) (*Finding, error) {
	previous, next, checkpoint := &evidence.Previous.Header, &evidence.Next.Header, &evidence.Checkpoint
	err := cmp.Or(evidence.Previous.Verify(checkpoint.Height, checkpoint.Root), evidence.Next.Verify(checkpoint.Height, checkpoint.Root))
	if err != nil {
		return nil, err
	}
	var defect string
	switch {
	case next.Height != previous.Height+1:
		return nil, NewInvalidError("the headers at the heights %d and %d are not adjacent", previous.Height, next.Height)
	case next.Timestamp < previous.Timestamp:
		defect = fmt.Sprintf("is backdated from %s to %s", previous.Timestamp, next.Timestamp)
	case next.PreviousHash != previous.Hash() || next.FirstPosition != previous.NextPosition() || next.Term < previous.Term:
		defect = "does not continue the hash, position and term of the previous batch"
	default:
		return nil, NewInvalidError("the header at height=%d correctly follows its predecessor", next.Height)
	}
	finding := &Finding{Kind: EvidenceBrokenChain, Height: next.Height, Description: fmt.Sprintf(
		"The ordering service signed a log in which the batch at height %d %s.", next.Height, defect)}
	if _, err := finding.verifyCheckpoints(trust, checkpoint); err != nil {
		return nil, err
	}
	return finding, nil
}
