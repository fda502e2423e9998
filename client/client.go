// Package client adds receipts, ledger heights, retries and failover to database/sql.
//
// Any MySQL driver works with VinterDB. A Client also runs each write exactly once across
// conflicts and node failures, and returns the receipt that came with that write's own commit.
package client

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// The values of zero fields in a Config.
const (
	DefaultMaxConnections = 32
	DefaultProbeTimeout   = 5 * time.Second
	DefaultRetryTimeout   = time.Minute
)

// Config configures a Client or a pool. Only DSNs is required.
type Config struct {
	// DSNs names replica nodes of one party, as user:password@tcp(host:port)/database.
	DSNs []string
	// MaxConnections limits a pool. A Client has one pool for reads and one for writes.
	MaxConnections int
	// ProbeTimeout is how long a node may be unresponsive before its connections are closed.
	ProbeTimeout time.Duration
	// RetryTimeout is the time after its first failure at which a call starts no further attempt.
	RetryTimeout time.Duration
}

func (config Config) getMaxConnections() int {
	return cmp.Or(config.MaxConnections, DefaultMaxConnections)
}

// Client is safe for concurrent use. Its connections are shared, so set session variables
// in the DSNs instead of with SET.
type Client struct {
	monitor             *sqlclient.Monitor
	readPool, writePool *sql.DB
	clockSample         atomic.Pointer[clockSample]
	retryTimeout        time.Duration
	throttle            sqlclient.Throttle
}

// Open fails unless it reaches at least one node. ctx applies only to this call.
func Open(ctx context.Context, config Config) (*Client, error) {
	nodes, err := startMonitor(ctx, config)
	if err != nil {
		return nil, err
	}
	openLabeledPool := func(variable, value string, detectsHints bool) *sql.DB {
		return openPool(config, &connector{monitor: nodes, detectsHints: detectsHints, configure: func(driverConfig *mysql.Config) {
			if driverConfig.Params == nil {
				driverConfig.Params = map[string]string{}
			}
			// The table name is the only labeled field that the driver exposes.
			driverConfig.Params["ledger_label"], driverConfig.ColumnsWithAlias = "'table'", true
			driverConfig.Params["autocommit"], driverConfig.Params[variable] = "1", value
			driverConfig.InterpolateParams, driverConfig.MultiStatements = true, false
		}})
	}
	return &Client{
		monitor: nodes, retryTimeout: cmp.Or(config.RetryTimeout, DefaultRetryTimeout),
		// Queries are retried without an idempotency key, so the server must refuse a write among them.
		readPool:  openLabeledPool("transaction_read_only", "1", false),
		writePool: openLabeledPool("ledger_commit_result", "'receipt'", true),
	}, nil
}

// Close closes all connections.
func (c *Client) Close() error {
	return errors.Join(c.readPool.Close(), c.writePool.Close())
}

// retryableError marks the failure of an attempt that had no effect and may succeed later.
type retryableError struct{ error }

func (err retryableError) Unwrap() error { return err.error }

// exhaustedError is the last failure of a call that had no time for another attempt.
type exhaustedError struct{ error }

func (err exhaustedError) Unwrap() error { return err.error }

// runWithRetries calls attempt with a connection of pool, which attempt must close.
func (c *Client) runWithRetries(ctx context.Context, pool *sql.DB, attempt func(session) error) error {
	const maxBackoffExponent = 8
	var deadline time.Time
	for attemptCount := 1; ; attemptCount++ {
		err := c.runAttempt(ctx, pool, attempt)
		retryable, isRetryable := errors.AsType[retryableError](err)
		if !isRetryable {
			return err
		}
		if attemptCount == 1 {
			deadline = time.Now().Add(c.retryTimeout)
		}
		err = notify.Sleep(ctx, rand.N(time.Millisecond<<min(attemptCount, maxBackoffExponent)))
		if err != nil || time.Now().After(deadline) {
			return exhaustedError{errors.Join(err, fmt.Errorf("after %d attempts: %w", attemptCount, retryable.error))}
		}
	}
}

func (c *Client) runAttempt(ctx context.Context, pool *sql.DB, attempt func(session) error) error {
	if err := c.throttle.AdmitAttempt(); err != nil {
		return retryableError{err}
	}
	conn, err := acquireSession(ctx, pool)
	if err == nil {
		err = attempt(conn)
	}
	c.throttle.RecordResult(err)
	return err
}

// session is a connection that one attempt has taken from a pool.
type session struct {
	*sql.Conn
	node          *sqlclient.Node
	supportsHints bool
}

func acquireSession(ctx context.Context, pool *sql.DB) (acquired session, err error) {
	acquired.Conn, err = pool.Conn(ctx)
	if err == nil {
		err = acquired.Raw(func(raw any) error {
			acquired.node, acquired.supportsHints = raw.(*connection).node, raw.(*connection).supportsHints
			return nil
		})
	} else if hasTransientCause(err) && errors.As(err, new(connectError)) {
		err = retryableError{err}
	}
	return acquired, err
}

// hasTransientCause reports whether any node's failure in err may pass. One node's refusal is not final, because
// a stale node refuses the login for an account or database that it has not received.
func hasTransientCause(err error) bool {
	var joined interface{ Unwrap() []error }
	if errors.As(err, &joined) {
		return slices.ContainsFunc(joined.Unwrap(), hasTransientCause)
	}
	return sqlclient.ClassifyError(err) != sqlclient.Permanent
}

// classifyError also tells a lost connection from the errors that the driver raises before it sends anything.
func (s session) classifyError(err error) sqlclient.ErrorClass {
	isConnected := false
	_ = s.Raw(func(raw any) error { // Raw fails if the pool has discarded the connection.
		isConnected = raw.(*connection).IsValid()
		return nil
	})
	if isConnected && sqlclient.GetErrorNumber(err) == 0 {
		return sqlclient.Permanent
	}
	return sqlclient.ClassifyError(err)
}

// markRetryable takes nil or the error of a statement that has committed nothing.
func (s session) markRetryable(err error) error {
	if err == nil {
		return nil
	}
	switch s.classifyError(err) {
	case sqlclient.Permanent:
		return err
	case sqlclient.Unavailable:
		s.node.MarkStale()
	}
	return retryableError{err}
}

// applyHints returns the text to send for query. If that cannot carry hints, it first runs their statements and isApplied is true.
func (s session) applyHints(ctx context.Context, hints sqlclient.Hints, query string) (text string, isApplied bool, _ error) {
	text, preceding := hints.Apply(query, s.supportsHints)
	for _, statement := range preceding {
		if _, err := s.ExecContext(ctx, statement); err != nil {
			return "", false, s.markRetryable(err)
		}
	}
	return text, len(preceding) > 0, nil
}

// rejectStaleReply returns a retryable error if label is stale.
func (s session) rejectStaleReply(label Label) error {
	if !label.IsStale {
		return nil
	}
	s.node.MarkStale()
	return retryableError{fmt.Errorf("%s is stale at height %d", s.node.Config.Addr, label.Height)}
}

// discardConnection keeps the connection from returning to the pool.
func (s session) discardConnection() {
	_ = s.Raw(func(any) error { return driver.ErrBadConn })
}
