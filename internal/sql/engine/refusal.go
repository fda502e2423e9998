package engine

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// RefuseCommand implements wire.Session.
func (session *Session) RefuseCommand(command wire.RefusedCommand, cause error) error {
	session.startStatement(command.Text)
	session.statement.isPrepare, session.statement.isTruncated = command.IsPrepare, command.IsTruncated
	session.statement.coversWholeText = true
	return session.finishStatement(cause)
}

// settleRefusal returns the error for the statement text, which this node refuses with cause before executeRequest.
// Another attempt may not have that error, so a transaction that continues records it.
func (requests *requestControl) settleRefusal(text string, cause error) error {
	if requests.idempotency.key == "" || isAttemptError(cause) || !parse.IsWriteStatement(text) {
		return cause
	}
	isRecorded := !requests.client.statement.isPrepare && parse.IsRowWriteStatement(text) && requests.transactions.joinTransaction()
	earlier, err := requests.settleKey(requests.idempotency.key, cause)
	code := clienterror.Build(cause).Code
	refused := requestrecord.Statement{Fingerprint: requests.client.computeRefusalFingerprint(text), ErrorCode: code}
	switch {
	case earlier != nil && isRecorded && requests.matchRefusal(earlier, refused):
		return cause
	case earlier != nil:
		err = earlier.newUncomparedError(cause)
	case err == nil && isRecorded:
		if err = requests.checkRecordSpace(); err == nil {
			requests.addRequestStatement(refused)
		}
	}
	if requests.client.statement.isPrepare {
		requests.idempotency.omittedErrorCode = code
	}
	return cmp.Or(err, cause)
}

// matchRefusal reports whether refused is the next statement in the record of earlier, and then advances the repetition past it.
func (requests *requestControl) matchRefusal(earlier *earlierCommit, refused requestrecord.Statement) bool {
	index := 0
	if count := len(earlier.matchedIndexes); count > 0 {
		index = earlier.matchedIndexes[count-1] + 1
	}
	if earlier.record == nil || earlier.record.User != requests.client.userName || index == len(earlier.record.Statements) {
		return false
	}
	next := earlier.record.Statements[index]
	if next.Fingerprint != refused.Fingerprint || next.ErrorCode != refused.ErrorCode || requests.transactions.request.beginRepetition(earlier) != nil {
		return false
	}
	earlier.matchedIndexes, requests.transactions.request.statements = append(earlier.matchedIndexes, index), append(requests.transactions.request.statements, requestrecord.Statement{})
	return true
}

// recordFailure updates the idempotency key after any error. The first statement of text failed with cause, and the others do not run.
// The key is unaffected only if the failed part of text provably neither writes nor assigns a key.
func (requests *requestControl) recordFailure(text string, cause error) {
	statement, options := &requests.client.statement, requests.client.ParserOptions
	first, remainder := parse.CutStatement(text, options)
	if requests.client.conn.AllowsMultiStatements() && !statement.coversWholeText {
		text, remainder = first, "" // The statement counts as if it had been sent alone.
	}
	if statement.namedText != "" {
		first, text = statement.namedText, statement.namedText+"\n"+remainder
	}
	assignsKey := parse.AssignsVariable(text, variable.IdempotencyKey, options)
	hasUnknownSuffix := statement.isTruncated && (requests.client.conn.AllowsMultiStatements() || !parse.IsSelectStatement(text))
	switch {
	case !assignsKey && !hasUnknownSuffix && !parse.MayWrite(text, options):
		return
	case statement.isPrepare:
		requests.suspendKey(text, assignsKey)
	case parse.IsRowWriteStatement(first) && requests.transactions.joinTransaction(), parse.IsWriteStatement(first) && requests.transactions.isInTransaction():
		requests.transactions.hasWriteStatement = true // The key ends with the transaction.
	case parse.IsWriteStatement(first), parse.AssignsVariable(first, variable.IdempotencyKey, options):
		requests.idempotency = idempotencyState{}
		return
	default:
		requests.suspendKey(text, assignsKey)
	}
	if isAttemptError(cause) {
		requests.idempotency.omittedErrorCode = clienterror.Build(cause).Code
	}
}
