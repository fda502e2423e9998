package dml

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Session is what a running statement needs from its connection.
type Session interface {
	// AssignAutoIncrement is the function of that name, under the session's sql_mode.
	AssignAutoIncrement(schema *table.Schema, rows [][]table.Value) (firstGenerated uint64, err error)
	// CountsFoundRows reports whether unchanged rows count as affected.
	CountsFoundRows() bool
	CountWarnings() int
	SetUserVariable(name string, value table.Value, valueType *scalar.Type) error
}

// Result is what a statement reports.
type Result struct {
	wire.OK
	// GeneratedID is the new value of LAST_INSERT_ID(), or 0 to keep the old one.
	GeneratedID uint64
	// isDeferred says that the count is provisional in autocommit.
	isDeferred, isUpdate bool
	// unchangedCount is the count of a statement that changes no row.
	unchangedCount uint64
}

// ApplyCommittedCount takes the count of an autocommit statement at its ledger position, where
// deferred operations may have found other rows than the snapshot had.
func (result *Result) ApplyCommittedCount(affectedCount uint64) {
	if !result.isDeferred || affectedCount == result.AffectedRows {
		return
	}
	result.AffectedRows = affectedCount
	if affectedCount <= result.unchangedCount {
		result.LastInsertID, result.GeneratedID = 0, 0
	}
	if result.isUpdate {
		result.Info = formatUpdateInfo(affectedCount, affectedCount, 0)
	}
}

const oneRowInfo = "Rows matched: 1  Changed: 1  Warnings: 0"

func formatUpdateInfo(matchedCount, changedCount uint64, warningCount int) string {
	if matchedCount == 1 && changedCount == 1 && warningCount == 0 {
		return oneRowInfo
	}
	return fmt.Sprintf("Rows matched: %d  Changed: %d  Warnings: %d", matchedCount, changedCount, warningCount)
}

// Execution is the state of one attempt at a statement. After Reset it can be used again, which reuses its buffers.
type Execution struct {
	execute.Environment
	Session Session
	Writer  Writer
	// RepeatedRowCount and RepeatedParameters are those of the statement's template.Template.
	RepeatedRowCount   int
	RepeatedParameters []scalar.Parameter
	// PublishesConditions is the variable ledger_publish_conditions.
	PublishesConditions bool
	// HasWithheldThreshold is set if the statement read a row only to keep a threshold out of the ledger.
	HasWithheldThreshold bool
	Result               Result

	matchedCount, changedCount uint64
	// insertedCount counts the rows that an INSERT added instead of updating or skipping them.
	insertedCount int
	// streamedCount counts the rows that have left rows again.
	streamedCount int
	// ctx evaluates the expressions that have no subqueries.
	ctx scalar.Context
	// rows are those of an INSERT, and values is their storage.
	rows   [][]table.Value
	values []table.Value
	// sourceValues has the values of duplicateUpdate.sourceSlots for each row in turn.
	sourceValues []table.Value
	// ids has an element for each row once the AUTO_INCREMENT column is assigned.
	ids []rowID
	// lastRow is the row that an INSERT last added, or the duplicate that it updated instead.
	lastRow []table.Value
	// inputs are the parameters of a deferred operation.
	inputs  []table.Value
	scratch []byte
}

// Reset drops all references, and any large buffer.
func (execution *Execution) Reset() {
	const maxRetainedValues = 1 << 16
	if cap(execution.values)+cap(execution.inputs)+cap(execution.rows) > maxRetainedValues {
		*execution = Execution{}
	}
	execution.ctx.Reset(nil, nil)
	execution.HasWithheldThreshold = false
	execution.ctx.Row, execution.inputs = clearSlice(execution.ctx.Row), clearSlice(execution.inputs)
	execution.Environment, execution.Session, execution.Writer, execution.RepeatedParameters = execute.Environment{}, nil, Writer{}, nil
	execution.ids, execution.lastRow = execution.ids[:0], nil
	execution.clearRows()
	execution.clearResult()
}

func (execution *Execution) clearResult() {
	execution.Result, execution.matchedCount, execution.changedCount, execution.insertedCount, execution.streamedCount = Result{}, 0, 0, 0, 0
}

func (execution *Execution) clearRows() {
	execution.rows, execution.values, execution.sourceValues = clearSlice(execution.rows), clearSlice(execution.values), nil
}

func clearSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// addRow appends a row of NULLs to rows.
func (execution *Execution) addRow(width int) []table.Value {
	const maxChunkSize = 1 << 14
	if cap(execution.values)-len(execution.values) < width {
		execution.values = make([]table.Value, 0, width+min(2*cap(execution.values), maxChunkSize))
	}
	start := len(execution.values)
	execution.values = execution.values[:start+width]
	execution.rows = append(execution.rows, slices.Clip(execution.values[start:]))
	return execution.rows[len(execution.rows)-1]
}

func (execution *Execution) resetContext(slotCount int) *scalar.Context {
	execution.ctx.Reset(execution.Statement, execution.Parameters)
	execution.ctx.Row, execution.ctx.Executor = append(execution.ctx.Row[:0], make([]table.Value, slotCount)...), execution
	return &execution.ctx
}

func (execution *Execution) enterScope(entered scope, use func(*scalar.Context) error) error {
	if entered.subqueries != nil {
		return entered.subqueries.Evaluate(execution.Environment, use)
	}
	return use(execution.resetContext(entered.slotCount))
}

// reserveRow charges a buffered row to the statement's memory, and checks for cancellation.
func (execution *Execution) reserveRow(values []table.Value) error {
	const valueSize = 32
	size := valueSize * (2 + len(values))
	for _, value := range values {
		size += len(value.Text())
	}
	return cmp.Or(execution.Statement.Reserve(size), execution.checkCanceled())
}

func (execution *Execution) checkCanceled() error { return execution.Statement.Cancel.Err() }

// writeRow runs the writes for one row. If ignoresViolations is set, it undoes them and
// warns if they violate a key, a CHECK constraint or a foreign key.
func (execution *Execution) writeRow(ignoresViolations bool, write func() error) error {
	savepoint := execution.Transaction.Savepoint()
	err := write()
	if err == nil || !ignoresViolations {
		return cmp.Or(err, execution.checkCanceled())
	}
	violation := DescribeViolation(err)
	if violation == nil {
		return err
	}
	execution.Transaction.RollbackTo(savepoint)
	execution.Statement.AddWarning(violation.Code, violation.Message)
	return execution.checkCanceled()
}

// fallbackErrors are those that ordinary reads and writes may avoid, or describe better. Computed values may fit
// the limit on a body where expressions do not.
var fallbackErrors = []error{
	txn.ErrNotDeferrable, execute.ErrInexactKey, expr.ErrOverflow, expr.ErrWorkLimit, txn.ErrExpressionTooLong, txn.ErrTransactionTooLarge,
}

// tryDeferral undoes the writes of run and returns false if the statement must run without deferral.
func (execution *Execution) tryDeferral(run func() error) (isFinished bool, _ error) {
	if execution.Writer.Imports {
		return false, nil // Only a plain insert can be an import.
	}
	savepoint := execution.Transaction.Savepoint()
	err := run()
	if err == nil {
		execution.Result.isDeferred = true
		return true, nil
	}
	_, isColumnError := errors.AsType[*table.ColumnError](err)
	if !isColumnError && !slices.ContainsFunc(fallbackErrors, func(target error) bool { return errors.Is(err, target) }) {
		return true, err
	}
	execution.Transaction.RollbackTo(savepoint)
	execution.clearResult()
	return false, nil
}
