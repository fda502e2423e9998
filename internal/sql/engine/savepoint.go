package engine

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

type savepoint struct {
	name          string
	mark          txn.Savepoint
	temporaryMark temporary.Savepoint
	// statementCount is the index of the first of requestState.statements that a rollback has to undo.
	statementCount int
}

func (control *transactionControl) findSavepoint(name string) int {
	return slices.IndexFunc(control.savepoints, func(savepoint savepoint) bool { return strings.EqualFold(savepoint.name, name) })
}

// addSavepoint has no effect outside a transaction, as in MySQL.
func (session *Session) addSavepoint(name string) error {
	if index := session.findSavepoint(name); index >= 0 {
		session.savepoints = slices.Delete(session.savepoints, index, index+1)
	} else if len(session.savepoints) >= MaxSavepoints || len(name) > table.MaxNameLength {
		return sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "A transaction can have %d savepoints with names of at most %d bytes", MaxSavepoints, table.MaxNameLength)
	}
	_, err := session.runStatement(false, func(transaction *txn.Transaction) error {
		if session.isInTransaction() {
			session.savepoints = append(session.savepoints, savepoint{
				name: name, mark: transaction.Savepoint(), temporaryMark: session.temporaryWrites.Savepoint(), statementCount: len(session.request.statements),
			})
		}
		return nil
	})
	return err
}

// endSavepoint releases a savepoint or rolls back to it. Both remove the later ones.
func (control *transactionControl) endSavepoint(name string, rollsBack bool) error {
	index := control.findSavepoint(name)
	if index < 0 {
		return sqlerror.NewError(sqlerror.CodeDoesNotExist, "SAVEPOINT %s does not exist", name)
	}
	if rollsBack {
		target := &control.savepoints[index]
		control.transaction.RollbackTo(target.mark)
		control.temporaryWrites.RollbackTo(target.temporaryMark)
		for ; target.statementCount < len(control.request.statements); target.statementCount++ {
			control.request.statements[target.statementCount].IsUndone = true
		}
		index++
	}
	control.savepoints = control.savepoints[:index]
	return nil
}
