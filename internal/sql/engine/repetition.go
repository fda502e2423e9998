package engine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// earlierCommit is the transaction that committed under an idempotency key, and the progress of its repetition.
type earlierCommit struct {
	Commit
	key      string
	body     txbody.Body
	payloads []payload.Reference
	// record is nil if the body has none that the node can decrypt, as before format version 3.
	record *requestrecord.Record
	// matchedIndexes has the index in record of each of requestState.statements.
	matchedIndexes []int
	// hasMismatch says that the session's transaction is another request.
	hasMismatch bool
}

// findEarlierCommit returns nil unless key has committed or the open transaction is a repetition.
// An internal error becomes an unknown outcome, because a client takes any final error to mean that key has not committed.
func (requests *requestControl) findEarlierCommit(key string) (*earlierCommit, error) {
	if key == "" || requests.transactions.request.earlier != nil {
		return requests.transactions.request.earlier, nil
	}
	earlier, err := requests.loadEarlierCommit(key)
	if err != nil && clienterror.Build(err).Code == sqlerror.CodeUnknown {
		err = sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The idempotency key may have committed, but this node cannot read that transaction; retry on another node: %v", err)
	}
	return earlier, err
}

func (requests *requestControl) loadEarlierCommit(key string) (*earlierCommit, error) {
	node := requests.client.engine.node
	snapshot := node.Store().Snapshot()
	if known := requests.idempotency.uncommittedHeight; known != 0 && known == snapshot.Height() && key == requests.idempotency.key {
		return nil, nil
	}
	readTime := func() (proof.Timestamp, error) { return requests.client.engine.transactionTime.readAt(snapshot) }
	position, isCommitted, err := catalog.LookUpIdempotencyKeyAt(snapshot.GetData, readTime, node.Party(), table.NewString(key).Bytes())
	if !isCommitted && err == nil && key == requests.idempotency.key {
		requests.idempotency.uncommittedHeight = snapshot.Height()
	}
	if !isCommitted || err != nil {
		return nil, err
	}
	earlier, err := readthrough.RunCancelable(requests.client.Context(), func() (*earlierCommit, error) { return readEarlierCommit(node, position) })
	if err != nil {
		return nil, err
	}
	earlier.key = key
	if earlier.record, err = requests.client.engine.requestCipher.Decrypt(snapshot.GetData, key, earlier.body.RequestRecord); err != nil {
		return nil, err
	} else if earlier.record == nil || !earlier.record.IsMasked {
		return earlier, nil
	}
	switch salts, err := node.Keyring().ReadSalts(requests.client.Context(), slices.Concat(earlier.payloads, earlier.record.KeptPayloads)); {
	case errors.Is(err, payload.ErrErased) || errors.Is(err, payload.ErrLost):
		earlier.record = nil
	case err != nil:
		return nil, earlier.newUncomparedError(errUnavailablePayload)
	default:
		earlier.record.ToggleMask(salts)
	}
	return earlier, nil
}

// transactionTimeCache holds the result of catalog.ReadTransactionTime for one height. It is safe for concurrent use.
type transactionTimeCache struct {
	entry atomic.Pointer[transactionTime]
}

type transactionTime struct {
	height proof.Height
	time   proof.Timestamp
}

func (cache *transactionTimeCache) readAt(snapshot *state.Snapshot) (proof.Timestamp, error) {
	if entry := cache.entry.Load(); entry != nil && entry.height == snapshot.Height() {
		return entry.time, nil
	}
	now, err := catalog.ReadTransactionTime(snapshot.GetData)
	if err == nil {
		cache.entry.Store(&transactionTime{snapshot.Height(), now})
	}
	return now, err
}

// readEarlierCommit sets the fields that come from the ledger.
func readEarlierCommit(node Node, position proof.Position) (*earlierCommit, error) {
	height, outcome, err := ledgerdb.ReadOutcome(node, position)
	if err != nil {
		return nil, err
	}
	batch, err := node.Ledger().ReadBatch(height)
	if err != nil {
		return nil, err
	}
	earlier := &earlierCommit{Commit: Commit{
		TransactionHash: batch.TransactionHashes[position-batch.Header.FirstPosition], Position: position, Height: height, AffectedRows: outcome.AffectedRows,
	}}
	submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
	transaction := &batch.Submissions[submissionIndex].Transactions[transactionIndex]
	if earlier.body, err = txbody.Decode(transaction.Body); err != nil {
		return nil, err
	}
	for index := range transaction.Attachments {
		if attachment := &transaction.Attachments[index]; attachment.Kind == proof.AttachmentPayload {
			earlier.payloads = append(earlier.payloads, payload.NewReference(proof.AttachmentID{Position: position, Index: uint32(index)}, attachment))
		}
	}
	return earlier, nil
}

func (earlier *earlierCommit) reportMismatch() error {
	earlier.hasMismatch = true
	switch {
	case earlier.record == nil:
		return earlier.newUncomparedError(errNoRecord)
	case earlier.record.IsIncomplete():
		return earlier.newUncomparedError(errIncompleteRecord)
	}
	return sqlerror.NewError(sqlerror.CodeIdempotencyKeyReused,
		"The idempotency key already committed at position %d, and that transaction was another request; nothing was written", earlier.Position)
}

// These are causes for newUncomparedError.
var (
	errLateKey            = sqlerror.NewError(sqlerror.CodeUnknownOutcome, "the key was set after a write statement")
	errNoRecord           = sqlerror.NewError(sqlerror.CodeUnknownOutcome, "it has no readable request record, as before format version 3, after an erasure or under a party secret that this node lacks")
	errUnavailablePayload = sqlerror.NewError(sqlerror.CodeUnknownOutcome, "this node has not fetched its confidential values yet")
	errIncompleteRecord   = sqlerror.NewError(sqlerror.CodeUnknownOutcome, "its record omits a statement that a node refused, or that preceded the key")
)

func (earlier *earlierCommit) newUncomparedError(cause error) error {
	return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The idempotency key already committed at position %d, and LEDGER_OUTCOME returns its receipt. "+
		"Nothing was written again. This node cannot compare the request with that transaction: %s", earlier.Position, clienterror.Build(cause).Message)
}

// beginRepetition fails if the client has already received results of its own for the transaction's writes.
func (request *requestState) beginRepetition(earlier *earlierCommit) error {
	switch {
	case earlier.hasMismatch:
		return earlier.reportMismatch()
	case request.hasUnrecordedStatement:
		return earlier.newUncomparedError(errLateKey)
	case request.earlier == nil && len(request.statements) > 0:
		return earlier.newOverlapError()
	}
	request.key, request.earlier = earlier.key, earlier
	return nil
}

func (earlier *earlierCommit) newOverlapError() error {
	return sqlerror.NewError(sqlerror.CodeConflict,
		"Another attempt under the idempotency key committed at position %d while this one ran; try restarting transaction", earlier.Position)
}

// commitsAlone reports whether a write statement is a transaction of its own.
func (control *transactionControl) commitsAlone(cached *statement) bool {
	switch cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		return control.settings.IsAutocommit && !control.isExplicit
	}
	return true
}

// repeatStatement answers a write statement with its result in earlier.
func (execution *execution) repeatStatement(cached *statement, fingerprint requestrecord.Fingerprint, earlier *earlierCommit) (_ dml.Result, err error) {
	session := execution.session
	isAutocommit := session.commitsAlone(cached)
	defer func() {
		if isAutocommit {
			session.endAutocommit(err)
		} else if err != nil && clienterror.Build(err).Code == sqlerror.CodeConflict {
			session.Rollback()
		}
	}()
	if earlier.record == nil {
		session.request.key, session.request.earlier = earlier.key, earlier
		return dml.Result{}, earlier.reportMismatch()
	}
	var recorded requestrecord.Statement
	results := session.statementResults
	// The account of the first attempt gets its answer even if it has lost a privilege since.
	isAuthorized := earlier.record.User == session.userName
	err = session.runAttempt(true, isAutocommit, func(transaction *txn.Transaction) (err error) {
		if !isAuthorized {
			if isAuthorized, err = execution.checkRepetitionPrivileges(cached, earlier); err != nil {
				return err
			}
		}
		if err := session.request.beginRepetition(earlier); err != nil {
			return err
		} else if transaction.Height() < earlier.Height {
			return earlier.newOverlapError() // Later queries would miss the rows that this statement reports.
		}
		recorded, err = session.requests.matchStatement(fingerprint, execution.text)
		if err == nil && !isAuthorized {
			return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The idempotency key already committed at position %d under another account, and nothing was written again. "+
				"The schema has changed, so this account's privileges for the statement cannot be checked; repeat it under the first account", earlier.Position)
		}
		return err
	})
	session.statementResults, session.warnings = results, nil
	if recorded.HasAssignedID && isAuthorized {
		session.lastInsertID = recorded.AssignedID
	}
	if recorded.ErrorCode == 0 && sqlerror.HasCode(err, sqlerror.CodeQueryMemoryExceeded) {
		err = earlier.newUncomparedError(err)
	}
	if isAutocommit {
		session.last = lastTransaction{}
	}
	if err == nil && isAutocommit {
		err = session.requests.repeatCommit(earlier)
	}
	if err == nil && len(earlier.body.Commands) > 0 {
		if err = checkVotes(session.statement.commit); err == nil {
			err = session.checkErasure(session.statement.commit, earlier.body.Commands)
		}
	}
	if err != nil {
		return dml.Result{}, err
	}
	if earlier.record.IsAutocommit {
		return completeResult(recorded.Result, recorded.AssignedID, earlier.Commit), nil
	}
	return completeResult(recorded.Result, recorded.AssignedID, Commit{}), nil
}

// matchStatement may skip recorded statements, which a client omits if it finds their rows.
func (requests *requestControl) matchStatement(fingerprint requestrecord.Fingerprint, text string) (requestrecord.Statement, error) {
	request, earlier, start := &requests.transactions.request, requests.transactions.request.earlier, 0
	if count := len(earlier.matchedIndexes); count > 0 {
		start = earlier.matchedIndexes[count-1] + 1
		if request.statements[count-1].RefusedCount < earlier.record.Statements[start-1].RefusedCount {
			request.countRefusal()
			return requestrecord.Statement{}, earlier.newRecordedError(sqlerror.CodeTransactionTooLarge)
		}
	}
	getRefusalFingerprint := sync.OnceValue(func() requestrecord.Fingerprint { return requests.client.computeRefusalFingerprint(text) })
	offset := slices.IndexFunc(earlier.record.Statements[start:], func(other requestrecord.Statement) bool {
		return other.Fingerprint == fingerprint || other.ErrorCode != 0 && other.Fingerprint == getRefusalFingerprint()
	})
	if offset < 0 {
		return requestrecord.Statement{}, earlier.reportMismatch()
	}
	earlier.matchedIndexes, request.statements = append(earlier.matchedIndexes, start+offset), append(request.statements, requestrecord.Statement{})
	recorded := earlier.record.Statements[start+offset]
	if recorded.ErrorCode != 0 {
		return recorded, earlier.newRecordedError(recorded.ErrorCode)
	}
	return recorded, nil
}

func (earlier *earlierCommit) newRecordedError(code sqlerror.Code) error {
	return sqlerror.NewError(code, "The statement had this error in the transaction that committed under the idempotency key at position %d", earlier.Position)
}

// repeatCommit gives the statement that ends a transaction the result of earlier.
func (requests *requestControl) repeatCommit(earlier *earlierCommit) error {
	if err := requests.transactions.request.beginRepetition(earlier); err != nil {
		return err
	}
	for index, matchedIndex := range earlier.matchedIndexes {
		if recorded := &earlier.record.Statements[matchedIndex]; recorded.ErrorCode == 0 && recorded.IsUndone != requests.transactions.request.statements[index].IsUndone {
			return earlier.reportMismatch()
		}
	}
	requests.client.last = lastTransaction{position: earlier.Position}
	if err := requests.client.engine.node.ConfirmCommit(requests.client.Context(), earlier.Height); err != nil {
		return newMissingReceiptError(earlier.Position, err)
	}
	if err := requests.client.engine.waitForJob(requests.client.Context(), earlier.Commit); err != nil {
		// No retry under the key can change the job's result.
		if failure := clienterror.Build(err); failure.Code == sqlerror.CodeOverloaded {
			return sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "The schema change under this idempotency key has failed: %v; run it again under a new key", err)
		}
		return err
	}
	requests.client.statement.hasCommit, requests.client.statement.commit = true, earlier.Commit
	requests.client.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown, "The idempotency key already committed at position %d; nothing was written again", earlier.Position))
	return nil
}
