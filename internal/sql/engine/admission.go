package engine

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
)

// Admission decides which transactions a node refuses before they have used it. It is safe for concurrent use.
type Admission interface {
	// CheckClients returns an error while the node's clients should move to its siblings.
	CheckClients() error
	// AdmitTransaction precedes the first statement of a transaction. isOverdue is wire.Conn.IsOverdue, and isLong says
	// that the statement's last execution needed turns. A refusal leaves no transaction open, which saves the client a ROLLBACK.
	AdmitTransaction(isOverdue, isLong bool) error
	// AdmitWrite precedes the first statement of a transaction that writes rows.
	AdmitWrite() error
}

// admitStatement returns the node's refusal of statement. After an admission, the session's statements have priority
// until its transaction ends.
func (session *Session) admitStatement(cached *statement) error {
	admission, statement := session.engine.admission, cached.parsed
	if admission == nil {
		return nil
	}
	if err := session.evictSession(statement); err != nil {
		return err
	}
	if !session.isAdmitted && session.startsTransaction(statement) {
		// After a refusal, the commands that the client has already sent would run without their transaction or key.
		if !session.conn.HasBufferedInput() {
			if err := admission.AdmitTransaction(session.conn.IsOverdue(), cached.isLong.Load()); err != nil {
				session.abandonTransaction(statement)
				return err
			}
		}
		session.isAdmitted, session.hasRunTransaction = true, true
		session.conn.SetPriority(true)
	}
	if !session.hasWriteStatement && isRowWrite(statement.Tree) {
		return admission.AdmitWrite()
	}
	return nil
}

// recordLength writes only a change, because all cores share cached.
func (execution *execution) recordLength(cached *statement) {
	if isLong := execution.job.Finish(); isLong != cached.isLong.Load() {
		cached.isLong.Store(isLong)
	}
}

// abandonTransaction undoes what the hints of statement have done.
func (session *Session) abandonTransaction(statement *parse.Statement) {
	if isRowWrite(statement.Tree) || session.requests.idempotency.endsWithTransaction {
		session.requests.idempotency = idempotencyState{}
	}
	if session.isExplicit {
		session.Rollback()
	}
}

// startsTransaction is false for health checks, for the setup of a session, and for the statements with which an
// operator inspects the node or ends its load.
func (session *Session) startsTransaction(statement *parse.Statement) bool {
	switch tree := statement.Tree.(type) {
	case *ast.Begin:
		return true
	case *ast.Set:
		return slices.ContainsFunc(tree.Exprs, assignsIdempotencyKey)
	case *ast.Select:
		return len(tree.From) > 0
	case ast.SelectStatement:
		return true
	}
	return isRowWrite(statement.Tree)
}

func isRowWrite(tree ast.Statement) bool {
	switch tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		return true
	}
	return false
}

func assignsIdempotencyKey(assignment *ast.SetVarExpr) bool {
	return assignment.Scope != ast.SetScope_User && strings.EqualFold(assignment.Name.Name.String(), variable.IdempotencyKey)
}

// updateAdmission runs at the end of every statement.
func (session *Session) updateAdmission() {
	holdsLocks := session.holdsReadLocks || session.holdsWriteLocks
	session.isAdmitted = session.transaction != nil || holdsLocks || session.isAdmitted && (session.isExplicit || session.requests.idempotency.key != "")
	session.conn.SetPriority(session.isAdmitted)
	session.process.isPinned.Store(!session.isMovable() || session.isExplicit || session.requests.idempotency.key != "")
}
