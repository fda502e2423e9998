package proof

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// HeaderProof proves that a header is a leaf of a log tree.
type HeaderProof struct {
	Header  Header `json:"header"`
	LogPath []Hash `json:"log_path,omitempty"`
}

// ProveHeader builds the proof in the log tree of the first treeHeight batches.
func ProveHeader(logTree merkle.NodeReader, header Header, treeHeight Height) (HeaderProof, error) {
	path, err := merkle.ProveInclusion(logTree, uint64(header.Height-1), uint64(treeHeight))
	return HeaderProof{header, path}, err
}

// Verify checks the proof against the signed root of the first treeHeight batches.
func (proof *HeaderProof) Verify(treeHeight Height, logRoot Hash) error {
	header := &proof.Header
	if err := merkle.VerifyInclusion(header.Hash(), uint64(header.Height-1), uint64(treeHeight), proof.LogPath, logRoot); err != nil {
		return fmt.Errorf("header at height=%d: %w", header.Height, err)
	}
	return CheckVersion("the batch", header.FormatVersion)
}

// ResultProof proves that a result leaf is in the result tree of a statement.
type ResultProof struct {
	ResultLeaf
	ResultPath []Hash `json:"result_path,omitempty"`
}

// ProveResult builds the proof in the result tree of the first treeHeight batches.
func ProveResult(resultTree merkle.NodeReader, leaf ResultLeaf, treeHeight Height) (ResultProof, error) {
	path, err := merkle.ProveInclusion(resultTree, uint64(leaf.Height-1), uint64(treeHeight))
	return ResultProof{leaf, path}, err
}

// Verify checks the proof against a verified statement.
func (proof *ResultProof) Verify(statement *Statement) error {
	err := merkle.VerifyInclusion(proof.Hash(), uint64(proof.Height-1), uint64(statement.LastHeight), proof.ResultPath, statement.ResultRoot)
	if err != nil {
		return fmt.Errorf("result at height=%d: %w", proof.Height, err)
	}
	return nil
}

// VerifyTransaction checks that the batch of header has transactionHash at position.
func (header *Header) VerifyTransaction(position Position, transactionHash Hash, path []Hash) error {
	if !header.ContainsPosition(position) {
		return NewInvalidError("position=%d is outside the batch at height=%d", position, header.Height)
	}
	err := merkle.VerifyInclusion(transactionHash, uint64(position-header.FirstPosition), uint64(header.TransactionCount), path, header.TransactionRoot)
	if err != nil {
		return fmt.Errorf("transaction at position=%d: %w", position, err)
	}
	return nil
}

// VerifyOutcome checks that the tree with outcomesRoot, of the batch of header, has outcome at position.
func (header *Header) VerifyOutcome(position Position, outcome *Outcome, path []Hash, outcomesRoot Hash) error {
	err := merkle.VerifyInclusion(outcome.Hash(), uint64(position-header.FirstPosition), uint64(header.TransactionCount), path, outcomesRoot)
	if err != nil {
		return fmt.Errorf("outcome at position=%d: %w", position, err)
	}
	return nil
}

// VerifySubmission checks that the batch of header has submission at index. It checks no signature.
func (header *Header) VerifySubmission(index uint32, submission *SubmissionSummary, path []Hash) error {
	if err := merkle.VerifyInclusion(submission.Hash(), uint64(index), uint64(header.SubmissionCount), path, header.SubmissionRoot); err != nil {
		return fmt.Errorf("submission index=%d at height=%d: %w", index, header.Height, err)
	}
	return nil
}
