package engine

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// lockTables serves dump tools. READ locks become a read-only transaction, which gives
// the same consistent view without blocking anyone. A WRITE lock cannot exclude other
// parties, so checkWriteLock refuses the statements that could depend on it.
func (session *Session) lockTables(tree *ast.LockTables) error {
	if err := session.checkLockPrivileges(tree); err != nil {
		return err
	}
	if !slices.ContainsFunc(tree.Tables, isWriteLock) {
		if err := session.Begin(); err != nil {
			return err
		}
		session.accessMode, session.holdsReadLocks = ast.TxReadOnly, true
		return nil
	}
	err := session.commitImplicitly()
	session.holdsWriteLocks = err == nil
	session.addWarning("Warning", sqlerror.NewNotSupportedError("LOCK TABLES ... WRITE; other sessions can still read and write"))
	return err
}

func isWriteLock(locked *ast.TableAndLockType) bool {
	return locked.Lock != ast.LockRead && locked.Lock != ast.LockReadLocal
}

func (session *Session) checkLockPrivileges(tree *ast.LockTables) error {
	if _, err := session.beginRead(); err != nil {
		return err
	}
	for _, locked := range tree.Tables {
		name, err := ddl.QualifyName(locked.Table.(*ast.AliasedTableExpr).Expr.(ast.TableName), session.database)
		// A dump locks a table after it has dropped and created it, so that lock must not fail for a privilege.
		isReload := session.isLoadingDump() && isWriteLock(locked)
		if err == nil && (!isReload || session.checkTablePrivilege(account.Create, name.Database, name.Table) != nil) {
			err = session.checkTablePrivilege(account.LockTables|account.Select, name.Database, name.Table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unlockTables commits the open transaction if a table was locked, as MySQL does.
func (session *Session) unlockTables() error {
	if !session.holdsReadLocks && !session.holdsWriteLocks {
		return nil
	}
	session.holdsWriteLocks = false
	return session.commitImplicitly()
}

// checkWriteLock refuses a statement that reads a table under LOCK TABLES ... WRITE.
func (session *Session) checkWriteLock(tree ast.Statement, planned *statementPlan) error {
	if !session.holdsWriteLocks || len(planned.privileges) == 0 {
		return nil
	}
	readsTable := func(program *execute.Program) bool { return len(program.Query().Tables) > 0 }
	if insert, isInsert := tree.(*ast.Insert); isInsert && len(insert.OnDup) == 0 && !slices.ContainsFunc(planned.programs, readsTable) {
		return nil
	}
	return sqlerror.NewNotSupportedError("reading or changing rows under LOCK TABLES ... WRITE, which excludes no other session; use a transaction")
}
