package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// MaxAttempts limits how often the server runs an autocommit statement that loses a conflict.
	MaxAttempts = 10
	// MaxSavepoints limits the savepoints of a transaction.
	MaxSavepoints = 10_000
	// oldestWrittenVersion is the lowest format version under which statements can write.
	oldestWrittenVersion = 3
)

type transactionState struct {
	// transaction is created by the first statement after BEGIN, so that its snapshot is fresh.
	transaction          *txn.Transaction
	hasPooledTransaction bool
	// isExplicit is set by BEGIN, and holdsReadLocks by LOCK TABLES ... READ.
	isExplicit, holdsReadLocks bool
	// isProvisional is set while transaction serves a statement that has used no table, and would end with it.
	isProvisional bool
	// accessMode is ast.TxReadOnly or ast.TxReadWrite, or "" for the session's default.
	accessMode string
	// hasStaleSnapshot says that the node was stale when the snapshot was last the newest.
	hasStaleSnapshot bool
	savepoints       []savepoint
	// hasWriteStatement says that a write statement has run, whatever its result.
	hasWriteStatement bool
	// ownsSuspendedKey says that the failure that suspended the idempotency key occurred in this transaction.
	ownsSuspendedKey bool
	// missingKeyCode, unless 0, is the error of a statement whose hint for an idempotency key was not applied.
	missingKeyCode sqlerror.Code
	// hasWithheldThreshold says that a write read a row only to keep a threshold out of the ledger.
	hasWithheldThreshold bool
	request              requestState
	// recording is nil until a statement runs in a read-write transaction.
	recording *recording
	// expiry is that of the first ordered attempt, or 0.
	expiry proof.Timestamp
}

// isInTransaction reports whether a transaction stays open between statements.
func (session *Session) isInTransaction() bool {
	return session.isExplicit || !session.isAutocommit && session.transaction != nil && !session.isProvisional
}

// keepTransaction makes the running statement the first of a transaction, if autocommit is off.
func (session *Session) keepTransaction() { session.isProvisional = false }

// endProvisionalTransaction keeps the access mode and the idempotency key for the next transaction.
func (session *Session) endProvisionalTransaction() {
	if session.isProvisional {
		session.isProvisional = false
		session.closeTransaction()
		session.releaseRecording()
	}
}

func (session *Session) isReadOnly() bool {
	if session.transaction != nil {
		return session.transaction.IsReadOnly()
	}
	return session.isExport() || session.accessMode == ast.TxReadOnly || session.accessMode == "" && session.isReadOnlyByDefault
}

// beginRead waits for the party's acknowledged writes, and reloads the user's account.
func (session *Session) beginRead() (isStale bool, err error) {
	isStale = session.engine.node.BeginRead(session.Context())
	user, err := session.engine.accounts.findAccount(session.userName)
	if err != nil {
		return isStale, err
	} else if user == nil || user.IsLocked || user.Generation != session.user.Generation {
		return isStale, sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s': the account was dropped or locked", session.userName)
	}
	session.user = user
	return isStale, nil
}

// runStatement calls run in the session's transaction, and undoes its writes if it fails.
//
// In autocommit mode it also commits. If that loses a conflict it calls run again on a
// new snapshot, so a write statement must send nothing before runStatement returns.
func (session *Session) runStatement(isWrite bool, run func(*txn.Transaction) error) (Commit, error) {
	if session.isExplicit || !session.isAutocommit {
		return Commit{}, session.runAttempt(isWrite, false, run)
	}
	accessMode := session.accessMode
	commit, err := session.runAutocommit(isWrite, run)
	if errors.Is(err, txn.ErrReadOnly) {
		session.accessMode = accessMode // As in MySQL, a refused write is not the next transaction of SET TRANSACTION.
	}
	return commit, err
}

func (session *Session) runAutocommit(isWrite bool, run func(*txn.Transaction) error) (_ Commit, err error) {
	if !isWrite {
		// A read leaves the idempotency key to the next transaction.
		defer session.closeTransaction()
		return Commit{}, session.runAttempt(false, true, run)
	}
	defer func() { session.endAutocommit(err) }()
	results, previous := session.statementResults, session.last
	for attempt := 1; ; attempt++ {
		session.last = previous
		err := session.runAttempt(true, true, run)
		if errors.Is(err, errInvalidTemplate) {
			return Commit{}, err
		}
		previous, session.last = session.last, lastTransaction{}
		if err == nil {
			err = session.commitTransaction()
		}
		if err == nil || attempt == MaxAttempts || !session.shouldRetry(err) {
			return session.statement.commit, explainRepeatedConflict(err, attempt)
		}
		session.closeTransaction()
		session.warnings, session.statementResults, session.recording.isRetrying = nil, results, true
		// The first retry is immediate. Later ones spread out, so that contenders take turns.
		if attempt > 1 {
			time.Sleep(rand.N(time.Millisecond << min(attempt-2, 5)))
		}
	}
}

// endAutocommit ends the transaction of a write statement whose result is err.
func (session *Session) endAutocommit(err error) {
	accessMode, isFinal := session.accessMode, !errors.Is(err, errInvalidTemplate)
	session.hasWriteStatement = isFinal
	session.Rollback()
	if !isFinal {
		session.accessMode = accessMode
	}
}

func (session *Session) runAttempt(isWrite, isAutocommit bool, run func(*txn.Transaction) error) error {
	session.hasWriteStatement = session.hasWriteStatement || isWrite
	isStale, err := session.beginRead()
	switch {
	case err != nil || session.process.isCanceled.Load():
		return cmp.Or(err, session.Context().Err())
	case isWrite && session.isReadOnly():
		return txn.ErrReadOnly
	case isWrite && isStale:
		return txn.ErrStale
	}
	newestHeight := session.engine.node.Store().Height()
	if session.transaction == nil {
		session.transaction = session.beginTransaction(isWrite, isAutocommit)
	} else if err := session.transaction.Refresh(); err != nil {
		return err
	}
	transaction := session.transaction
	if isWrite {
		if err := transaction.Rules().RequireVersion(oldestWrittenVersion, "a write"); err != nil {
			return err
		}
	}
	session.hasStaleSnapshot = isStale || session.hasStaleSnapshot && transaction.Height() < newestHeight
	session.statement = statementState{hasSnapshot: true, height: transaction.Height(), isStale: session.hasStaleSnapshot}
	if !transaction.IsReadOnly() {
		transaction.BeginStatement()
		session.reserveRecord()
		session.beginRecord(isAutocommit)
	}
	mark := transaction.Savepoint()
	err = run(transaction)
	if err == nil {
		if !isAutocommit {
			transaction.LockWrittenRows(mark)
		}
		return nil
	}
	transaction.RollbackTo(mark)
	session.forbidRetry()
	if !isAutocommit && clienterror.IsRetryable(err) {
		session.Rollback() // The client gets error 1213, which promises a rollback.
	}
	return err
}

// readOnlyTransactionPool serves autocommit queries, to whose transaction nothing refers after the statement.
var readOnlyTransactionPool = sync.Pool{New: func() any { return new(txn.Transaction) }}

func (session *Session) beginTransaction(isWrite, isAutocommit bool) *txn.Transaction {
	node := session.engine.node
	if isAutocommit && !isWrite {
		pooled := readOnlyTransactionPool.Get().(*txn.Transaction)
		*pooled, session.hasPooledTransaction = *txn.BeginReadOnly(node.Store().Snapshot()), true
		return pooled
	} else if session.isReadOnly() {
		return txn.BeginReadOnly(node.Store().Snapshot())
	}
	membership := node.Ledger().Membership().At(node.Store().Height() + 1)
	return txn.Begin(node.Store(), txn.Options{
		Limits: &membership.Limits, Rules: membership.Rules(), Scheduler: node.Scheduler(), MemoryPool: &session.engine.transactionMemory,
		CountsMatchedRows: session.CountsFoundRows(), IsAutocommit: isAutocommit, PartyName: session.partyName,
	})
}

// Begin commits an open transaction and starts an explicit one.
func (session *Session) Begin() error {
	err := session.commitImplicitly()
	session.isExplicit, session.holdsWriteLocks = err == nil, false
	return err
}

// commitImplicitly ends an open transaction before a statement that cannot be part of one.
func (session *Session) commitImplicitly() error {
	if !session.isInTransaction() {
		return nil
	}
	if !session.hasWriteStatement {
		session.Rollback()
		return nil
	}
	err := session.Commit()
	session.statement = statementState{}
	return err
}

// Commit ends the transaction, whether or not it commits.
func (session *Session) Commit() error {
	defer session.Rollback()
	if session.hasWriteStatement || session.idempotency.key != "" {
		// The account may have been dropped since the last statement, and the key may have committed.
		isStale, err := session.beginRead()
		if err != nil {
			return err
		} else if !session.hasWriteStatement {
			session.statement = statementState{hasSnapshot: true, height: session.engine.node.Store().Height(), isStale: isStale}
		}
	}
	return session.commitRequest()
}

// getAccessMode returns the mode of the open or next transaction.
func (session *Session) getAccessMode() string {
	if session.isReadOnly() {
		return ast.TxReadOnly
	}
	return ast.TxReadWrite
}

// Rollback ends the transaction without committing it.
func (session *Session) Rollback() {
	session.closeTransaction()
	session.releaseRecording()
	if session.hasWriteStatement {
		session.idempotency = idempotencyState{}
	}
	session.transactionState = transactionState{}
}

func (session *Session) closeTransaction() {
	if session.transaction != nil {
		session.transaction.Close()
	}
	if session.hasPooledTransaction {
		readOnlyTransactionPool.Put(session.transaction)
	}
	session.transaction, session.hasStaleSnapshot, session.hasPooledTransaction = nil, false, false
}
