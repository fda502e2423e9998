// Package sql is the MySQL server of a replica node. It accepts connections, and joins
// the protocol (package wire) to the sessions that execute statements (package engine).
package sql

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/base/descriptors"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/dispatch"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

const (
	// DefaultMaxConnections is the default of Config.MaxConnections.
	DefaultMaxConnections = 10_000
	// maxFirstConnectionID leaves a billion IDs for clients that store them as signed 32-bit integers.
	maxFirstConnectionID = 1 << 30
	// inputPoolDivisor derives the limit on the packets, files and prepared statements of all connections from Engine.MemoryPoolBytes.
	inputPoolDivisor = 4
	// disconnectCheckInterval is how often connections are checked for a client that is gone or has exceeded a timeout.
	disconnectCheckInterval = 400 * time.Millisecond
	acceptRetryDelay        = 100 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	// Listener is closed by Serve.
	Listener net.Listener
	// TLS is offered to clients unless it is nil. RequireTLS refuses clients that do not use it.
	TLS        *tls.Config
	RequireTLS bool
	// MaxConnections counts connections from the moment they are accepted. 0 selects the default.
	MaxConnections int
	Logger         *slog.Logger
	Engine         engine.Config
}

// Server serves the MySQL protocol on one listener.
type Server struct {
	config          Config
	engine          *engine.Engine
	inputMemory     memorybudget.Pool
	connectionCount atomic.Int64
	dispatcher      atomic.Pointer[dispatch.Dispatcher]
}

// NewServer validates config.
func NewServer(config Config) (*Server, error) {
	if config.RequireTLS && config.TLS == nil {
		return nil, errors.New("the SQL server requires TLS but has no certificate")
	}
	config.MaxConnections, config.Logger = cmp.Or(config.MaxConnections, DefaultMaxConnections), cmp.Or(config.Logger, slog.Default())
	if limit := descriptors.ShareSQL.LimitCount(config.MaxConnections); limit < config.MaxConnections {
		config.Logger.Warn("the limit on open files is below twice sql.max_connections", "effective_max_connections", limit)
		config.MaxConnections = limit
	}
	statementEngine, err := engine.New(config.Engine, config.Logger)
	if err != nil {
		return nil, err
	}
	return &Server{config: config, inputMemory: memorybudget.Pool{Limit: config.Engine.GetMemoryPoolBytes() / inputPoolDivisor}, engine: statementEngine}, nil
}

// Serve accepts connections until ctx ends, and returns nil once all are closed.
func (server *Server) Serve(ctx context.Context) error {
	// Without descriptors to watch, each connection keeps its own goroutine.
	var dispatcher *dispatch.Dispatcher
	if _, hasDescriptor := server.config.Listener.(syscall.Conn); hasDescriptor {
		var err error
		if dispatcher, err = dispatch.NewDispatcher(); err != nil {
			return errors.Join(err, server.config.Listener.Close())
		}
		defer dispatcher.Close()
	}
	server.dispatcher.Store(dispatcher)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() { server.superviseSessions(ctx) })
	// IS_USED_LOCK and KILL carry an ID to the party's other nodes and across restarts, so each process uses its own range.
	for id := 1 + rand.Uint32N(maxFirstConnectionID); ; id++ {
		switch socket, err := server.config.Listener.Accept(); {
		case err == nil:
			goroutines.Go(func() { server.serveConnection(ctx, dispatcher, socket, id) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			server.config.Logger.Warn("accepting an SQL connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// CountConnections includes those in their handshake.
func (server *Server) CountConnections() int { return int(server.connectionCount.Load()) }

// GetQueueDelay returns how long the oldest request outside a transaction has waited for a worker.
func (server *Server) GetQueueDelay() time.Duration {
	if dispatcher := server.dispatcher.Load(); dispatcher != nil {
		return dispatcher.GetQueueDelay()
	}
	return 0
}

func (server *Server) superviseSessions(ctx context.Context) {
	for ticks := time.Tick(disconnectCheckInterval); ; {
		select {
		case <-ticks:
			server.engine.CloseAbandonedSessions(disconnectCheckInterval)
			server.engine.EvictIdleSessions()
		case <-ctx.Done():
			_ = server.config.Listener.Close() // It may be closed already.
			server.engine.CloseSessions()
			return
		}
	}
}

func (server *Server) serveConnection(ctx context.Context, dispatcher *dispatch.Dispatcher, socket net.Conn, id uint32) {
	config := &server.config
	defer server.connectionCount.Add(-1)
	defer func() {
		if cause := recover(); cause != nil {
			config.Logger.Error("SQL connection panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	var err error
	if server.connectionCount.Add(1) > int64(config.MaxConnections) {
		err = wire.Refuse(socket, sqlerror.NewError(sqlerror.CodeTooManyConnections, "Too many connections: the limit is %d", config.MaxConnections))
	} else {
		handshake := &handshakeSocket{Conn: socket, ctx: ctx}
		defer handshake.endHandshake()
		if dispatcher != nil && config.Engine.Scheduler != nil {
			handshake.scheduler = config.Engine.Scheduler
			_ = handshake.waitForTurn() // There is no deadline to extend yet.
		}
		err = wire.Serve(ctx, handshake, wire.Options{
			ConnectionID: id, ServerVersion: engine.ServerVersion, TLS: config.TLS, RequireTLS: config.RequireTLS, MaxPacketSize: engine.MaxPacketSize,
			Dispatcher: dispatcher, InputMemory: &server.inputMemory,
			OpenSession: func(conn *wire.Conn, login *wire.Login) (wire.Session, error) {
				defer handshake.endHandshake()
				session, err := server.engine.OpenSession(ctx, conn, id, login, handshake.endHandshake)
				conn.SessionMemory = cpucache.NewRegion(session)
				return session, err
			},
		})
	}
	if err != nil {
		config.Logger.Debug("SQL connection ended", "client", socket.RemoteAddr().String(), "error", err)
	}
}
