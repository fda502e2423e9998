package engine

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// minEvictedIdleDuration spares a connection that is in use, which evictSession tells why it is closed.
const minEvictedIdleDuration = time.Second

// checkClients returns an error while the node's clients should move to its siblings.
func (engine *Engine) checkClients() error {
	if engine.admission == nil {
		return nil
	}
	return engine.admission.CheckClients()
}

// isMovable reports whether the client can use another node, and loses no transaction and no lock if the connection is
// closed between statements.
func (session *Session) isMovable() bool {
	return session.login.CanFailOver && !session.isAdmitted && session.locks.holder == nil && session.PastSnapshot == nil &&
		!session.hasSelectedRoles && !session.temporaryTables.getStore().HasTables()
}

// evictSession refuses statement and closes the connection, if the node's clients must move to its siblings. A session
// that has run a transaction may still ask for its results, such as LAST_RECEIPT(). One that has not is a health check.
func (session *Session) evictSession(statement *parse.Statement) error {
	if !session.isMovable() || session.hasRunTransaction && !session.startsTransaction(statement) {
		return nil
	}
	err := session.engine.checkClients()
	if err != nil {
		session.conn.CloseAfterReply()
	}
	return err
}

// EvictIdleSessions closes the movable connections that have been idle for minEvictedIdleDuration, if the node's clients
// should move. A pool replaces those without an error. Call it on the goroutine that calls CloseAbandonedSessions.
func (engine *Engine) EvictIdleSessions() {
	if engine.checkClients() == nil {
		return
	}
	now := time.Now()
	for _, session := range engine.listSessions() {
		process := &session.process
		process.mutex.Lock()
		if !process.isRunning && !process.isClosed && !process.isPinned.Load() && session.conn.GetIdleDuration(now) >= minEvictedIdleDuration {
			session.interruptLocked(true)
		}
		process.mutex.Unlock()
	}
}
