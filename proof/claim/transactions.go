package claim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// TransactionsDocument proves every transaction, with its outcome, from FromHeight to Anchor.Height.
type TransactionsDocument struct {
	Anchor
	RangeStart
	// Party, unless empty, is the name of the only party whose transactions are reported.
	Party string `json:"party,omitempty"`
	// Batches has one element for each height.
	Batches []BatchTransactions `json:"batches"`
}

// BatchTransactions holds all transactions of a batch, without their bodies, and their encoded outcomes.
type BatchTransactions struct {
	proof.HeaderProof
	// Result is omitted if the batch has no transaction.
	Result       *proof.ResultProof         `json:"result,omitempty"`
	Transactions []proof.TransactionSummary `json:"transactions,omitempty"`
	Outcomes     proof.Bytes                `json:"outcomes,omitempty"`
}

// ListedTransaction is an element of VerifiedTransactions.Transactions.
type ListedTransaction struct {
	history.Moment
	// Origin has no Node. Replay aborts a transaction that no node of Origin.Party signed.
	history.Origin
	Outcome proof.Outcome
}

// VerifiedTransactions is what an authentic TransactionsDocument establishes.
type VerifiedTransactions struct {
	*VerifiedAnchor
	Transactions []ListedTransaction
}

// Verify checks every member of the document.
func (document *TransactionsDocument) Verify(trust *proof.Trust) (*VerifiedTransactions, error) {
	anchor, err := document.verifyAnchor(trust, TypeTransactions, 2)
	if err != nil {
		return nil, err
	}
	// Omitted key changes could hide that a name passed to a party with another ID.
	complete := proof.StatementDocument{Envelope: proof.NewEnvelope(proof.TypeStatement, document.NetworkID), Statement: document.Statement}
	_, err = complete.Verify(trust)
	switch err = cmp.Or(err, document.verifyStart(anchor)); {
	case err != nil:
		return nil, err
	case document.Party != "" && !anchor.PartyNames.HasName(document.Party):
		return nil, proof.NewInvalidError("party=%q is unknown", document.Party)
	case proof.Height(len(document.Batches)) != document.Height-document.FromHeight+1:
		return nil, proof.NewInvalidError("expected %d batches, actual %d", document.Height-document.FromHeight+1, len(document.Batches))
	}
	verified := &VerifiedTransactions{VerifiedAnchor: anchor}
	for index := range document.Batches {
		height := document.FromHeight + proof.Height(index)
		if err := verified.addBatch(&document.Batches[index], height, document.Party); err != nil {
			return nil, fmt.Errorf("batch at height=%d: %w", height, err)
		}
	}
	// The document proves neither the signing nodes nor the heights of key changes, so all of a party's transactions are marked.
	imposedNames := trust.ListPartiesWithImposedKeys(anchor.keyChanges)
	for index := range verified.Transactions {
		verified.Transactions[index].HasImposedKey = slices.Contains(imposedNames, verified.Transactions[index].Party)
	}
	return verified, nil
}

func (verified *VerifiedTransactions) addBatch(batch *BatchTransactions, height proof.Height, party string) error {
	header := &batch.Header
	if err := batch.Verify(verified.Statement.LastHeight, verified.Statement.LogRoot); err != nil {
		return err
	}
	hashes := make([]proof.Hash, len(batch.Transactions))
	for index := range hashes {
		hashes[index] = batch.Transactions[index].Hash()
	}
	if header.Height != height || merkle.ComputeRoot(hashes) != header.TransactionRoot {
		return proof.NewInvalidError("the %d transactions are not those of that batch", len(hashes))
	}
	outcomes, err := batch.verifyOutcomes(&verified.Statement)
	if err != nil {
		return err
	}
	for index, transaction := range batch.Transactions {
		origin := history.Origin{Timestamp: header.Timestamp, TransactionHash: hashes[index], Party: verified.PartyNames.GetName(transaction.Party), User: transaction.User}
		if party == "" || party == origin.Party {
			moment := history.Moment{Height: height, Position: header.FirstPosition + proof.Position(index)}
			verified.Transactions = append(verified.Transactions, ListedTransaction{moment, origin, outcomes[index]})
		}
	}
	return nil
}

func (batch *BatchTransactions) verifyOutcomes(statement *proof.Statement) ([]proof.Outcome, error) {
	reader, outcomes := canon.NewReader(batch.Outcomes), make([]proof.Outcome, len(batch.Transactions))
	for index := range outcomes {
		outcomes[index] = proof.ReadOutcome(&reader)
	}
	switch err := reader.Finish(); {
	case err != nil:
		return nil, err
	case (batch.Result == nil) != (len(outcomes) == 0):
		return nil, proof.NewInvalidError(`the member "result" does not match the %d transactions`, len(outcomes))
	case batch.Result == nil:
		return nil, nil
	case batch.Result.Height != batch.Header.Height || batch.Result.OutcomesRoot != proof.ComputeOutcomesRoot(outcomes):
		return nil, proof.NewInvalidError("the outcomes are not those of that batch")
	}
	return outcomes, batch.Result.Verify(statement)
}
