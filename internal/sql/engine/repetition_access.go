package engine

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// isPrivilegeError reports whether err says that the session's account lacks a privilege.
func isPrivilegeError(err error) bool {
	if err == nil {
		return false
	}
	code := clienterror.Build(err).Code
	return code == sqlerror.CodeTableAccessDenied || code == sqlerror.CodeDatabaseAccessDenied || code == sqlerror.CodePrivilegeRequired
}

// checkRepetitionPrivileges fails if the session's account may not run the statement. isAuthorized is false if another
// planning error has ended the check of a statement that writes rows, both in the current schema and in that of earlier.
func (execution *execution) checkRepetitionPrivileges(cached *statement, earlier *earlierCommit) (isAuthorized bool, err error) {
	session := execution.session
	execution.beginAttempt(session.Context(), session.transaction, true)
	switch cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		if err = execution.planRowWrite(cached); err != nil && !isPrivilegeError(err) {
			err = execution.planRowWriteAt(cached, earlier.Height)
		}
		isAuthorized = err == nil
	case nil:
		accounts := session.engine.accounts
		editor := account.Editor{Actor: session.user, ReservedName: accounts.administrator.Name, DefaultDatabase: session.database}
		if editor.Directory, _, err = accounts.readRecord(session.transaction.Snapshot()); err != nil {
			return false, err
		}
		isAuthorized, err = true, editor.Apply(cached.parsed.Command)
	default:
		// Other errors are expected, because the first attempt has changed the statement's objects.
		if cached.parsed.Erasure != nil {
			_, err = execution.planErasure(cached)
		} else {
			_, err = execution.planCommands(cached.parsed, session.engine.getMembership())
		}
		isAuthorized = true
	}
	if isPrivilegeError(err) {
		return false, err
	}
	return isAuthorized, nil
}

// planRowWrite returns the planning error of an INSERT, UPDATE, DELETE or LOAD DATA.
func (execution *execution) planRowWrite(cached *statement) (err error) {
	if load, isLoad := cached.parsed.Tree.(*ast.Load); isLoad {
		_, err = execution.planLoad(load)
	} else {
		_, err = execution.getPlan(cached, cached.parsed.Tree)
	}
	return err
}

// planRowWriteAt is planRowWrite with the catalog at height and the account's current privileges.
func (execution *execution) planRowWriteAt(cached *statement, height proof.Height) error {
	session := execution.session
	snapshot, err := session.engine.node.Store().SnapshotAt(height)
	if err != nil {
		return err
	}
	execution.beginAttempt(session.Context(), txn.BeginReadOnly(snapshot), true)
	defer execution.beginAttempt(session.Context(), session.transaction, true)
	return execution.planRowWrite(cached)
}
