// Package sqlclient is the MySQL connection of the shell, the load generator and the fault suite.
//
// It uses go-sql-driver below database/sql, whose pool would hide two things that these callers
// must control: which node runs a statement, and whether a statement is sent a second time.
package sqlclient

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
)

const defaultConnectTimeout = 10 * time.Second

// Options configures a Conn.
type Options struct {
	// Timeout limits connecting and each wait for a reply. Zero waits for replies without a limit.
	Timeout time.Duration
	// UseTextProtocol interpolates arguments in the client instead of preparing statements.
	UseTextProtocol bool
	// AvoidHints sends SET idempotency_key, BEGIN and COMMIT as statements of their own, also to a server that applies hints.
	AvoidHints bool
	// RequestReceipts makes Commit return receipts. Only VinterDB supports it.
	RequestReceipts bool
	// CloseWithContext closes the socket when Dial's context ends, which fails a statement in progress.
	CloseWithContext bool
	// WrapSocket, if set, replaces the socket that the driver uses.
	WrapSocket func(net.Conn) net.Conn
	// Sockets, if set, replaces the operating system's.
	Sockets tcp.Stack
}

func (options Options) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if options.Sockets != nil {
		return options.Sockets.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// The driver's methods without a context avoid one copy of the arguments per statement.
type driverConn interface {
	driver.Conn
	Exec(query string, arguments []driver.Value) (driver.Result, error)
	Query(query string, arguments []driver.Value) (driver.Rows, error)
}

type driverStatement interface {
	Exec(arguments []driver.Value) (driver.Result, error)
	Query(arguments []driver.Value) (driver.Rows, error)
}

// Conn is one connection. It is not safe for concurrent use. Arguments must be of the types
// int64, uint64, string or []byte.
type Conn struct {
	conn             driverConn
	options          Options
	statements       map[string]driverStatement
	row              Row
	receipt          []byte
	columns          []string
	stopContextWatch func() bool

	// hints wait for the next statement. hintedTexts is nil until supportsHints is known.
	hints           Hints
	supportsHints   bool
	hintedTexts     map[hintedQuery]string
	hintedArguments []driver.Value
}

// Dial connects to dsn, which has go-sql-driver's form: user:password@tcp(host:port)/database.
func Dial(ctx context.Context, dsn string, options Options) (*Conn, error) {
	config, err := mysql.ParseDSN(dsn)
	if err != nil {
		return nil, fmt.Errorf("%w; expected user:password@tcp(host:port)/database", err)
	}
	config.ReadTimeout = options.Timeout
	config.InterpolateParams = options.UseTextProtocol
	config.ParseTime = false
	config.Logger = &mysql.NopLogger{}
	conn := &Conn{options: options, statements: map[string]driverStatement{}}
	config.DialFunc = func(dialContext context.Context, network, address string) (net.Conn, error) {
		socket, err := options.dialSocket(dialContext, network, address)
		if err == nil && options.CloseWithContext {
			conn.stopContextWatch = context.AfterFunc(ctx, func() { socket.Close() })
		}
		if err == nil && options.WrapSocket != nil {
			return options.WrapSocket(socket), nil
		}
		return socket, err
	}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	connectTimeout := defaultConnectTimeout
	if options.Timeout > 0 {
		connectTimeout = options.Timeout
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := connector.Connect(connectContext)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", config.Addr, err)
	}
	conn.conn = connection.(driverConn)
	if options.RequestReceipts {
		if _, err := conn.Exec("SET ledger_commit_result = 'receipt'"); err != nil {
			conn.Close()
			return nil, fmt.Errorf("request receipts from %s: %w", config.Addr, err)
		}
	}
	return conn, nil
}

// Close closes the connection, which rolls back any open transaction.
func (c *Conn) Close() {
	if c.stopContextWatch != nil {
		c.stopContextWatch()
	}
	_ = c.conn.Close()
}

func (c *Conn) usesPreparedStatement(argumentCount int) bool {
	return argumentCount > 0 && !c.options.UseTextProtocol
}

// prepareStatement returns nil if query is sent in the text protocol.
func (c *Conn) prepareStatement(query string, argumentCount int) (driverStatement, error) {
	if !c.usesPreparedStatement(argumentCount) {
		return nil, nil
	}
	if statement, ok := c.statements[query]; ok {
		return statement, nil
	}
	statement, err := c.conn.Prepare(query)
	if err != nil {
		return nil, err
	}
	c.statements[query] = statement
	return statement, nil
}

// Exec runs a statement and returns its affected-row count.
func (c *Conn) Exec(query string, arguments ...driver.Value) (int64, error) {
	query, arguments, err := c.applyHints(query, arguments)
	if err != nil {
		return 0, err
	}
	statement, err := c.prepareStatement(query, len(arguments))
	if err != nil {
		return 0, err
	}
	var result driver.Result
	if statement != nil {
		result, err = statement.Exec(arguments)
	} else {
		result, err = c.conn.Exec(query, arguments)
	}
	if err != nil {
		return 0, err
	}
	c.hints = Hints{}
	return result.RowsAffected()
}

// OpenRows runs a statement. The caller closes the result before it uses the Conn again.
func (c *Conn) OpenRows(query string, arguments ...driver.Value) (rows driver.Rows, err error) {
	if query, arguments, err = c.applyHints(query, arguments); err != nil {
		return nil, err
	}
	statement, err := c.prepareStatement(query, len(arguments))
	if err != nil {
		return nil, err
	}
	if statement != nil {
		rows, err = statement.Query(arguments)
	} else {
		rows, err = c.conn.Query(query, arguments)
	}
	if err == nil {
		c.hints = Hints{}
	}
	return rows, err
}

// Query runs a statement and calls visit for each row, which is valid only during the call.
// A failed conversion in one of the Row's methods ends the query with ErrUnexpectedResult.
func (c *Conn) Query(query string, visit func(*Row), arguments ...driver.Value) (rowCount int, err error) {
	rows, err := c.OpenRows(query, arguments...)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	c.columns = rows.Columns()
	c.row.reset(len(c.columns))
	for ; ; rowCount++ {
		if err := rows.Next(c.row.values); errors.Is(err, io.EOF) {
			return rowCount, nil
		} else if err != nil {
			return rowCount, err
		}
		visit(&c.row)
		if c.row.err != nil {
			return rowCount, fmt.Errorf("%s: %w", query, c.row.err)
		}
	}
}

// Columns returns the column names of the last Query.
func (c *Conn) Columns() []string { return c.columns }

// QueryRow is Query for a statement that must return exactly one row.
func (c *Conn) QueryRow(query string, visit func(*Row), arguments ...driver.Value) error {
	rowCount, err := c.Query(query, visit, arguments...)
	if err == nil && rowCount != 1 {
		return fmt.Errorf("%s: %w: expected 1 row, actual %d", query, ErrUnexpectedResult, rowCount)
	}
	return err
}

// QueryInt returns the first column of a statement's only row.
func (c *Conn) QueryInt(query string, arguments ...driver.Value) (value int64, err error) {
	err = c.QueryRow(query, func(row *Row) { value = row.Int(0) }, arguments...)
	return value, err
}

// QueryText returns the first column of a statement's only row.
func (c *Conn) QueryText(query string, arguments ...driver.Value) (value string, err error) {
	err = c.QueryRow(query, func(row *Row) { value = row.Text(0) }, arguments...)
	return value, err
}

// Commit runs COMMIT or an autocommit write. The receipt is valid until the next Commit. It is
// empty without Options.RequestReceipts, and for a transaction that submitted nothing.
func (c *Conn) Commit(query string, arguments ...driver.Value) (affectedRows int64, receipt []byte, err error) {
	if !c.options.RequestReceipts {
		affectedRows, err = c.Exec(query, arguments...)
		return affectedRows, nil, err
	}
	c.receipt = c.receipt[:0]
	_, err = c.Query(query, func(row *Row) {
		affectedRows = row.Int(0)
		c.receipt = append(c.receipt, row.Bytes(2)...)
	}, arguments...)
	return affectedRows, c.receipt, err
}
