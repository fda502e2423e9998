package changelist

import (
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// OriginReader finds the time and author of changes. It keeps the last batch, and is not safe for concurrent use.
type OriginReader struct {
	Ledger *ledger.Store

	batch  *proof.Batch
	header proof.Header
}

// ReadOrigin returns only a Timestamp for a change without an author.
func (reader *OriginReader) ReadOrigin(change *history.Change) (origin history.Origin, err error) {
	if reader.header.Height != change.Height {
		header, err := reader.Ledger.ReadHeader(change.Height)
		if err != nil {
			return origin, err
		}
		reader.header = header
	}
	origin.Timestamp = reader.header.Timestamp
	if !change.HasAuthor() {
		return origin, nil
	}
	if err := reader.loadBatch(change.Position); err != nil {
		return origin, err
	}
	submissionIndex, transactionIndex, _ := reader.batch.LocateTransaction(change.Position)
	submission, membership := &reader.batch.Submissions[submissionIndex], reader.Ledger.Membership().At(reader.batch.Header.Height)
	node, _ := membership.FindNode(submission.Node)
	party, _ := membership.FindParty(node.Party)
	origin.Party, origin.Node, origin.User = party.Name, node.Name, submission.Transactions[transactionIndex].User
	origin.TransactionHash = submission.TransactionHashes[transactionIndex]
	return origin, nil
}

func (reader *OriginReader) loadBatch(position proof.Position) (err error) {
	if reader.batch != nil && reader.batch.Header.ContainsPosition(position) {
		return nil
	}
	height := reader.header.Height
	if !reader.header.ContainsPosition(position) {
		height, err = reader.Ledger.FindHeightByPosition(position)
	}
	if err == nil {
		reader.batch, err = reader.Ledger.ReadBatch(height)
	}
	return err
}
