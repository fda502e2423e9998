package proof

import "github.com/vinterhall/vinterdb/proof/merkle"

// hashSubmissions fills the TransactionHashes of submissions, which must have the right length, and sets each TransactionRoot.
// It takes each step for all transactions together.
func hashSubmissions(submissions []Submission) {
	queue := merkle.AcquireQueue()
	defer queue.Release()
	for index := range submissions {
		submission := &submissions[index]
		for number := range submission.Transactions {
			if transaction := &submission.Transactions[number]; len(transaction.Attachments) == 0 {
				queue.AddWithPrefix(&submission.TransactionHashes[number], prefixBody, transaction.Body)
			} else {
				submission.TransactionHashes[number] = transaction.hashBody()
			}
		}
	}
	queue.Flush()
	var scratch [TransactionOverheadBytes + merkle.HashSize]byte
	for index := range submissions {
		submission := &submissions[index]
		for number := range submission.Transactions {
			hash := &submission.TransactionHashes[number]
			queue.AddLeaf(hash, submission.Transactions[number].appendLeaf(scratch[:0], hash))
		}
	}
	queue.Flush()
	for index := range submissions {
		queue.AddTree(&submissions[index].TransactionRoot, submissions[index].TransactionHashes)
	}
}

// HashSubmissions returns the leaf hashes under Header.SubmissionRoot.
func (batch *Batch) HashSubmissions() []Hash {
	hashes, queue := make([]Hash, len(batch.Submissions)), merkle.AcquireQueue()
	defer queue.Release()
	var scratch [SubmissionOverheadBytes + merkle.HashSize]byte
	for index := range batch.Submissions {
		summary := batch.Submissions[index].Summarize()
		queue.AddLeaf(&hashes[index], summary.appendLeaf(scratch[:0]))
	}
	return hashes
}
