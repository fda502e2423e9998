package engine

import (
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrFallback ends a call of RunStatement whose statement Execute must run instead.
// The session keeps its idempotency key and its settings for the next transaction.
var ErrFallback = errors.New("the statement needs the general path")

// AllowsFastPath is false if a setting applies that only Execute implements.
func (session *Session) AllowsFastPath(isWrite bool) bool {
	return session.parserOptions == parse.Options{} && (isWrite || !session.HasSelectLimit() && session.queryTimeout == 0)
}

// Conn returns the connection, for writing the rows of a result set.
func (session *Session) Conn() *wire.Conn { return session.conn }

// DiscardResult removes the statement's warnings and its incomplete result set, if it
// has one. It returns false if rows have already been sent.
func (session *Session) DiscardResult() bool {
	session.warnings = nil
	return session.conn.DiscardResultSet()
}

// StatementTime returns the time at which the running statement started.
func (session *Session) StatementTime() time.Time { return session.process.startTime }

// IsStale returns LEDGER_IS_STALE().
func (session *Session) IsStale() bool { return session.statement.isStale }

// LastInsertID returns LAST_INSERT_ID().
func (session *Session) LastInsertID() uint64 { return uint64(session.queryInfo.LastInsertId.Load()) }

// ReadLastReceipt returns LAST_RECEIPT().
func (session *Session) ReadLastReceipt() (table.Value, error) {
	return session.readReceipt(session.lastPosition)
}
