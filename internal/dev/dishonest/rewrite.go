package dishonest

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// The methods in this file leave their branch unchanged and return a new one, which no node sees until
// Service.Show. It signs in the same term, so evidence of the conflict names the log keys.

// RollBack returns a branch that ends at height.
func (branch *Branch) RollBack(height proof.Height) (*Branch, error) {
	return branch.service.copyBranch(branch.store, height, branch.term)
}

// Alter returns a branch in which the transaction at position has another body. The log cannot forge
// the origin's signature, so replay rejects the altered submission.
func (branch *Branch) Alter(position proof.Position) (*Branch, error) {
	return branch.rewrite(position, func(submissions []proof.Submission, transactionIndex int) (err error) {
		altered := submissions[0]
		altered.Transactions = slices.Clone(altered.Transactions)
		transaction := &altered.Transactions[transactionIndex]
		transaction.Body = append(slices.Clone(transaction.Body), 0)
		submissions[0], err = proof.DecodeSubmission(altered.Append(nil))
		return err
	})
}

// Drop returns a branch without the submission that holds the transaction at position.
func (branch *Branch) Drop(position proof.Position) (*Branch, error) {
	return branch.rewrite(position, func(submissions []proof.Submission, _ int) error {
		submissions[0] = proof.Submission{}
		return nil
	})
}

// Reorder returns a branch in which the submission that holds the transaction at position is swapped
// with the next one that has transactions.
func (branch *Branch) Reorder(position proof.Position) (*Branch, error) {
	return branch.rewrite(position, func(submissions []proof.Submission, _ int) error {
		for index := 1; index < len(submissions); index++ {
			if len(submissions[index].Transactions) > 0 {
				submissions[0], submissions[index] = submissions[index], submissions[0]
				return nil
			}
		}
		return fmt.Errorf("no submission with transactions follows position=%d", position)
	})
}

// rewrite rebuilds the batches from the one that holds position onward, with their heights and
// timestamps. edit changes the submissions from the one that holds position onward in place, and drops
// one by setting it to the zero value.
func (branch *Branch) rewrite(position proof.Position, edit func(submissions []proof.Submission, transactionIndex int) error) (*Branch, error) {
	firstHeight, err := branch.store.FindHeightByPosition(position)
	if err != nil {
		return nil, err
	}
	var batches []*proof.Batch
	var submissions []proof.Submission
	for height, lastHeight := firstHeight, branch.store.Height(); height <= lastHeight; height++ {
		batch, err := branch.store.ReadBatch(height)
		if err != nil {
			return nil, err
		}
		batches, submissions = append(batches, batch), append(submissions, batch.Submissions...)
	}
	submissionIndex, transactionIndex, _ := batches[0].LocateTransaction(position)
	if err := edit(submissions[submissionIndex:], transactionIndex); err != nil {
		return nil, err
	}
	rewritten, err := branch.RollBack(firstHeight - 1)
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		count := len(batch.Submissions)
		kept := slices.DeleteFunc(submissions[:count:count], func(submission proof.Submission) bool { return submission.Encoded == nil })
		if err := rewritten.appendBatch(batch.Header.Timestamp, kept); err != nil {
			return nil, err
		}
		submissions = submissions[count:]
	}
	return rewritten, nil
}
