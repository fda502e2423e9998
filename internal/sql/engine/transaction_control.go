package engine

import (
	"context"
	"sync"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/settings"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// transactionControl owns a session's transaction, from its start to its end. It knows neither the connection nor the running statement.
//
//	State        isExplicit  transaction  Ends at
//	idle         false       nil          BEGIN, a START_TRANSACTION hint, or a statement that needs a snapshot
//	begun        true        nil          the first statement, which takes the snapshot
//	open         any         set          COMMIT, ROLLBACK, an implicit commit or error 1213; in autocommit mode, the end of the statement
//	provisional  false       set          the statement's end, unless it uses a table and so becomes open. Only without autocommit
type transactionControl struct {
	engine   *Engine
	settings *settings.Settings
	transactionState
}

// transactionState lasts for one transaction.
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
	// temporaryWrites is nil unless the transaction has written temporary tables.
	temporaryWrites *temporary.Store
	// hidesLookups is set by planner.hideLookups, for the reads of table functions.
	hidesLookups bool
	// hasShownHeight is set by formatDumpHeight.
	hasShownHeight bool
	// foreignView is nil, or the plan.Query.ForeignConfidentialView of a statement.
	foreignView *catalog.View
	// recording is nil until a statement runs in a read-write transaction.
	recording *recording
	// expiry is that of the first ordered attempt, or 0.
	expiry proof.Timestamp
}

// isInTransaction reports whether a transaction stays open between statements.
func (control *transactionControl) isInTransaction() bool {
	return control.isExplicit || !control.settings.IsAutocommit && control.transaction != nil && !control.isProvisional
}

// keepTransaction makes the running statement the first of a transaction, if autocommit is off.
func (control *transactionControl) keepTransaction() { control.isProvisional = false }

// endProvisionalTransaction keeps the access mode and the idempotency key for the next transaction.
func (control *transactionControl) endProvisionalTransaction() {
	if control.isProvisional {
		control.isProvisional = false
		control.closeTransaction()
		control.releaseRecording()
	}
}

func (control *transactionControl) isReadOnly() bool {
	if control.transaction != nil {
		return control.transaction.IsReadOnly()
	}
	return control.engine.exportHeight != 0 || control.engine.isReadOnly ||
		control.settings.PastSnapshot != nil || control.accessMode == ast.TxReadOnly || control.accessMode == "" && control.settings.IsReadOnlyByDefault
}

// getAccessMode returns the mode of the open or next transaction.
func (control *transactionControl) getAccessMode() string {
	if control.isReadOnly() {
		return ast.TxReadOnly
	}
	return ast.TxReadWrite
}

// joinTransaction reports whether a failed statement is part of a transaction, and starts that if autocommit is off.
// The client may continue the transaction, whose writes need the idempotency key.
func (control *transactionControl) joinTransaction() bool {
	if !control.settings.IsAutocommit && !control.isInTransaction() {
		control.isExplicit = true
	}
	return control.isInTransaction()
}

// readOnlyTransactionPool serves autocommit queries, to whose transaction nothing refers after the statement.
var readOnlyTransactionPool = sync.Pool{New: func() any { return new(txn.Transaction) }}

func (control *transactionControl) beginTransaction(isWrite, isAutocommit, countsMatchedRows bool, partyName string) *txn.Transaction {
	node := control.engine.node
	if past := control.settings.PastSnapshot; past != nil {
		return txn.BeginReadOnly(past)
	} else if isAutocommit && !isWrite {
		pooled := readOnlyTransactionPool.Get().(*txn.Transaction)
		*pooled, control.hasPooledTransaction = *txn.BeginReadOnly(node.Store().Snapshot()), true
		return pooled
	} else if control.isReadOnly() {
		return txn.BeginReadOnly(node.Store().Snapshot())
	}
	membership := node.Ledger().Membership().At(node.Store().Height() + 1)
	return txn.Begin(node.Store(), txn.Options{
		Limits: &membership.Limits, Rules: membership.Rules(), Scheduler: node.Scheduler(), MemoryPool: &control.engine.transactionMemory,
		CountsMatchedRows: countsMatchedRows, IsAutocommit: isAutocommit, PartyName: partyName,
	})
}

func (control *transactionControl) closeTransaction() {
	if control.transaction != nil {
		control.transaction.Close()
	}
	if control.hasPooledTransaction {
		*control.transaction = txn.Transaction{} // A later use fails, instead of reading the snapshot of another session.
		readOnlyTransactionPool.Put(control.transaction)
	}
	control.transaction, control.hasStaleSnapshot, control.hasPooledTransaction = nil, false, false
}

// setPrunedReadContext lets ctx end the reads of an open transaction, which pruning can overtake at any time.
func (control *transactionControl) setPrunedReadContext(ctx context.Context) {
	if control.transaction != nil {
		control.transaction.SetContext(ctx)
	}
}

// endTransaction discards the transaction and all that belongs to it.
func (control *transactionControl) endTransaction() {
	control.closeTransaction()
	control.releaseRecording()
	control.temporaryWrites.RollbackTo(0)
	control.transactionState = transactionState{}
}
