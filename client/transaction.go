package client

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// Transaction is one attempt at a serializable transaction. It is not safe for concurrent use.
// Do not run COMMIT, ROLLBACK or schema statements in it: they would end it on the server.
type Transaction struct {
	session session
	// hints start the transaction. Statements carry them until one succeeds, because a failed one may not have been read.
	hints sqlclient.Hints
	// lastRows is the previous statement's result, if it was a query.
	lastRows *Rows
	// queued is nil, or the write of ExecLater that has not been sent.
	queued *queuedWrite
	// failure is the error that ended the transaction. Later statements return it, because the
	// server would commit each of them separately.
	failure error
}

type queuedWrite struct {
	query     string
	arguments []any
}

// RunTransaction calls run in a transaction, and commits if run returns nil. After a conflict or
// the failure of a node it calls run again, so run must have no effects outside the database.
//
// An error other than *UnknownOutcomeError means that this call committed nothing.
func (c *Client) RunTransaction(ctx context.Context, run func(*Transaction) error) (Result, error) {
	return c.RunTransactionWithKey(ctx, "", run)
}

// RunTransactionWithKey is RunTransaction with an idempotency key, such as an order number, which
// commits at most once per party, also across restarts of the application. If the key has
// already committed, the result is that transaction's. An empty key is replaced by a generated one.
//
// An error other than *UnknownOutcomeError also means that no earlier call with the key can commit.
func (c *Client) RunTransactionWithKey(ctx context.Context, key string, run func(*Transaction) error) (Result, error) {
	return c.commitOnce(ctx, key, repeatNever, newTransactionAttempt(ctx, run))
}

// newTransactionAttempt returns a function that calls run in a transaction and commits it.
func newTransactionAttempt(ctx context.Context, run func(*Transaction) error) writeAttempt {
	return func(conn session, hintedKey string) (Result, error) {
		last, err := conn.runStatements(ctx, hintedKey, run)
		if err != nil {
			return Result{}, err
		}
		result, err := conn.sendCommit(ctx, last.query, last.arguments...)
		if err == nil {
			return Result{Receipt: result.Receipt}, nil // The reply has an AUTO_INCREMENT value only if a write carried the commit.
		} else if last.query != commitStatement && !errors.As(err, new(*UnknownOutcomeError)) {
			err = cmp.Or(conn.rejectStaleFailure(ctx, err), err)
		}
		if !sqlclient.IsShed(err) {
			conn.rollBack(ctx) // A write that fails does not commit, and the driver sends nothing if ctx has already ended.
		}
		return Result{}, err
	}
}

const commitStatement = "COMMIT"

// runStatements returns the statement that commits the transaction. It leaves that open only if it succeeds.
func (s session) runStatements(ctx context.Context, hintedKey string, run func(*Transaction) error) (last queuedWrite, err error) {
	transaction, hasSucceeded := &Transaction{session: s, hints: sqlclient.Hints{Key: hintedKey, StartsTransaction: true}}, false
	defer func() {
		if !hasSucceeded { // also after a panic in run
			if failure := transaction.finishStatement(); !sqlclient.IsShed(failure) {
				s.rollBack(ctx)
			}
		}
	}()
	err = run(transaction)
	if failure := transaction.finishStatement(); failure != nil {
		return last, failure
	} else if err == nil {
		last, err = transaction.startCommit(ctx)
	}
	hasSucceeded = err == nil
	return last, err
}

// startCommit returns COMMIT, or the queued write with a hint that replaces it.
func (t *Transaction) startCommit(ctx context.Context) (queuedWrite, error) {
	if t.queued != nil {
		if text := t.hints.ApplyWithCommit(t.queued.query, t.session.supportsHints); text != "" {
			return queuedWrite{text, t.queued.arguments}, nil
		}
	}
	_, err := t.startStatement(ctx, commitStatement)
	return queuedWrite{query: commitStatement}, err
}

// rollBack discards the connection if necessary, so that no open transaction returns to the pool.
func (s session) rollBack(ctx context.Context) {
	if _, err := s.ExecContext(ctx, "ROLLBACK"); err != nil {
		s.discardConnection()
	}
}

// finishEarlierStatements refuses to close an unread result, which would silently end the caller's loop over it.
func (t *Transaction) finishEarlierStatements(ctx context.Context) error {
	if t.lastRows != nil && !t.lastRows.isClosed {
		return errors.New("the result of the transaction's previous query is still open")
	} else if queued := t.queued; queued != nil {
		t.queued = nil
		_, err := t.Exec(ctx, queued.query, queued.arguments...)
		t.failure = cmp.Or(t.failure, err)
	}
	return t.finishStatement()
}

// startStatement returns the text to send for query.
func (t *Transaction) startStatement(ctx context.Context, query string) (text string, err error) {
	if err := t.finishEarlierStatements(ctx); err != nil {
		return "", err
	}
	text, isApplied, err := t.session.applyHints(ctx, t.hints, query)
	if t.failure = err; isApplied {
		t.hints = sqlclient.Hints{}
	}
	return text, err
}

// finishStatement closes the previous result and returns the error that ended the transaction, if any.
func (t *Transaction) finishStatement() error {
	if rows := t.lastRows; rows != nil {
		t.lastRows = nil
		t.recordFailure(t.session.markRetryable(errors.Join(rows.Close(), rows.Err())))
	}
	return t.failure
}

func (t *Transaction) recordFailure(err error) {
	if errors.As(err, new(retryableError)) {
		t.failure = err
	}
}

var loadDataPattern = regexp.MustCompile(`(?i)^(\s|/\*!\d*|/\*([^*]|\*+[^*/])*\*+/|(--|#).*\n)*LOAD\b`)

// isFileError reports whether the error of LOAD DATA comes neither from the server nor from the connection.
func isFileError(err error) bool {
	return err != nil && sqlclient.GetErrorNumber(err) == 0 &&
		!errors.Is(err, mysql.ErrInvalidConn) && !errors.Is(err, driver.ErrBadConn) && !errors.As(err, new(*net.OpError))
}

// Exec runs a statement that returns no rows.
func (t *Transaction) Exec(ctx context.Context, query string, arguments ...any) (sql.Result, error) {
	text, err := t.startStatement(ctx, query)
	if err != nil {
		return nil, err
	}
	result, err := t.session.ExecContext(ctx, text, arguments...)
	if err == nil {
		t.hints = sqlclient.Hints{}
	}
	t.recordFailure(t.session.markRetryable(err))
	if t.failure == nil {
		t.failure = t.session.rejectStaleFailure(ctx, err)
	}
	// After a read error the driver ends the file normally, so the server may have loaded a part of it.
	// After an error of the server it closes the connection.
	if (isFileError(err) || t.failure == nil && err != nil) && loadDataPattern.MatchString(query) {
		t.failure = err
	}
	return result, err
}

// ExecLater is Exec for a write whose result the caller does not need, and whose error ends the transaction. It sends the write before the
// next statement, or else together with the commit, which saves a round trip. The returned error may be that of an earlier statement.
// RunTransaction reports it too, so run can ignore it.
func (t *Transaction) ExecLater(ctx context.Context, query string, arguments ...any) error {
	err := t.finishEarlierStatements(ctx)
	if t.failure = cmp.Or(t.failure, err); err != nil {
		return t.failure
	}
	copies, err := t.session.copyArguments(arguments)
	if t.failure = t.session.markRetryable(err); err == nil {
		t.queued = &queuedWrite{query, copies}
	}
	return t.failure
}

// copyArguments returns the driver's values of arguments, which share no memory with the caller.
func (s session) copyArguments(arguments []any) ([]any, error) {
	copies := make([]any, len(arguments))
	return copies, s.Raw(func(raw any) error {
		for index, argument := range arguments {
			converted := driver.NamedValue{Value: argument}
			if err := raw.(*connection).CheckNamedValue(&converted); err != nil {
				return fmt.Errorf("convert argument %d: %w", index+1, err)
			}
			switch value := converted.Value.(type) {
			case []byte:
				copies[index] = slices.Clone(value)
			case json.RawMessage:
				copies[index] = slices.Clone(value)
			default:
				copies[index] = value
			}
		}
		return nil
	})
}

// Query runs a query. Close the result or read it to its end before the next statement.
func (t *Transaction) Query(ctx context.Context, query string, arguments ...any) (*Rows, error) {
	text, err := t.startStatement(ctx, query)
	if err != nil {
		return nil, err
	}
	if t.lastRows, err = t.session.queryWithLabel(ctx, text, arguments); err == nil {
		t.hints = sqlclient.Hints{}
	}
	if err == nil && t.lastRows.IsStale {
		t.lastRows.Close()
		t.lastRows, err = nil, t.session.rejectStaleReply(t.lastRows.Label)
	} else if staleErr := t.session.rejectStaleFailure(ctx, err); staleErr != nil {
		err = staleErr
	}
	t.recordFailure(err)
	return t.lastRows, err
}

// QueryRow is Query for one row.
func (t *Transaction) QueryRow(ctx context.Context, query string, arguments ...any) Row {
	return newRow(t.Query(ctx, query, arguments...))
}
