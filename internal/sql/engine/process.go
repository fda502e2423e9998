package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// process is the part of a session that SHOW PROCESSLIST and KILL access from other
// goroutines. The session's own goroutine writes it under mutex and reads it without.
type process struct {
	mutex sync.Mutex
	// ctx is shared by the statements until one is killed, so that a statement allocates none.
	ctx    context.Context
	cancel context.CancelFunc
	// isCanceled is set after cancel has run. Reading it instead of ctx saves each statement a cache miss.
	isCanceled atomic.Bool
	// isPinned keeps EvictIdleSessions from closing the connection.
	isPinned  atomic.Bool
	isRunning bool
	isClosed  bool
	text      string
	options   parse.Options
	database  string
	startTime time.Time
}

func (process *process) renewContext() {
	process.ctx, process.cancel = context.WithCancel(context.Background())
	process.isCanceled.Store(false)
}

func (process *process) startStatement(text string, options parse.Options) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.isRunning, process.text, process.options, process.startTime = true, text, options, time.Now()
}

func (process *process) finishStatement() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.isRunning, process.text = false, ""
	if process.startTime.IsZero() {
		process.startTime = time.Now()
	}
	if process.isCanceled.Load() && !process.isClosed {
		process.renewContext()
	}
}

func (process *process) setDatabase(name string) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.database = name
}

// interrupt cancels the running statement and, if closesConnection, ends the session.
func (client *clientContext) interrupt(closesConnection bool) {
	client.process.mutex.Lock()
	defer client.process.mutex.Unlock()
	client.interruptLocked(closesConnection)
}

func (client *clientContext) interruptLocked(closesConnection bool) {
	process := &client.process
	if closesConnection {
		process.isClosed = true
		_ = client.conn.Close() // It may be closed already.
	}
	if process.isRunning || closesConnection {
		process.cancel()
		process.isCanceled.Store(true)
	}
}

func (engine *Engine) listSessions() []*Session {
	engine.mutex.RLock()
	defer engine.mutex.RUnlock()
	return slices.Collect(maps.Values(engine.sessions))
}

// CloseSessions cancels all running statements and closes their connections.
func (engine *Engine) CloseSessions() {
	for _, session := range engine.listSessions() {
		session.interrupt(true)
	}
}

// CloseAbandonedSessions ends the statements that have run for minimumAge and whose
// client has disconnected, and the connections whose client has exceeded a timeout.
func (engine *Engine) CloseAbandonedSessions(minimumAge time.Duration) {
	now := time.Now()
	for _, session := range engine.listSessions() {
		described, _ := session.describeProcess()
		if session.conn.IsStalled(now) || described.Statement != "" && now.Sub(described.StartTime) >= minimumAge && session.conn.IsDisconnected() {
			session.interrupt(true)
		}
	}
}

// describeProcess returns the rest of the running packet as the statement, and its grammar.
func (client *clientContext) describeProcess() (introspect.Process, parse.Options) {
	process := &client.process
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return introspect.Process{ID: client.id, User: client.userName, Database: process.database, Statement: process.text, StartTime: process.startTime}, process.options
}

func (execution *execution) killSession(tree *ast.Kill) error {
	session, id := execution.session, ast.String(tree.ConnID)
	if index, isPlaceholder := scalar.FindParameterIndex(tree.ConnID); isPlaceholder && index < len(execution.template.Parameters) {
		id = execution.template.Parameters[index].Value.String()
	}
	sessions := session.engine.listSessions()
	index := slices.IndexFunc(sessions, func(other *Session) bool { return strconv.Itoa(int(other.id)) == id })
	if index < 0 {
		return sqlerror.NewError(sqlerror.CodeUnknownConnection, "Unknown thread id: %s", id)
	} else if _, err := session.beginRead(); err != nil {
		return err
	}
	if sessions[index].userName != session.userName && session.user.CheckPrivileges(account.Super, account.Scope{}) != nil {
		return sqlerror.NewError(sqlerror.CodeKillDenied, "You are not owner of thread %s", id)
	}
	sessions[index].interrupt(tree.Connection)
	return nil
}

// ListProcesses implements introspect.Session.
func (execution *execution) ListProcesses() (processes []introspect.Process) {
	viewer := execution.session
	seesAll := viewer.user.CheckPrivileges(account.Process, account.Scope{}) == nil
	for _, session := range viewer.engine.listSessions() {
		if seesAll || session.userName == viewer.userName {
			described, options := session.describeProcess()
			described.Host, described.Statement = session.conn.RemoteAddr().String(), parse.RedactFirstStatement(described.Statement, options)
			processes = append(processes, described)
		}
	}
	slices.SortFunc(processes, func(left, right introspect.Process) int { return cmp.Compare(left.ID, right.ID) })
	return processes
}

// ListStatus implements introspect.Session.
func (execution *execution) ListStatus() map[string]string {
	engine := execution.session.engine
	return map[string]string{
		"Threads_connected": strconv.Itoa(len(engine.listSessions())), "Uptime": strconv.Itoa(int(time.Since(engine.startTime).Seconds())),
	}
}
