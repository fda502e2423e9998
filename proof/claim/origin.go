package claim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// BatchProof proves the header of one batch, and some of its transactions, under a statement's log root.
type BatchProof struct {
	proof.HeaderProof
	Submissions []SubmissionProof `json:"submissions,omitempty"`
}

// SubmissionProof proves a signed submission in a batch, and some of its transactions.
type SubmissionProof struct {
	Index uint32 `json:"index"`
	proof.SubmissionSummary
	Path []proof.Hash `json:"path,omitempty"`
	// KeyChangesAfter also applies to the changes of KeyChangesOf.
	KeyChangesAfter proof.Hash       `json:"key_changes_after,omitzero"`
	KeyChanges      proof.KeyChanges `json:"key_changes,omitempty"`
	// KeyChangesOf replaces KeyChanges with those of the earlier submission whose Transactions start at this position.
	KeyChangesOf proof.Position     `json:"key_changes_of,omitempty"`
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

// VerifiedTransaction is a transaction that a BatchProof proves, with the height and time of its batch.
type VerifiedTransaction struct {
	history.Origin
	Height proof.Height
}

// provenBatches is the content of authentic BatchProofs.
type provenBatches struct {
	timestamps   map[proof.Height]proof.Timestamp
	transactions map[proof.Position]VerifiedTransaction
}

func verifyBatches(trust *proof.Trust, statement *proof.Statement, covering *proof.Membership, batches []BatchProof) (*provenBatches, error) {
	proven := &provenBatches{map[proof.Height]proof.Timestamp{}, map[proof.Position]VerifiedTransaction{}}
	var positions []proof.Position
	earlierKeyChanges := map[proof.Position]proof.KeyChanges{}
	for index, batch := range batches {
		if err := batch.Verify(statement.LastHeight, statement.LogRoot); err != nil {
			return nil, err
		}
		if index > 0 && batch.Header.Height <= batches[index-1].Header.Height {
			return nil, proof.NewInvalidError("the batch at height=%d is repeated or out of order", batch.Header.Height)
		}
		proven.timestamps[batch.Header.Height] = batch.Header.Timestamp
		for _, submission := range batch.Submissions {
			err := submission.resolveKeyChanges(earlierKeyChanges)
			if err == nil {
				err = submission.verify(trust, covering, &batch.Header, proven.transactions)
			}
			if err != nil {
				return nil, fmt.Errorf("submission of node=%d at height=%d: %w", submission.Node, batch.Header.Height, err)
			}
			for _, transaction := range submission.Transactions {
				positions = append(positions, transaction.Position)
			}
		}
	}
	if len(proven.transactions) != len(positions) || !slices.IsSorted(positions) {
		return nil, proof.NewInvalidError("expected %d transactions in position order, actual %d", len(proven.transactions), len(positions))
	}
	return proven, nil
}

func (proven *provenBatches) findTransaction(position proof.Position) (VerifiedTransaction, error) {
	transaction, isProven := proven.transactions[position]
	if !isProven {
		return transaction, proof.NewInvalidError("the transaction at position=%d is missing", position)
	}
	return transaction, nil
}

func appendMoments(moments []history.Moment, versions []proof.Version) []history.Moment {
	for index := range versions {
		moments = append(moments, history.GetMoment(&versions[index]))
	}
	return moments
}

// checkTransactions requires exactly the transactions at the positions of moments.
func (proven *provenBatches) checkTransactions(moments []history.Moment) error {
	isUsed := map[proof.Position]bool{}
	for _, moment := range moments {
		if _, err := proven.findTransaction(moment.Position); err != nil {
			return err
		}
		isUsed[moment.Position] = true
	}
	if len(isUsed) != len(proven.transactions) {
		return proof.NewInvalidError("expected %d transactions, actual %d", len(isUsed), len(proven.transactions))
	}
	return nil
}

// checkHeaders requires exactly the headers at the heights of moments and of their transactions.
func (proven *provenBatches) checkHeaders(moments []history.Moment) error {
	isUsed := map[proof.Height]bool{}
	for _, moment := range moments {
		if _, isProven := proven.timestamps[moment.Height]; !isProven {
			return proof.NewInvalidError("the header at height=%d is missing", moment.Height)
		}
		isUsed[moment.Height], isUsed[proven.transactions[moment.Position].Height] = true, true
	}
	if len(isUsed) != len(proven.timestamps) {
		return proof.NewInvalidError("expected %d batches, actual %d", len(isUsed), len(proven.timestamps))
	}
	return nil
}

func (proven *provenBatches) getOrigin(change *history.Change) (origin history.Origin) {
	if change.HasAuthor() {
		origin = proven.transactions[change.Position].Origin
	}
	origin.Timestamp = proven.timestamps[change.Height]
	return origin
}

// resolveKeyChanges sets KeyChanges from earlier if the submission refers to it, and otherwise adds them to it.
func (submission *SubmissionProof) resolveKeyChanges(earlier map[proof.Position]proof.KeyChanges) error {
	switch position := submission.KeyChangesOf; {
	case position != 0 && (len(submission.KeyChanges) > 0 || earlier[position] == nil):
		return proof.NewInvalidError(`key_changes_of=%d must refer to an earlier member "key_changes", and excludes that member`, position)
	case position != 0:
		submission.KeyChanges = earlier[position]
	case len(submission.KeyChanges) > 0 && len(submission.Transactions) > 0:
		earlier[submission.Transactions[0].Position] = submission.KeyChanges
	}
	return nil
}

func (submission *SubmissionProof) verify(trust *proof.Trust, covering *proof.Membership, header *proof.Header, transactions map[proof.Position]VerifiedTransaction) error {
	if err := header.VerifySubmission(submission.Index, &submission.SubmissionSummary, submission.Path); err != nil {
		return err
	}
	keyChanges, err := trust.ExpandKeyChanges(submission.KeyChangesAfter, submission.KeyChanges)
	if err != nil {
		return err
	}
	node, party, err := trust.VerifySubmission(&submission.SubmissionSummary, header.Epoch, keyChanges, covering)
	if err != nil {
		return err
	}
	hasImposedKey := slices.Contains(trust.ListPartiesWithImposedKeys(keyChanges), party.Name)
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
		origin := history.Origin{Timestamp: header.Timestamp, TransactionHash: hash, Party: party.Name, Node: node.Name, User: transaction.User, HasImposedKey: hasImposedKey}
		transactions[transaction.Position] = VerifiedTransaction{origin, header.Height}
	}
	return nil
}
