package engine

import (
	"cmp"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// MaxRequestStatements limits the write statements of a transaction with an idempotency key.
const MaxRequestStatements = 100_000

// requestState describes the write statements of a transaction, which are the request that its idempotency key identifies.
type requestState struct {
	// statements are those that ran under key, and hasUnrecordedStatement says that another one ran before it was set.
	key                    string
	statements             []requestrecord.Statement
	hasUnrecordedStatement bool
	// statementBytes is the encoded size of statements.
	statementBytes int
	// running is an autocommit statement, which commits before it is added to statements.
	running            *execution
	runningFingerprint requestrecord.Fingerprint
	// file is that of the last statement, if it is a LOAD DATA.
	file []byte
	// fenceTime, unless zero, is the time since which no earlier attempt can commit.
	fenceTime time.Time
	// earlier is nil unless the transaction is a repetition, which writes nothing.
	earlier *earlierCommit
}

// checkKey refuses to continue a transaction under another key than that of its write statements, or under none.
func (request *requestState) checkKey(key string) error {
	if request.key == "" || request.key == key {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The transaction has written under the idempotency key %q, which cannot change before COMMIT or ROLLBACK", request.key)
}

// countRefusal counts a write statement that fails with error 1197 and is not added to statements.
func (request *requestState) countRefusal() {
	if len(request.statements) == 0 {
		return
	}
	last := &request.statements[len(request.statements)-1]
	previousSize := last.ComputeEncodedSize()
	last.RefusedCount++
	request.statementBytes += last.ComputeEncodedSize() - previousSize
}

// errKeyCommitted ends an attempt whose idempotency key has committed since it began. It does not reach the client.
var errKeyCommitted = errors.New("the idempotency key has committed")

// executeRequest calls run for a write statement, unless its idempotency key has committed. file is that of LOAD DATA.
func (execution *execution) executeRequest(cached *statement, file []byte, run func() (dml.Result, error)) (dml.Result, error) {
	session := execution.session
	key, request := session.requests.idempotency.key, &session.request
	if err := request.checkKey(key); err != nil {
		return dml.Result{}, err
	} else if key == "" {
		result, err := run()
		request.hasUnrecordedStatement = session.isInTransaction()
		return result, err
	} else if err := request.checkStatementCount(); err != nil {
		return dml.Result{}, err
	}
	request.file = file
	fingerprint := execution.computeFingerprint(cached, file)
	earlier, err := session.requests.findEarlierCommit(key)
	if err != nil {
		return dml.Result{}, err
	} else if earlier != nil {
		return execution.repeatStatement(cached, fingerprint, earlier)
	}
	if err := session.requests.checkRecordSpace(); err != nil {
		return dml.Result{}, err
	}
	if session.commitsAlone(cached) {
		request.running, request.runningFingerprint = execution, fingerprint
	}
	result, cause := run()
	request.running = nil
	if isAttemptError(cause) || session.statement.commit.Position != 0 {
		return result, cause
	}
	if cause != nil || !session.isInTransaction() {
		if earlier, err := session.requests.settleKey(key, cause); err != nil {
			return dml.Result{}, err
		} else if earlier != nil {
			return execution.repeatStatement(cached, fingerprint, earlier)
		}
	}
	if session.isInTransaction() {
		session.requests.addRequestStatement(execution.describeStatement(fingerprint, cause))
	}
	return result, cause
}

func (request *requestState) checkStatementCount() error {
	if len(request.statements) < MaxRequestStatements {
		return nil
	}
	request.countRefusal()
	return sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "A transaction with an idempotency key can run %d write statements", MaxRequestStatements)
}

// checkRecordSpace counts a refusal and fails unless the request record can take another statement.
func (requests *requestControl) checkRecordSpace() error {
	if requests.transactions.transaction == nil || requests.transactions.isReadOnly() || requests.transactions.transaction.GetFreeBytes() >= requests.computeRecordSize() {
		return requests.transactions.request.checkStatementCount()
	}
	requests.transactions.request.countRefusal()
	return sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "The transaction has no room to record another write statement under its idempotency key")
}

func (requests *requestControl) addRequestStatement(added requestrecord.Statement) {
	request := &requests.transactions.request
	if request.statements == nil {
		const typicalStatementCount = 4
		request.statements = make([]requestrecord.Statement, 0, typicalStatementCount)
	}
	request.key, request.statements = requests.idempotency.key, append(request.statements, added)
	request.statementBytes += added.ComputeEncodedSize()
}

// executeStandaloneRequest is executeRequest for a statement that cannot be part of a transaction.
func (execution *execution) executeStandaloneRequest(cached *statement, run func() error) error {
	if err := execution.session.commitImplicitly(); err != nil {
		return err
	}
	execution.session.accessMode = "" // As in MySQL, the implicit commit ends the effect of SET TRANSACTION.
	_, err := execution.executeRequest(cached, nil, func() (dml.Result, error) { return dml.Result{}, run() })
	return err
}

// describeStatement returns the record of the current attempt, whose result is err.
func (execution *execution) describeStatement(fingerprint requestrecord.Fingerprint, err error) requestrecord.Statement {
	described := requestrecord.Statement{Fingerprint: fingerprint, HasAssignedID: execution.hasAssignedID, AssignedID: execution.assignedID}
	if err != nil {
		described.ErrorCode = clienterror.Build(err).Code
	} else if execution.write.Session != nil {
		described.Result = execution.write.Result
	}
	return described
}

// computeRecordSize bounds the result of encryptRequest after one more statement.
func (requests *requestControl) computeRecordSize() int {
	const headerAndStatementBytes, keptPayloadBytes = 512, 52 * txn.MaxKeptPayloads
	if requests.idempotency.key == "" {
		return 0
	} else if requests.transactions.transaction.HasKeptPayloads() {
		return requests.transactions.request.statementBytes + headerAndStatementBytes + keptPayloadBytes
	}
	return requests.transactions.request.statementBytes + headerAndStatementBytes
}

// reserveRecord keeps a statement's writes from using the bytes of the request record, and those for failed statements after it.
func (requests *requestControl) reserveRecord() {
	const failedStatementBytes = 2 << 10
	size := requests.computeRecordSize()
	if size > 0 {
		size += failedStatementBytes
	}
	requests.transactions.transaction.ReserveBytes(size)
}

// encryptRequest returns txbody.Body.RequestRecord for the session's transaction.
func (requests *requestControl) encryptRequest() []byte {
	key, request := requests.idempotency.key, &requests.transactions.request
	if key == "" {
		return nil
	}
	record := requestrecord.Record{User: requests.client.userName, Statements: request.statements}
	if request.running != nil {
		record.IsAutocommit, record.Statements = true, []requestrecord.Statement{request.running.describeStatement(request.runningFingerprint, nil)}
	}
	if code := cmp.Or(requests.idempotency.omittedErrorCode, requests.transactions.missingKeyCode); code != 0 {
		record.MarkIncomplete(code)
	} else if request.hasUnrecordedStatement {
		record.MarkIncomplete(errLateKey.Code)
	}
	if salts, kept := requests.transactions.transaction.GetPayloadSalts(); salts != nil {
		record.ToggleMask(salts)
		record.KeptPayloads = kept
	}
	return requests.client.engine.requestCipher.Encrypt(requests.transactions.transaction.Rules(), requests.client.engine.node.Store().Height(), key, &record)
}

// commitRequest commits the open transaction, or reports the earlier commit that it repeats.
func (session *Session) commitRequest() error {
	session.statement.hasCommit = true
	key := session.requests.idempotency.key
	if err := session.request.checkKey(key); err != nil {
		return err
	}
	earlier, err := session.requests.findEarlierCommit(key)
	if earlier == nil && err == nil {
		cause := session.commitWithRetries()
		session.requests.delayFencedAttempt(cause)
		if key == "" || !session.hasWriteStatement || isAttemptError(cause) || session.statement.commit.Position != 0 {
			return cause
		}
		if earlier, err = session.requests.settleKey(key, cause); earlier == nil {
			return cmp.Or(err, cause)
		}
	}
	if err != nil {
		return err
	}
	return session.requests.repeatCommit(earlier)
}
