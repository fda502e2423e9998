package engine

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/txn"
)

const (
	// A refused transaction of a series is repeated every refusalRetryInterval, for refusalTimeout.
	refusalRetryInterval = 250 * time.Millisecond
	refusalTimeout       = 30 * time.Second
)

// transactionSeries commits one statement of a client as several transactions.
type transactionSeries struct {
	session          *Session
	transactionCount int
	result           dml.Result
	// prepareAttempt, unless nil, runs in each attempt at a transaction, before its writes.
	prepareAttempt func(*catalog.Catalog) error
	// lastCommit and last describe the last transaction that had writes.
	lastCommit Commit
	last       lastTransaction
}

// commitStatement runs cached in autocommit mode, with the parameters and repeated rows of arguments.
func (series *transactionSeries) commitStatement(cached *statement, arguments template.Template) error {
	result, err := series.executeWithRetries(cached, arguments)
	if err != nil {
		return err
	}
	series.transactionCount++
	series.result.AffectedRows += result.AffectedRows
	series.result.GeneratedID = cmp.Or(series.result.GeneratedID, result.GeneratedID)
	if session := series.session; session.statement.commit.Position != 0 {
		series.lastCommit, series.last = session.statement.commit, session.last
	}
	return nil
}

func (series *transactionSeries) executeWithRetries(cached *statement, arguments template.Template) (dml.Result, error) {
	ctx := series.session.Context()
	for deadline := time.Now().Add(refusalTimeout); ; {
		if err := ctx.Err(); err != nil {
			return dml.Result{}, err
		}
		result, err := series.executeAttempt(cached, arguments)
		if err == nil || errors.Is(err, txn.ErrStopping) {
			return result, err
		}
		if code := clienterror.Build(err).Code; code != sqlerror.CodeOverloaded && code != sqlerror.CodeWriteRefused || time.Now().After(deadline) {
			return dml.Result{}, err
		}
		if err := notify.Sleep(ctx, refusalRetryInterval); err != nil {
			return dml.Result{}, err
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
	return execution.executeCheckedWrite(cached, series.prepareAttempt)
}

// finish returns the total, or cause with the number of committed rows. progress says which ones they are.
// nextProgress, unless empty, is the progress if the failed transaction has committed after all.
func (series *transactionSeries) finish(cause error, progress, nextProgress string) (dml.Result, error) {
	session, result := series.session, series.result
	if cause != nil {
		return dml.Result{}, series.describeFailure(cause, progress, nextProgress)
	}
	session.statement.hasCommit, session.statement.commit, session.last = true, series.lastCommit, series.last
	result.LastInsertID, result.Info = result.GeneratedID, fmt.Sprintf("Transactions: %d", series.transactionCount)
	return result, nil
}

// describeFailure keeps the client from taking the outcome of one transaction for that of the statement.
func (series *transactionSeries) describeFailure(cause error, progress, nextProgress string) error {
	failure := clienterror.Build(cause)
	code := failure.Code
	switch {
	case series.transactionCount == 0 && code != sqlerror.CodeUnknownOutcome:
		return cause
	case series.transactionCount == 0:
		progress = "and did not run beyond its first transaction"
	case code == sqlerror.CodeConflict || code == sqlerror.CodeWriteRefused || code == sqlerror.CodeOverloaded:
		code = sqlerror.CodeUnknownOutcome // Clients run a statement again after the other codes.
	}
	if failure.Code == sqlerror.CodeUnknownOutcome && nextProgress != "" {
		progress += ". If the following transaction committed, the statement ran " + nextProgress
	}
	return sqlerror.NewError(code, "The statement stopped after %d committed transactions with %d affected rows, %s: %s%s",
		series.transactionCount, series.result.AffectedRows, progress, failure.Message, series.session.engine.explainLimit(cause))
}
