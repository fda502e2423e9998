package engine

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// RefuseCommand implements wire.Session.
func (session *Session) RefuseCommand(command wire.RefusedCommand, cause error) error {
	session.startStatement(command.Text)
	session.statement.isPrepare = command.IsPrepare
	// finishStatement handles a text that starts with a write. One that may have a write elsewhere counts as a failed prepare.
	switch {
	case session.idempotency.key == "" || parse.IsWriteStatement(command.Text):
	case command.IsTruncated && (session.conn.AllowsMultiStatements() || !parse.IsSelectStatement(command.Text)):
		session.addFailedPrepare(command.Text)
	default:
		session.recordFailedPrepare(command.Text)
	}
	if session.idempotency.key != "" && isAttemptError(cause) && !parse.IsSelectStatement(command.Text) {
		session.idempotency.omittedErrorCode = clienterror.Build(cause).Code
	}
	return session.finishStatement(cause)
}

// settleRefusal returns the error for the statement text, which this node refuses with cause before executeRequest.
// Another attempt may not have that error, so a transaction that continues records it.
func (session *Session) settleRefusal(text string, cause error) error {
	if session.idempotency.key == "" || isAttemptError(cause) || !parse.IsWriteStatement(text) {
		return cause
	}
	if !session.statement.isPrepare {
		session.beginFailedWrite(text)
	}
	earlier, err := session.settleKey(session.idempotency.key, cause)
	code := clienterror.Build(cause).Code
	switch {
	case earlier != nil:
		err = earlier.newUncomparedError(cause)
	case err == nil && !session.statement.isPrepare && session.isInTransaction() && parse.IsRowWriteStatement(text):
		if err = session.checkRecordSpace(); err == nil {
			session.addRequestStatement(requestrecord.Statement{Fingerprint: session.computeRefusalFingerprint(text), ErrorCode: code})
		}
	}
	if session.statement.isPrepare {
		session.idempotency.omittedErrorCode = code
	}
	return cmp.Or(err, cause)
}

// beginFailedWrite starts a transaction for the rejected statement text if it would have started one by running.
// The client may continue that transaction, whose writes need the idempotency key.
func (session *Session) beginFailedWrite(text string) {
	if session.idempotency.key != "" && !session.isAutocommit && !session.isInTransaction() && parse.IsRowWriteStatement(text) {
		session.isExplicit = true
	}
}

// recordFailedStatement makes a write that is rejected before it runs end its key too, or the key would pass to an unrelated write.
func (session *Session) recordFailedStatement(text string) {
	session.beginFailedWrite(text)
	switch {
	case !parse.IsWriteStatement(text):
	case session.isInTransaction():
		session.hasWriteStatement = true
	default:
		session.idempotency = idempotencyState{}
	}
}
