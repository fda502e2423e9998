package client

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// ErrMixedParties is returned if Config.DSNs names nodes of several parties. Idempotency keys
// belong to one party, so a retry at another one could commit a second time.
var ErrMixedParties = sqlclient.ErrMixedParties

func startMonitor(ctx context.Context, config Config) (*sqlclient.Monitor, error) {
	return sqlclient.StartMonitor(ctx, config.DSNs, cmp.Or(config.ProbeTimeout, DefaultProbeTimeout))
}

// OpenDB returns an ordinary pool, for ORMs and existing code, whose connections leave a slow, stale or
// unreachable node while a better one exists. Unlike a Client, it retries nothing and returns no receipts.
func OpenDB(ctx context.Context, config Config) (*sql.DB, error) {
	nodes, err := startMonitor(ctx, config)
	if err != nil {
		return nil, err
	}
	return openPool(config, &connector{monitor: nodes, configure: func(*mysql.Config) {}}), nil
}

func openPool(config Config, source *connector) *sql.DB {
	pool := sql.OpenDB(source)
	pool.SetMaxOpenConns(config.getMaxConnections())
	pool.SetMaxIdleConns(config.getMaxConnections())
	return pool
}

type connector struct {
	monitor   *sqlclient.Monitor
	configure func(*mysql.Config)
	// detectsHints makes each connection ask its node, because a node of the previous release ignores hints.
	detectsHints bool
}

func (*connector) Driver() driver.Driver { return &mysql.MySQLDriver{} }

// Close is called by sql.DB.Close.
func (c *connector) Close() error {
	c.monitor.Close()
	return nil
}

func (c *connector) Connect(ctx context.Context) (driver.Conn, error) {
	nodes, err := c.monitor.ListUsableNodes()
	if errors.Is(err, ErrMixedParties) {
		return nil, err
	}
	for _, target := range nodes {
		conn, connectErr := c.connectToNode(ctx, target)
		if connectErr == nil {
			return conn, nil
		}
		err = errors.Join(err, fmt.Errorf("connect to %s: %w", target.Config.Addr, connectErr))
	}
	return nil, connectError{err}
}

// connectError distinguishes a failure to reach any node from the pool's own errors.
type connectError struct{ error }

func (err connectError) Unwrap() error { return err.error }

func (c *connector) connectToNode(ctx context.Context, target *sqlclient.Node) (driver.Conn, error) {
	defer target.BeginDial()()
	config := target.Config.Clone()
	c.configure(config)
	config.Logger = &mysql.NopLogger{}
	conn := &connection{monitor: c.monitor, node: target, resetTime: time.Now(), stopSocketWatch: func() bool { return false }}
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			conn.stopSocketWatch = context.AfterFunc(c.monitor.GetSocketContext(target), func() { socket.Close() })
		}
		return socket, err
	}
	inner, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.monitor.ProbeTimeout)
	defer cancel()
	opened, err := inner.Connect(ctx)
	if err != nil {
		conn.stopSocketWatch()
		return nil, err
	}
	conn.driverConn = opened.(driverConn)
	if c.detectsHints {
		_, err = conn.ExecContext(ctx, sqlclient.HintsQuery, nil)
		if conn.supportsHints, err = sqlclient.InterpretHintsQuery(err); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	return conn, nil
}

// driverConn lists the optional interfaces that go-sql-driver's connection implements.
type driverConn interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ConnPrepareContext
	driver.ExecerContext
	driver.NamedValueChecker
	driver.Pinger
	driver.QueryerContext
	driver.SessionResetter
	driver.Validator
}

type connection struct {
	driverConn
	monitor         *sqlclient.Monitor
	node            *sqlclient.Node
	resetTime       time.Time
	stopSocketWatch func() bool
	supportsHints   bool
}

// ResetSession is called before the pool reuses the connection. driver.ErrBadConn replaces it.
func (conn *connection) ResetSession(ctx context.Context) error {
	previousResetTime := conn.resetTime
	conn.resetTime = time.Now()
	if conn.monitor.ShouldMoveConnection(conn.node, conn.resetTime.Sub(previousResetTime)) {
		return driver.ErrBadConn
	}
	return conn.driverConn.ResetSession(ctx)
}

func (conn *connection) Close() error {
	conn.stopSocketWatch()
	return conn.driverConn.Close()
}
