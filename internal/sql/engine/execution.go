package engine

import (
	"context"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// execution is the state of one running statement. It is pooled, so an idle connection holds none of it.
type execution struct {
	session *Session
	// text starts with the statement as the client wrote it. reservePlan sets it.
	text string
	// For a statement without a template, template holds only the parameters.
	template template.Template
	scalar   scalar.Statement
	job      priority.Job
	// environment belongs to the current attempt.
	environment execute.Environment
	spillFile   spill.File
	write       dml.Execution
	// temporaryTarget is nil unless the statement writes temporary tables.
	temporaryTarget *temporary.Store
	// commitsTransaction is set by the hint parse.HintCommitTransaction.
	commitsTransaction bool
	// hasTemporaryParameters says that EXECUTE passes a variable with userVariable.isFromTemporaryTable.
	hasTemporaryParameters bool

	// usedBytes includes planBytes, the estimate for a large statement's syntax tree and plan.
	usedBytes, planBytes int64
	memory               memorybudget.Reservation
	// isPlanned is false until planning has succeeded, so an error before that has had no effect.
	isPlanned bool
	// checksum covers the current attempt's result, while the transaction can be retried.
	checksum uint64
	// hasSideEffects is set by a function that must not be evaluated again, such as SLEEP.
	hasSideEffects bool
	// isDescribing is set while a statement is planned without its parameters.
	isDescribing bool
	// isListingLockedRows and hasSkippedSideEffect are the state of skipSideEffect.
	isListingLockedRows, hasSkippedSideEffect bool
	// shownSnapshot is nil, or the state that SHOW describes without a read of the whole catalog.
	shownSnapshot *state.Snapshot
	// shownTemporaryTable is nil unless SHOW describes one.
	shownTemporaryTable *table.Schema
	// savedVariables is nil until the attempt evaluates :=.
	savedVariables *savedVariables
	// assignedID is the argument of LAST_INSERT_ID(expression), or 0.
	assignedID    uint64
	hasAssignedID bool

	// ctx and scratch format the values of a result set.
	ctx     scalar.Context
	scratch []byte
	// resultQuery is the query that runs. Its rows go to sendRow, which is execution.writeRow.
	resultQuery   *plan.Query
	sendRow       func([]table.Value) error
	foundRowCount uint64
}

var executionPool sync.Pool

// acquireExecution returns an execution that the caller must release.
func (session *Session) acquireExecution() *execution {
	acquired, isPooled := executionPool.Get().(*execution)
	if !isPooled {
		acquired = new(execution)
		acquired.scalar = scalar.Statement{AddWarning: acquired.addWarning, Reserve: acquired.reserveMemory, Session: acquired, Job: &acquired.job}
		acquired.environment = execute.Environment{Statement: &acquired.scalar, FindSnapshot: acquired.findSnapshot, Spill: &acquired.spillFile}
		acquired.sendRow = acquired.writeRow
	}
	acquired.session, acquired.memory.Pool, acquired.usedBytes, acquired.planBytes = session, &session.engine.statementMemory, 0, 0
	acquired.job.Scheduler, acquired.spillFile.Disk = session.engine.scheduler, session.engine.spillDisk
	acquired.environment.SpillSize, acquired.environment.MinVersionScanRows = session.engine.spillSize, session.engine.minVersionScanRows
	return acquired
}

func getExecution(ctx *scalar.Context) *execution { return ctx.Session.(*execution) }

// release keeps the buffers of an execution, unless they are large, and drops its references.
func (execution *execution) release() {
	execution.session.setPrunedReadContext(execution.session.Context()) // The attempt's context may have a timeout.
	const maxRetainedParameters, maxRetainedBytes = 1 << 16, 64 << 10
	execution.memory.Release()
	execution.spillFile.Close()
	execution.job.Finish()
	if cap(execution.template.Parameters)+cap(execution.template.RepeatedParameters) > maxRetainedParameters || cap(execution.scratch) > maxRetainedBytes ||
		!memorybudget.ShouldReuseBuffer() {
		return
	}
	execution.template.Reset()
	execution.text, execution.savedVariables, execution.commitsTransaction = "", nil, false
	if execution.write.Session != nil {
		execution.write.Reset()
	}
	execution.session, execution.environment.Transaction, execution.shownSnapshot, execution.resultQuery = nil, nil, nil, nil
	execution.isPlanned, execution.isDescribing, execution.hasAssignedID, execution.assignedID = false, false, false, 0
	executionPool.Put(execution)
}

// beginAttempt makes the statement's expressions and queries run in transaction, until ctx ends.
func (execution *execution) beginAttempt(ctx context.Context, transaction *txn.Transaction, isWrite bool) {
	session, statement, environment := execution.session, &execution.scalar, &execution.environment
	statement.Cancel, statement.Now, statement.Zone, statement.IsStrict = ctx, session.process.startTime, session.TimeZone, isWrite
	statement.Party, statement.GroupConcatMaxLength, statement.HidesInvalidValues = session.partyName, session.GroupConcatMaxLength, session.HidesInvalidValues
	environment.Parameters, environment.Transaction, environment.MaxRecursionDepth = execution.template.Parameters, transaction, session.MaxRecursionDepth
	execution.usedBytes, execution.assignedID, execution.hasAssignedID = execution.planBytes, 0, false
	execution.checksum, execution.hasSideEffects, environment.ClaimedKeys = 0, false, nil
	if execution.savedVariables != nil {
		execution.restoreVariables()
	}
	session.recording.rewindInputs(statement)
	transaction.SetContext(ctx)
	transaction.SetKeyring(session.engine.node.Keyring())
}

func (execution *execution) addWarning(code sqlerror.Code, message string) {
	execution.session.addWarning("Warning", &sqlerror.Error{Code: code, Message: message})
}

// reserveMemory charges size bytes until the statement ends. It changes nothing if that exceeds a limit.
func (execution *execution) reserveMemory(size int) error {
	usedBytes, nodeLimit := execution.usedBytes+int64(size), execution.memory.Pool.Limit
	if limit := execution.session.engine.queryMemoryLimit; usedBytes > limit {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "The statement needs more than its limit of %d bytes of memory; add an index, a filter or a LIMIT", limit)
	}
	if !execution.memory.GrowTo(usedBytes) {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "The running statements need more than the node's limit of %d bytes of memory; retry later", nodeLimit)
	}
	execution.usedBytes = usedBytes
	return nil
}

// reservePlan charges memory that all attempts at the statement text share.
func (execution *execution) reservePlan(text string, size int) error {
	execution.text, execution.planBytes = text, int64(size)
	if err := execution.reserveMemory(size); err != nil {
		return execution.session.requests.settleRefusal(text, err)
	}
	return nil
}

// evaluateConstant evaluates an expression that reads no row.
func (execution *execution) evaluateConstant(expression *scalar.Expr) (table.Value, error) {
	ctx := scalar.Context{Statement: &execution.scalar, Parameters: execution.template.Parameters}
	value := expression.Evaluate(&ctx)
	return value, ctx.Err()
}

// runInTransaction is Session.RunStatement for code that uses the execution.
func (execution *execution) runInTransaction(isWrite bool, run func() error) (Commit, error) {
	session := execution.session
	// As in MySQL, autocommit = 0 starts a transaction only at a statement that uses a table.
	session.isProvisional = !isWrite && !session.IsAutocommit && !session.isInTransaction() && session.recording == nil
	defer session.endProvisionalTransaction()
	return session.runStatement(isWrite, func(transaction *txn.Transaction) error {
		ctx := session.Context()
		if !isWrite && session.QueryTimeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, session.QueryTimeout)
			defer cancel()
		}
		return execution.runWithRestarts(ctx, transaction, isWrite, run)
	})
}

// recordSideEffect keeps the server from restarting the statement, and from retrying its transaction.
func (execution *execution) recordSideEffect() {
	execution.hasSideEffects = true
	execution.session.forbidRetry()
}

// maxRestarts bounds the waits of a statement that finds other contended rows each time.
const maxRestarts = 8

// runWithRestarts learns which rows a statement reads by running it. If it has to wait for some, it is undone and runs again afterwards.
func (execution *execution) runWithRestarts(ctx context.Context, transaction *txn.Transaction, isWrite bool, run func() error) error {
	session := execution.session
	for restartCount := 0; ; restartCount++ {
		results := session.statementResults
		execution.beginAttempt(ctx, transaction, isWrite)
		if err := run(); err != nil || execution.hasSideEffects || restartCount == maxRestarts || !transaction.NeedsRestart() {
			return err
		}
		if isDiscarded := session.conn.DiscardResultSet(); !isDiscarded {
			return nil
		}
		session.statementResults, session.warnings = results, nil
		if err := transaction.RestartStatement(ctx); err != nil {
			return err
		}
	}
}
