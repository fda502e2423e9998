package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/txn"
)

const (
	// MaxAttempts limits how often the server runs an autocommit statement that loses a conflict.
	MaxAttempts = 10
	// MaxSavepoints limits the savepoints of a transaction.
	MaxSavepoints = 10_000
	// oldestWrittenVersion is the lowest format version under which statements can write.
	oldestWrittenVersion = 3
)

// runStatement calls run in the session's transaction, and undoes its writes if it fails.
//
// In autocommit mode it also commits. If that loses a conflict it calls run again on a
// new snapshot, so a write statement must send nothing before runStatement returns.
func (session *Session) runStatement(isWrite bool, run func(*txn.Transaction) error) (Commit, error) {
	if isWrite && session.foreignView != nil {
		return Commit{}, newForeignViewError(session.foreignView)
	} else if session.isExplicit || !session.IsAutocommit {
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
		return session.newReadOnlyError()
	case isWrite && isStale:
		return txn.ErrStale
	}
	newestHeight := session.engine.node.Store().Height()
	if session.transaction == nil {
		session.transaction = session.beginTransaction(isWrite, isAutocommit, session.CountsFoundRows(), session.partyName)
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
		session.requests.reserveRecord()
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
		session.temporaryWrites.Commit()
		session.Rollback()
		return nil
	}
	err := session.Commit()
	session.statement = statementState{}
	return err
}

// Commit ends the transaction, whether or not it commits.
func (session *Session) Commit() error {
	if session.hasWriteStatement || session.requests.idempotency.key != "" {
		// The account may have been dropped since the last statement, and the key may have committed.
		isStale, err := session.beginRead()
		if err != nil {
			session.Rollback()
			return err
		} else if !session.hasWriteStatement {
			session.statement = statementState{hasSnapshot: true, height: session.engine.node.Store().Height(), isStale: isStale}
		}
	}
	return session.commitAfterRead()
}

// commitAfterRead is Commit for a statement that has already called beginRead.
func (session *Session) commitAfterRead() error {
	defer session.Rollback()
	err := session.commitRequest()
	if err == nil {
		session.temporaryWrites.Commit()
	}
	return err
}

// Rollback ends the transaction without committing it.
func (session *Session) Rollback() {
	if session.hasWriteStatement {
		session.requests.idempotency = idempotencyState{}
	}
	session.endTransaction()
}
