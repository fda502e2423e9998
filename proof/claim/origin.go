package claim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// BatchProof proves some transactions of one batch under a statement's log root.
type BatchProof struct {
	proof.HeaderProof
	Submissions []SubmissionProof `json:"submissions"`
}

// SubmissionProof proves a signed submission in a batch, and some of its transactions.
type SubmissionProof struct {
	Index uint32 `json:"index"`
	proof.SubmissionSummary
	Path         []proof.Hash       `json:"path,omitempty"`
	KeyChanges   proof.KeyChanges   `json:"key_changes,omitempty"`
	Transactions []TransactionProof `json:"transactions"`
}

// TransactionProof proves that a transaction is at Position in its batch and at Index in its
// submission. It omits the body, which may concern other tables.
type TransactionProof struct {
	Position proof.Position `json:"position"`
	Index    uint32         `json:"index"`
	proof.TransactionSummary
	BatchPath      []proof.Hash `json:"batch_path,omitempty"`
	SubmissionPath []proof.Hash `json:"submission_path,omitempty"`
}

// Origin identifies the transaction behind a change. Party's node signed it; User is that party's claim.
type Origin struct {
	TransactionHash   proof.Hash
	Timestamp         proof.Timestamp
	Party, Node, User string
}

// assignOrigins verifies batches and sets the Origin of each change.
func assignOrigins(trust *proof.Trust, statement *proof.Statement, batches []BatchProof, changes []Change) error {
	origins := map[proof.Position]*Origin{}
	var positions []proof.Position
	for _, batch := range batches {
		if err := batch.Verify(statement.LastHeight, statement.LogRoot); err != nil {
			return err
		}
		for _, submission := range batch.Submissions {
			if err := submission.verify(trust, &batch.Header, origins); err != nil {
				return fmt.Errorf("submission of node=%d at height=%d: %w", submission.Node, batch.Header.Height, err)
			}
			for _, transaction := range submission.Transactions {
				positions = append(positions, transaction.Position)
			}
		}
	}
	isUsed := map[proof.Position]bool{}
	for index := range changes {
		change := &changes[index]
		if change.Origin = origins[change.Position]; change.Origin == nil {
			return proof.NewInvalidError("the transaction at position=%d is missing", change.Position)
		}
		isUsed[change.Position] = true
	}
	if len(isUsed) != len(positions) || !slices.IsSorted(positions) {
		return proof.NewInvalidError("expected %d transactions in position order, actual %d", len(isUsed), len(positions))
	}
	return nil
}

func (submission *SubmissionProof) verify(trust *proof.Trust, header *proof.Header, origins map[proof.Position]*Origin) error {
	if err := header.VerifySubmission(submission.Index, &submission.SubmissionSummary, submission.Path); err != nil {
		return err
	}
	node, party, err := trust.VerifySubmission(&submission.SubmissionSummary, header.Epoch, submission.KeyChanges)
	if err != nil {
		return err
	}
	for _, transaction := range submission.Transactions {
		if transaction.Party != party.ID {
			return proof.NewInvalidError("transaction at position=%d: expected party=%d, actual %d", transaction.Position, party.ID, transaction.Party)
		}
		hash := transaction.Hash()
		err := cmp.Or(
			header.VerifyTransaction(transaction.Position, hash, transaction.BatchPath),
			merkle.VerifyInclusion(hash, uint64(transaction.Index), uint64(submission.TransactionCount), transaction.SubmissionPath, submission.TransactionRoot))
		if err != nil {
			return err
		}
		origins[transaction.Position] = &Origin{hash, header.Timestamp, party.Name, node.Name, transaction.User}
	}
	return nil
}
