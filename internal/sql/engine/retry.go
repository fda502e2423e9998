package engine

import (
	"errors"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxTransactionRetries limits how often the server runs the statements of an aborted transaction again.
const MaxTransactionRetries = 3

var errResultChanged = errors.New("the statement's result differs from the one that the client received")

// commitWithRetries hides an abort from the client if running the transaction now gives the results that it already has.
func (session *Session) commitWithRetries() error {
	previous := session.last
	if session.hasWriteStatement {
		session.last = lastTransaction{}
	}
	err := session.commitTransaction()
	for retryCount := 0; retryCount < MaxTransactionRetries && session.allowsRetry() && session.shouldRetry(err); retryCount++ {
		if session.hasLostLockingRead(err) {
			break
		}
		if session.rerunStatements(previous) != nil {
			break
		}
		err = session.commitTransaction()
	}
	return err
}

// isRetriedWithTransaction reports whether a statement changes nothing in the session but its transaction and statementResults.
func isRetriedWithTransaction(statement *parse.Statement) bool {
	switch tree := statement.Tree.(type) {
	case ast.SelectStatement:
		return tree.GetInto() == nil && !statement.DiscardsResult
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Commit:
		return true
	}
	return false
}

// shouldRetry reports whether err comes from a race, and the client still waits for the result.
func (client *clientContext) shouldRetry(err error) bool {
	return clienterror.IsRetryable(err) && !client.process.isCanceled.Load() && !client.conn.IsDisconnected()
}

// hasLostLockingRead detects a retry that would queue for a lock only to find that the row has changed.
func (control *transactionControl) hasLostLockingRead(err error) bool {
	abort, isAbort := errors.AsType[*clienterror.Abort](err)
	return isAbort && abort.LostRead.StatementNumber != 0 && control.recording.statements[abort.LostRead.StatementNumber-1].cached.parsed.LocksRows
}

// rerunStatements replaces the session's transaction. It sends nothing to the client. previous is what LAST_RECEIPT() described in the first attempt.
func (session *Session) rerunStatements(previous lastTransaction) (err error) {
	recorded, results, aborted := session.recording, session.statementResults, session.last
	session.last = previous
	session.closeTransaction()
	recorded.isRetrying = true
	for index := 0; err == nil && index < len(recorded.statements); index++ {
		recorded.current = &recorded.statements[index]
		session.statementResults, session.warnings = recorded.current.previous, nil
		err = session.rerunStatement(recorded.current)
	}
	session.statementResults, session.warnings, session.statement, session.last = results, nil, statementState{}, aborted
	return err
}

func (session *Session) rerunStatement(recorded *recordedStatement) error {
	execution := session.acquireExecution()
	defer execution.release()
	arguments, cached := &execution.template, recorded.cached
	arguments.Parameters = append(arguments.Parameters, recorded.parameters...)
	arguments.RepeatedParameters, arguments.RepeatedRowCount = append(arguments.RepeatedParameters, recorded.repeatedParameters...), recorded.repeatedRowCount
	_, isQuery := cached.parsed.Tree.(ast.SelectStatement)
	// The comparison is part of the attempt, so that a changed result ends the retry before any wait for a contended row.
	_, err := execution.runPlanned(cached, cached.parsed.Tree, !isQuery, func(planned *statementPlan) (err error) {
		if isQuery {
			err = execution.runQueryForChecksum(cached, planned)
		} else {
			err = execution.runWrite(planned)
		}
		if err != nil {
			return err
		}
		if execution.finishChecksum() != recorded.checksum {
			return errResultChanged
		}
		return nil
	})
	return err
}

func (execution *execution) runQueryForChecksum(cached *statement, planned *statementPlan) error {
	if err := execution.lockSelectedRows(cached, planned); err != nil {
		return err
	}
	foundRowCount, err := planned.query.Run(execution.environment, func(row []table.Value) error {
		execution.addToChecksum(row...)
		return nil
	})
	execution.addToChecksum(table.NewUint(foundRowCount))
	return err
}
