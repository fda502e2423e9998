package client

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof"
)

// Label describes the snapshot that a query read.
type Label struct {
	Height proof.Height
	// IsStale says that the node was cut off or behind, so newer transactions may be missing.
	IsStale bool
}

// Rows is the result of a query, with the methods of sql.Rows. The caller must close it.
type Rows struct {
	Label
	rows    *sql.Rows
	columns []string
	// conn is nil in a transaction, which keeps its connection.
	conn     *sql.Conn
	isClosed bool
}

// Columns returns the column names.
func (r *Rows) Columns() []string { return r.columns }

// Next advances to the next row. Check Err when it returns false.
func (r *Rows) Next() bool {
	if r.rows.Next() {
		return true
	}
	r.Close()
	return false
}

// Scan copies the current row into destinations.
func (r *Rows) Scan(destinations ...any) error { return r.rows.Scan(destinations...) }

// Err returns the error that ended the iteration, if any.
func (r *Rows) Err() error { return r.rows.Err() }

// Close releases the result. It may be called more than once.
func (r *Rows) Close() error {
	r.isClosed = true
	if r.conn != nil {
		defer r.conn.Close()
	}
	return r.rows.Close()
}

// Row is the result of a query for one row.
type Row struct {
	Label
	rows *Rows
	err  error
}

func newRow(rows *Rows, err error) Row {
	if err != nil {
		return Row{err: err}
	}
	return Row{Label: rows.Label, rows: rows}
}

// Scan copies the first row into destinations and releases the result. It returns the query's
// error, or sql.ErrNoRows for an empty result.
func (r Row) Scan(destinations ...any) error {
	if r.err != nil {
		return r.err
	}
	defer r.rows.Close()
	for index, destination := range destinations {
		if _, isRawBytes := destination.(*sql.RawBytes); isRawBytes {
			return fmt.Errorf("destination %d is a *sql.RawBytes, which would alias the buffer of a released connection; use *[]byte", index)
		}
	}
	if r.rows.Next() {
		return r.rows.Scan(destinations...)
	} else if err := r.rows.Err(); err != nil {
		return err
	}
	return sql.ErrNoRows
}

// Query runs a read-only statement. Its result or error is stale only if no node is current.
func (c *Client) Query(ctx context.Context, query string, arguments ...any) (*Rows, error) {
	return c.QueryAfter(ctx, 0, query, arguments...)
}

// QueryRow is Query for one row.
func (c *Client) QueryRow(ctx context.Context, query string, arguments ...any) Row {
	return newRow(c.Query(ctx, query, arguments...))
}

// QueryAfter is Query on a node that has applied height, such as that of another party's receipt.
func (c *Client) QueryAfter(ctx context.Context, height proof.Height, query string, arguments ...any) (rows *Rows, err error) {
	err = c.runWithRetries(ctx, c.readPool, func(conn session) error {
		var result *Rows
		err := conn.waitForHeight(ctx, height)
		if err == nil {
			result, err = conn.queryWithLabel(ctx, query, arguments)
		}
		if err != nil {
			defer conn.Close()
			if staleErr := conn.rejectStaleFailure(ctx, err); staleErr != nil && c.monitor.HasCurrentNode() {
				return staleErr
			}
			return err
		}
		result.conn = conn.Conn
		if err := conn.rejectStaleReply(result.Label); err != nil && c.monitor.HasCurrentNode() {
			result.Close()
			return err
		}
		rows = result
		return nil
	})
	return rows, err
}

// waitForHeight waits for one second only, so that the next attempt can use another node.
func (s session) waitForHeight(ctx context.Context, height proof.Height) error {
	if height == 0 {
		return nil
	}
	var isApplied bool
	if err := s.QueryRowContext(ctx, "SELECT WAIT_FOR_HEIGHT(?, 1)", height).Scan(&isApplied); err != nil || isApplied {
		return s.markRetryable(err)
	}
	return retryableError{fmt.Errorf("%s has not applied height %d", s.node.Config.Addr, height)}
}

func (s session) queryWithLabel(ctx context.Context, query string, arguments []any) (_ *Rows, err error) {
	result := &Rows{}
	result.rows, err = s.QueryContext(ctx, query, arguments...) //nolint:rowserrcheck // The caller iterates.
	if err != nil {
		return nil, s.markRetryable(err)
	}
	names, err := result.rows.Columns()
	if err == nil {
		result.Label, result.columns, err = splitLabel(query, names)
	}
	if err != nil {
		result.Close()
		if len(names) == 0 {
			s.discardConnection() // The statement may have begun a transaction, or changed the session.
		}
		return nil, err
	}
	return result, nil
}

// rejectStaleFailure returns a retryable error if queryErr, the result of the connection's last query, is a stale node's
// final answer. An error packet has no label, and the node may have caught up since, so it reads the query's warnings.
func (s session) rejectStaleFailure(ctx context.Context, queryErr error) error {
	const staleReadNumber = 1642
	if sqlclient.GetErrorNumber(queryErr) == 0 || errors.As(queryErr, new(retryableError)) {
		return nil
	}
	var label Label
	if warnings, err := s.queryWithLabel(ctx, "SHOW WARNINGS", nil); err == nil {
		label = warnings.Label // Earlier releases raise no warning for a failed query.
		for warnings.Next() {
			var number int
			if warnings.Scan(new(string), &number, new(string)) == nil && number == staleReadNumber {
				label.IsStale = true
			}
		}
	}
	return s.rejectStaleReply(label)
}

var labelPattern = regexp.MustCompile(`@(\d+)(:stale)?\.`)

// splitLabel parses names of the form table@height[:stale].column. A table or column name can
// itself resemble a label. A table name is part of query, so if nothing there resembles one, the first match is the label.
// Otherwise only a name with a single match is trusted.
func splitLabel(query string, names []string) (Label, []string, error) {
	for _, candidate := range names {
		matches := labelPattern.FindAllStringSubmatch(candidate, 2)
		if len(matches) == 0 || len(matches) > 1 && labelPattern.MatchString(query) {
			continue
		}
		columns := make([]string, len(names))
		for index, name := range names {
			_, columns[index], _ = strings.Cut(name, matches[0][0])
		}
		height, err := strconv.ParseUint(matches[0][1], 10, 64)
		return Label{Height: proof.Height(height), IsStale: matches[0][2] != ""}, columns, err
	}
	return Label{}, nil, fmt.Errorf("expected a result column with exactly one height label, actual %q; give a column and its table a plain alias", names)
}
