package engine

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
)

// admitStatement refuses a statement that would start a transaction on an overloaded node, or its first write on a node
// that takes none. After an admission, the session's statements have priority until its transaction ends.
func (session *Session) admitStatement(statement *parse.Statement) error {
	isFirstWrite := !session.hasWriteStatement && isRowWrite(statement.Tree)
	if !isFirstWrite && (session.isAdmitted || !session.startsTransaction(statement)) {
		return nil
	}
	if admit := session.engine.admitTransaction; admit != nil {
		if err := admit(session.conn.IsOverdue(), isRowWrite(statement.Tree)); err != nil {
			return err
		}
	}
	session.isAdmitted = true
	session.conn.SetPriority(true)
	return nil
}

// startsTransaction is false for health checks, for the setup of a session, and for the statements with which an
// operator inspects the node or ends its load.
func (session *Session) startsTransaction(statement *parse.Statement) bool {
	// A command that is already on its way would run without the transaction or the key, so the refusal is left to it.
	isAwaited := !session.conn.HasBufferedInput()
	switch tree := statement.Tree.(type) {
	case *ast.Begin:
		return isAwaited
	case *ast.Set:
		return isAwaited && slices.ContainsFunc(tree.Exprs, assignsIdempotencyKey)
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
	session.isAdmitted = session.transaction != nil || session.isAdmitted && (session.isExplicit || session.idempotency.key != "")
	session.conn.SetPriority(session.isAdmitted)
}
