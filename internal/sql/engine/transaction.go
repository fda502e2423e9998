package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// MaxAttempts limits how often the server runs an autocommit statement that loses a conflict.
	MaxAttempts = 10
	// MaxSavepoints limits the savepoints of a transaction.
	MaxSavepoints = 10_000
)

type transactionState struct {
	// transaction is created by the first statement after BEGIN, so that its snapshot is fresh.
	transaction *txn.Transaction
	// isExplicit is set by BEGIN, and holdsReadLocks by LOCK TABLES ... READ.
	isExplicit, holdsReadLocks bool
	// accessMode is ast.TxReadOnly or ast.TxReadWrite, or "" for the session's default.
	accessMode string
	// hasStaleSnapshot says that the node was stale when the snapshot was last the newest.
	hasStaleSnapshot bool
	savepoints       []savepoint
	// hasWriteStatement says that a write statement has run, whatever its result.
	hasWriteStatement bool
	// hasWithheldThreshold says that a write read a row only to keep a threshold out of the ledger.
	hasWithheldThreshold bool
	repetition           repetitionState
	// recording is nil until a statement runs in a read-write transaction.
	recording *recording
	// expiry is that of the first ordered attempt, or 0.
	expiry proof.Timestamp
}

// isInTransaction reports whether a transaction stays open between statements.
func (session *Session) isInTransaction() bool {
	return session.isExplicit || !session.isAutocommit && session.transaction != nil
}

func (session *Session) isReadOnly() bool {
	return session.isExport() || session.accessMode == ast.TxReadOnly || session.accessMode == "" && session.isReadOnlyByDefault
}

// beginRead waits for the party's acknowledged writes, and reloads the user's account.
func (session *Session) beginRead() (isStale bool, err error) {
	isStale = session.engine.node.BeginRead(session.Context())
	user, err := session.engine.accounts.findAccount(session.userName)
	if err != nil {
		return isStale, err
	} else if user == nil || user.IsLocked {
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
	return session.runAutocommit(isWrite, run)
}

func (session *Session) runAutocommit(isWrite bool, run func(*txn.Transaction) error) (_ Commit, err error) {
	if !isWrite {
		// A read leaves the idempotency key and SET TRANSACTION to the next transaction.
		defer session.closeTransaction()
		return Commit{}, session.runAttempt(false, true, run)
	}
	defer func() {
		accessMode, isFinal := session.accessMode, !errors.Is(err, errInvalidTemplate)
		session.hasWriteStatement = isFinal
		session.Rollback()
		if !isFinal {
			session.accessMode = accessMode
		}
	}()
	session.last = lastTransaction{}
	results := session.statementResults
	for attempt := 1; ; attempt++ {
		err := session.runAttempt(true, true, run)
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
	session.hasStaleSnapshot = isStale || session.hasStaleSnapshot && transaction.Height() < newestHeight
	session.statement = statementState{hasSnapshot: true, height: transaction.Height(), isStale: session.hasStaleSnapshot}
	if !transaction.IsReadOnly() {
		transaction.BeginStatement()
		session.beginRecord(isAutocommit)
	}
	mark := transaction.Savepoint()
	err = run(transaction)
	if err == nil && session.statement.hasGeneratedID && !isAutocommit {
		err = session.restoreGeneratedID()
	}
	if err == nil {
		return nil
	}
	transaction.RollbackTo(mark)
	session.forbidRetry()
	if isWrite && !errors.Is(err, errInvalidTemplate) && !session.process.isCanceled.Load() {
		// A repeated request can fail in any way on its own earlier writes. Its commit reports the first one.
		if position, lookUpErr := session.findRepeatedRequest(); lookUpErr != nil {
			return lookUpErr
		} else if position != 0 {
			return session.restoreGeneratedID()
		}
	}
	if !isAutocommit && clienterror.IsRetryable(err) {
		session.Rollback() // The client gets error 1213, which promises a rollback.
	}
	return err
}

func (session *Session) beginTransaction(isWrite, isAutocommit bool) *txn.Transaction {
	node := session.engine.node
	if session.isReadOnly() || isAutocommit && !isWrite {
		return txn.BeginReadOnly(node.Store().Snapshot())
	}
	membership := node.Ledger().Membership().At(node.Store().Height() + 1)
	return txn.Begin(node.Store(), txn.Options{
		Limits: &membership.Limits, Rules: membership.Rules(), Scheduler: node.Scheduler(), MemoryPool: &session.engine.transactionMemory,
		CountsMatchedRows: session.CountsFoundRows(), IsAutocommit: isAutocommit,
	})
}

// Begin commits an open transaction and starts an explicit one.
func (session *Session) Begin() error {
	err := session.commitImplicitly()
	session.isExplicit = err == nil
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
	if session.hasWriteStatement {
		// The account may have been dropped since the last statement.
		if _, err := session.beginRead(); err != nil {
			return err
		}
	}
	return session.commitWithRetries()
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
	session.transaction, session.hasStaleSnapshot, session.repetition = nil, false, repetitionState{}
}

// lockTables serves dump tools. READ locks become a read-only transaction, which gives
// the same consistent view without blocking anyone. A WRITE lock cannot exclude other
// parties, so it is accepted only with the settings that a dump makes before it.
func (session *Session) lockTables(tree *ast.LockTables) error {
	if !slices.ContainsFunc(tree.Tables, func(locked *ast.TableAndLockType) bool {
		return locked.Lock != ast.LockRead && locked.Lock != ast.LockReadLocal
	}) {
		if err := session.Begin(); err != nil {
			return err
		}
		session.accessMode, session.holdsReadLocks = ast.TxReadOnly, true
		return nil
	}
	if session.getFlag(variable.UniqueChecks) {
		return sqlerror.NewNotSupportedError("LOCK TABLES ... WRITE; use a transaction")
	}
	session.addWarning("Warning", sqlerror.NewNotSupportedError("LOCK TABLES ... WRITE; other sessions can still write"))
	return session.commitImplicitly()
}
