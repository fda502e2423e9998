package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
)

const (
	// A refused transaction of a series is repeated every refusalRetryInterval, for refusalTimeout.
	refusalRetryInterval = 250 * time.Millisecond
	refusalTimeout       = 30 * time.Second
	// dumpRowCount is the number of rows in each transaction of an oversized INSERT of a dump.
	dumpRowCount = 5000
)

// transactionSeries commits one statement of a client as several transactions.
type transactionSeries struct {
	session          *Session
	transactionCount int
	result           dml.Result
	// lastCommit and last describe the last transaction that had writes.
	lastCommit Commit
	last       lastTransaction
}

// commitStatement runs cached in autocommit mode, with the parameters and repeated rows of arguments.
func (series *transactionSeries) commitStatement(cached *statement, arguments template.Template) error {
	session := series.session
	for deadline := time.Now().Add(refusalTimeout); ; {
		if err := session.Context().Err(); err != nil {
			return err
		}
		result, err := series.executeAttempt(cached, arguments)
		if err == nil {
			series.transactionCount++
			series.result.AffectedRows += result.AffectedRows
			series.result.GeneratedID = cmp.Or(series.result.GeneratedID, result.GeneratedID)
			if session.statement.commit.Position != 0 {
				series.lastCommit, series.last = session.statement.commit, session.last
			}
			return nil
		}
		if code := clienterror.Build(err).Code; code != sqlerror.CodeOverloaded && code != sqlerror.CodeWriteRefused || time.Now().After(deadline) {
			return err
		}
		if err := notify.Sleep(session.Context(), refusalRetryInterval); err != nil {
			return err
		}
	}
}

func (series *transactionSeries) executeAttempt(cached *statement, arguments template.Template) (dml.Result, error) {
	session := series.session
	execution, earlierWarnings := session.acquireExecution(), session.warnings
	pooled := execution.template
	execution.template, session.warnings = arguments, nil
	defer func() {
		// A retry clears the warnings, and release would clear the caller's parameters.
		newWarnings := session.warnings
		execution.template, session.warnings = pooled, earlierWarnings
		for _, added := range newWarnings {
			session.addWarning(added.level, added.cause)
		}
		execution.release()
	}()
	return execution.executeWrite(cached)
}

// finish returns the total, or cause with the number of committed rows. progress says which ones they are.
func (series *transactionSeries) finish(cause error, progress string) (dml.Result, error) {
	session, result := series.session, series.result
	if cause != nil && series.transactionCount > 0 {
		failure := clienterror.Build(cause)
		cause = sqlerror.NewError(failure.Code, "The statement stopped after %d committed transactions with %d affected rows, %s: %s",
			series.transactionCount, result.AffectedRows, progress, failure.Message)
	}
	if cause != nil {
		return dml.Result{}, cause
	}
	session.statement.hasCommit, session.statement.commit, session.last = true, series.lastCommit, series.last
	result.LastInsertID, result.Info = result.GeneratedID, fmt.Sprintf("Transactions: %d", series.transactionCount)
	return result, nil
}

// isOversizedDumpInsert reports whether the statement is an INSERT of a dump with more rows than a transaction
// can have. A dump limits only the length of its statements, and turns unique_checks off.
func (execution *execution) isOversizedDumpInsert() bool {
	session := execution.session
	return execution.template.RepeatedRowCount > 0 && session.isAutocommit && !session.isExplicit && session.idempotency.key == "" &&
		execution.template.RepeatedRowCount >= session.engine.getMembership().Limits.MaxTransactionWrites && !session.getFlag(variable.UniqueChecks)
}

func (execution *execution) executeDumpInsert(cached *statement) (dml.Result, error) {
	scanned, series := &execution.template, transactionSeries{session: execution.session}
	width, rowCount := len(scanned.RepeatedParameters)/scanned.RepeatedRowCount, scanned.RepeatedRowCount+1
	cells := slices.Concat(scanned.Parameters[:width], scanned.RepeatedParameters)
	limit := execution.session.engine.getMembership().Limits.MaxTransactionWrites
	for first, step := 0, min(dumpRowCount, limit); first < rowCount; first += step {
		end := min(first+step, rowCount)
		rows := cells[first*width : end*width]
		err := series.commitStatement(cached, template.Template{
			Parameters: slices.Concat(rows[:width], scanned.Parameters[width:]), RepeatedRowCount: end - first - 1, RepeatedParameters: rows[width:],
		})
		if err != nil {
			return series.finish(err, fmt.Sprintf("up to and including row %d", first))
		}
	}
	execution.session.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown,
		"The %d rows exceed max_transaction_writes=%d and unique_checks is off, so they were committed in %d transactions", rowCount, limit, series.transactionCount))
	return series.finish(nil, "")
}
