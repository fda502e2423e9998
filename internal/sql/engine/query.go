package engine

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// runPlanned calls run with the plan of tree, once for each attempt at the statement.
func (execution *execution) runPlanned(cached *statement, tree ast.Statement, isWrite bool, run func(*statementPlan) error) (Commit, error) {
	if session, timeout := execution.session, cached.parsed.Timeout; timeout > 0 {
		sessionTimeout := session.QueryTimeout
		session.QueryTimeout = timeout
		defer func() { session.QueryTimeout = sessionTimeout }()
	}
	return execution.runInTransaction(isWrite, func() error {
		planned, err := execution.getTemplatePlan(cached, tree)
		if err == nil {
			err = execution.session.checkWriteLock(tree, planned)
		}
		if err == nil && planned.query != nil {
			err = execution.session.admitForeignView(planned.query.Query(), cached.parsed.LocksRows)
		}
		if err != nil {
			return err
		}
		// As in MySQL, only a statement that uses a table is the next transaction of SET TRANSACTION.
		if session := execution.session; !isWrite && len(planned.privileges) > 0 && !session.isInTransaction() {
			session.accessMode = ""
		}
		return run(planned)
	})
}

// getTemplatePlan is getPlan, but returns errInvalidTemplate if the statement should run again as written.
func (execution *execution) getTemplatePlan(cached *statement, tree ast.Statement) (*statementPlan, error) {
	planned, err := execution.getPlan(cached, tree)
	if scanned := &execution.template; err != nil && !execution.isPlanned && len(scanned.Text) > 0 && len(scanned.Parameters) > 0 && execution.scalar.Cancel.Err() == nil {
		return nil, errInvalidTemplate
	} else if session := execution.session; session.engine.logConfig != (LogConfig{}) {
		session.statement.loggedPlan = planned
	}
	return planned, err
}

func (execution *execution) executeQuery(cached *statement, tree ast.SelectStatement) error {
	if into := tree.GetInto(); into != nil || cached.parsed.DiscardsResult {
		return execution.executeSelectInto(cached, cmp.Or(into, &ast.Into{}).Variables)
	}
	_, err := execution.runPlanned(cached, tree, false, func(planned *statementPlan) error {
		// Locking can advance the snapshot, so it precedes the result's header, which carries the height.
		if err := execution.lockSelectedRows(cached, planned); err != nil {
			return err
		}
		return execution.sendRows(planned)
	})
	execution.completeRecord(cached, err)
	if err == nil {
		execution.session.replies.endResultSet(execution.foundRowCount)
	}
	return err
}

func (execution *execution) lockSelectedRows(cached *statement, planned *statementPlan) error {
	session, transaction, hasLockOption := execution.session, execution.environment.Transaction, planned.query.HasLockOption()
	if transaction.IsReadOnly() && (hasLockOption || session.isInTransaction()) {
		transaction.SetScheduler(session.engine.node.Scheduler())
	}
	// A read-only transaction cannot leave its snapshot, so it never waits for a lock.
	execution.environment.LocksInScans = cached.parsed.LocksRows && transaction.IsReadOnly() && !hasLockOption
	if !cached.parsed.LocksRows || execution.environment.LocksInScans {
		return nil
	}
	execution.isListingLockedRows, execution.hasSkippedSideEffect = true, false
	defer func() { execution.isListingLockedRows = false }()
	// Locking can advance the snapshot, which must still have the definitions that the plan expands.
	if err := planned.readViews(execution.environment.Transaction); err != nil {
		return err
	}
	err := planned.query.LockRows(&execution.environment)
	if execution.hasSkippedSideEffect && plan.IsVolatile(findRowSelection(planned.query.Query().Root)) {
		return sqlerror.NewNotSupportedError("FOR UPDATE on rows that are selected or ordered by a function with a side effect")
	}
	return err
}

// findRowSelection returns the operators below the select list, which decide the rows and their order.
func findRowSelection(node plan.Node) plan.Node {
	switch node.(type) {
	case *plan.Limit, *plan.Project:
		return findRowSelection(node.GetParts().Inputs[0])
	}
	return node
}

// skipSideEffect reports whether the query runs only to find the rows to lock. It then runs again for its result and effects.
func (execution *execution) skipSideEffect() bool {
	execution.hasSkippedSideEffect = execution.isListingLockedRows
	return execution.isListingLockedRows
}

// sendRows writes a result set without its end.
func (execution *execution) sendRows(planned *statementPlan) (err error) {
	execution.session.replies.beginResultSet(&planned.result)
	execution.ctx.Reset(&execution.scalar, nil)
	execution.resultQuery = planned.query.Query()
	execution.foundRowCount, err = planned.query.Run(execution.environment, execution.sendRow)
	execution.addToChecksum(table.NewUint(execution.foundRowCount))
	return err
}

func (execution *execution) writeRow(row []table.Value) error {
	conn, size := execution.session.conn, 0
	for _, value := range row {
		size += len(value.Text())
	}
	if size > maxResultRowSize {
		return sqlerror.NewError(sqlerror.CodeResultTooLarge, "A result row has %d bytes; the limit is %d", size, maxResultRowSize)
	}
	execution.addToChecksum(row...)
	conn.BeginRow()
	for index, value := range row {
		switch kind, valueType := value.Kind(), &execution.resultQuery.Columns[index].Value.Type; {
		case kind == table.KindNull:
			conn.AppendNull()
		case kind == table.KindString && valueType.Kind != table.TypeJSON:
			conn.AppendText(value.Bytes())
		case kind == table.KindInt:
			conn.AppendInt(value.Int())
		case kind == table.KindUint && valueType.IsInteger():
			conn.AppendUint(value.Uint())
		case kind == table.KindFloat32 && conn.UsesBinaryRows(): // Only the text protocol rounds a FLOAT to six digits.
			execution.scratch = strconv.AppendFloat(execution.scratch[:0], value.Float64(), 'g', -1, 32)
			conn.AppendText(execution.scratch)
		default:
			execution.scratch = valueType.AppendText(&execution.ctx, execution.scratch[:0], value)
			conn.AppendText(execution.scratch)
		}
	}
	return conn.EndRow()
}

// readSingleRow returns nil if the query has no row.
func (execution *execution) readSingleRow(planned *statementPlan) (values []table.Value, err error) {
	execution.resultQuery = planned.query.Query()
	_, err = planned.query.Run(execution.environment, func(row []table.Value) error {
		if values != nil {
			return sqlerror.NewError(sqlerror.CodeTooManyRows, "Result consisted of more than one row")
		}
		values = slices.Clone(row)
		return nil
	})
	return values, err
}

// executeSelectInto also runs DO, which has no variables.
func (execution *execution) executeSelectInto(cached *statement, variables ast.Variables) error {
	var values []table.Value
	_, err := execution.runPlanned(cached, cached.parsed.Tree, false, func(planned *statementPlan) (err error) {
		if len(variables) > 0 && len(variables) != len(planned.result.Columns) {
			return sqlerror.NewError(sqlerror.CodeSetOperandColumns, "The used SELECT statements have a different number of columns")
		} else if err := execution.lockSelectedRows(cached, planned); err != nil {
			return err
		}
		values, err = execution.readSingleRow(planned)
		return err
	})
	session, result := execution.session, dml.Result{}
	for index := 0; index < len(variables) && values != nil && err == nil; index++ {
		name, isUserVariable := strings.CutPrefix(variables[index].String(), "@")
		if !isUserVariable {
			return sqlerror.NewError(sqlerror.CodeUndeclaredVariable, "Undeclared variable: %s", name)
		}
		result.AffectedRows, err = 1, session.assignResult(name, values[index], execution.resultQuery, index)
	}
	if err != nil {
		return err
	} else if values == nil {
		session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeNoData, "No data - zero rows fetched, selected, or processed"))
	}
	return session.replies.writeResult(result)
}
