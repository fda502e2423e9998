package audit

import (
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// proveOrigins proves the header at the height of each moment, and the transaction at its position.
func (builder *builder) proveOrigins(moments map[history.Moment]bool) (batches []claim.BatchProof) {
	positionsByHeight := map[proof.Height][]proof.Position{}
	for moment := range moments {
		positionsByHeight[moment.Height] = nil
	}
	for moment := range moments {
		height, err := builder.Ledger.FindHeightByPosition(moment.Position)
		if builder.recordError(err) {
			return nil
		}
		positionsByHeight[height] = append(positionsByHeight[height], moment.Position)
	}
	for _, height := range slices.Sorted(maps.Keys(positionsByHeight)) {
		batch, err := builder.Ledger.ReadBatch(height)
		if builder.recordError(err) {
			return nil
		}
		slices.Sort(positionsByHeight[height])
		batches = append(batches, builder.proveBatch(batch, slices.Compact(positionsByHeight[height])))
	}
	return batches
}

func (builder *builder) proveBatch(batch *proof.Batch, positions []proof.Position) claim.BatchProof {
	// The approximate size of the fixed members of a header, submission or transaction, before hexadecimal encoding.
	const fixedBytes = 200
	batchProof := claim.BatchProof{HeaderProof: builder.proveHeader(batch.Header.Height)}
	builder.chargeBytes(fixedBytes, len(batchProof.LogPath))
	batchTree, submissionsTree := merkle.NewTree(batch.TransactionHashes), merkle.NewTree(batch.HashSubmissions())
	var current *claim.SubmissionProof
	var currentTree *merkle.Tree
	for _, position := range positions {
		submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
		submission := &batch.Submissions[submissionIndex]
		if current == nil || current.Index != uint32(submissionIndex) {
			batchProof.Submissions = append(batchProof.Submissions, claim.SubmissionProof{
				Index: uint32(submissionIndex), SubmissionSummary: submission.Summarize(),
				Path: submissionsTree.AppendPath(nil, uint64(submissionIndex)),
			})
			current, currentTree = &batchProof.Submissions[len(batchProof.Submissions)-1], merkle.NewTree(submission.TransactionHashes)
			builder.chargeBytes(fixedBytes, len(current.Path))
			memberships, height := builder.Ledger.Membership(), batch.Header.Height
			var changes proof.KeyChanges
			current.KeyChangesAfter, changes = memberships.OmitKeyChanges(builder.query.KeyChangesAfter, height, memberships.ProveNodeKey(height, submission.Node))
			builder.setKeyChanges(current, changes, position)
		}
		transaction := claim.TransactionProof{
			Position: position, Index: uint32(transactionIndex), TransactionSummary: submission.Transactions[transactionIndex].Summarize(),
			BatchPath:      batchTree.AppendPath(nil, uint64(position-batch.Header.FirstPosition)),
			SubmissionPath: currentTree.AppendPath(nil, uint64(transactionIndex)),
		}
		// An alias would keep the whole batch in memory.
		transaction.IdempotencyKey = slices.Clone(transaction.IdempotencyKey)
		builder.chargeBytes(fixedBytes, len(transaction.BatchPath)+len(transaction.SubmissionPath))
		current.Transactions = append(current.Transactions, transaction)
	}
	return batchProof
}

// setKeyChanges stores changes in submission, whose first proven transaction is at position, or a reference to an equal list.
func (builder *builder) setKeyChanges(submission *claim.SubmissionProof, changes proof.KeyChanges, position proof.Position) {
	var encoded []byte
	for _, change := range changes {
		encoded = change.Append(encoded)
	}
	if submission.KeyChangesOf = builder.keyChangePositions[string(encoded)]; submission.KeyChangesOf != 0 || len(changes) == 0 {
		return
	}
	submission.KeyChanges = changes
	builder.chargeBytes(len(encoded), len(changes))
	if builder.Ledger.Membership().At(builder.snapshot.Height()).Rules().SharesKeyChanges() {
		builder.keyChangePositions[string(encoded)] = position
	}
}
