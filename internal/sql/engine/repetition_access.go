package engine

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// isPrivilegeError reports whether err says that the session's account lacks a privilege.
func isPrivilegeError(err error) bool {
	if err == nil {
		return false
	}
	code := clienterror.Build(err).Code
	return code == sqlerror.CodeTableAccessDenied || code == sqlerror.CodeDatabaseAccessDenied || code == sqlerror.CodePrivilegeRequired
}

// checkRepetitionPrivileges fails if the session's account may not run the statement. Other planning errors are ignored,
// because the first attempt or later transactions may have changed the statement's objects.
func (execution *execution) checkRepetitionPrivileges(cached *statement) (err error) {
	session := execution.session
	execution.beginAttempt(session.Context(), session.transaction, true)
	switch tree := cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete:
		_, err = execution.getPlan(cached, tree)
	case *ast.Load:
		_, err = execution.planLoad(tree)
	case nil:
		accounts := session.engine.accounts
		editor := account.Editor{Actor: session.user, ReservedName: accounts.administrator.Name, DefaultDatabase: session.database}
		if editor.Directory, _, err = accounts.readRecord(session.transaction.Snapshot()); err != nil {
			return err
		}
		err = editor.Apply(cached.parsed.Command)
	default:
		_, err = execution.planCommands(cached.parsed, session.engine.getMembership())
	}
	if isPrivilegeError(err) {
		return err
	}
	return nil
}
