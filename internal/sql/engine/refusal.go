package engine

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
)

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
		session.idempotency.failedPrepares.refusalCode = code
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
