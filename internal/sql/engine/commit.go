package engine

import (
	"cmp"
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// Commit describes a committed transaction. It is zero if there was nothing to order.
type Commit struct {
	TransactionHash proof.Hash
	Position        proof.Position
	Height          proof.Height
	AffectedRows    uint64
}

// lastTransaction is the one that LAST_RECEIPT() describes. The zero value is none.
type lastTransaction struct {
	position proof.Position
	// pendingPosition replaces position for an abort that was reported before it was ordered.
	pendingPosition <-chan proof.Position
}

func (client *clientContext) waitForLastPosition() (proof.Position, error) {
	if pending := client.last.pendingPosition; pending != nil {
		select {
		case position := <-pending:
			client.last = lastTransaction{position: position}
		case <-client.Context().Done():
			return 0, client.Context().Err()
		}
	}
	return client.last.position, nil
}

// commitTransaction orders the transaction if it has writes. The caller ends it afterwards.
func (session *Session) commitTransaction() error {
	session.statement.hasCommit = true
	transaction := session.transaction
	if transaction == nil || !transaction.HasWrites() {
		return nil
	} else if err := cmp.Or(session.requests.checkKeyOwnership(), session.requests.checkMissingKey()); err != nil {
		return err
	}
	transaction.SetIdempotencyHeight(session.requests.idempotency.height)
	transaction.SetRequestRecord(session.requests.encryptRequest())
	session.setPrunedReadContext(session.Context())
	if !session.PublishesConditions {
		if err := transaction.WidenRanges(); err != nil {
			return convertPrunedSnapshotError(err)
		}
	}
	request, err := session.buildCommitRequest(transaction)
	if err != nil {
		return convertPrunedSnapshotError(err)
	}
	request.User, request.IdempotencyKey, request.NeedsReceipt = session.userName, session.requests.idempotency.key, session.ReturnsReceipts
	request.IsRetry, request.Expiry = session.recording.isRetrying, session.expiry
	if err := session.withholdRevealingAbort(&request); err != nil {
		return err
	}
	// Another attempt under the key may be pending at any node of the party, and would turn the abort into a repetition.
	// A body that shares keys is withheld all the same, and the retry finds that attempt.
	if request.IdempotencyKey == "" || request.SharesKeys {
		if conflict, isLost := transaction.FindAppliedConflict(); isLost {
			session.last.pendingPosition = session.engine.node.SubmitAborted(request, conflict)
			return session.explainAbort(txn.CommitResult{Outcome: conflict}, request.Body)
		}
	}
	transaction.ReleaseMemory()
	request.Parker = session.conn.GetParker()
	result, err := session.engine.node.Commit(session.Context(), request)
	if err != nil {
		return err
	}
	session.last.position, session.expiry = result.Position, result.Expiry
	switch result.Outcome.Code {
	case proof.OutcomeCommitted:
		session.statement.commit = Commit{TransactionHash: result.TransactionHash, Position: result.Position, Height: result.Height, AffectedRows: result.Outcome.AffectedRows}
		session.dumps.confirmReloadedRows()
		return nil
	case proof.OutcomeDuplicateRequest:
		return errKeyCommitted
	default:
		return session.explainAbort(result, request.Body)
	}
}

// convertPrunedSnapshotError reports a commit that lacks pruned history as a conflict, because a retry needs none.
func convertPrunedSnapshotError(err error) error {
	if errors.Is(err, readthrough.ErrUnavailable) {
		return sqlerror.NewError(sqlerror.CodeConflict, "The transaction's snapshot is older than this node's history; try restarting transaction")
	}
	return err
}

func (control *transactionControl) explainAbort(result txn.CommitResult, body []byte) *clienterror.Abort {
	transaction := control.transaction
	abort := clienterror.NewAbort(control.engine.node.Store(), result.Outcome, result.Position, transaction.Catalog().GetSchema(result.Outcome.Table), body)
	abort.HasWithheldThreshold = control.hasWithheldThreshold
	if result.Outcome.Code != proof.OutcomeConflict {
		return abort
	}
	if lost := transaction.FindLostRead(result.Outcome); lost.StatementNumber > 0 && lost.StatementNumber <= maxRecordedStatements {
		abort.LostRead, abort.LostStatement = lost, control.recording.statements[lost.StatementNumber-1].text
	}
	return abort
}
