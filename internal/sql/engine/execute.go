package engine

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// executeStatement runs a statement and writes its result to the connection.
func (execution *execution) executeStatement(cached *statement) error {
	session, statement := execution.session, cached.parsed
	if cached.err != nil {
		return cached.err
	} else if count := len(execution.template.Parameters); count != statement.ParameterCount {
		return sqlerror.NewError(sqlerror.CodeWrongArguments, "The statement has %d placeholders and %d parameters", statement.ParameterCount, count)
	}
	if err := session.admitStatement(cached); err != nil {
		return err
	}
	defer execution.recordLength(cached)
	if !isRetriedWithTransaction(statement) {
		// The statement may commit the open transaction, or start a new one.
		session.forbidRetry()
		defer session.forbidRetry()
	}
	var result dml.Result
	var err error
	switch tree := statement.Tree.(type) {
	case nil:
		return execution.executeCommand(cached)
	case ast.SelectStatement:
		return execution.executeQuery(cached, tree)
	case *ast.Show:
		return execution.executeShow(tree)
	case *ast.Explain:
		return execution.executeExplain(cached, tree)
	case *ast.Execute:
		return execution.executeNamedStatement(tree)
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		if result, err = execution.executeRowWrite(cached); err == nil && execution.commitsTransaction {
			err = session.commitAfterWrite()
		}
	case *ast.DDL, *ast.AlterTable, *ast.DBDDL:
		result, err = execution.executeSchemaStatement(cached)
	case *ast.Set:
		if err = execution.executeSet(cached, tree); err == nil {
			err = session.dumps.validateForeignKeys(tree)
		}
	case *ast.Kill:
		err = execution.killSession(tree)
	default:
		err = execution.executeControl(statement)
	}
	if err != nil {
		return err
	}
	session.dumps.resumeValidation()
	return session.replies.writeResult(result)
}

// executeControl runs the statements that act on the session itself.
func (execution *execution) executeControl(statement *parse.Statement) (err error) {
	session, savepointName := execution.session, execution.template.SavepointName
	accessMode := session.getAccessMode()
	switch tree := statement.Tree.(type) {
	case *ast.Begin:
		if err = session.Begin(); err == nil {
			session.accessMode = cmp.Or(tree.TransactionCharacteristic, session.getAccessMode())
		}
	case *ast.Commit:
		err = session.Commit()
	case *ast.Rollback:
		session.hasWriteStatement = session.hasWriteStatement || session.requests.idempotency.suspension.isActive
		session.Rollback()
	case *ast.Savepoint:
		return session.addSavepoint(cmp.Or(savepointName, tree.Identifier))
	case *ast.RollbackSavepoint:
		return session.endSavepoint(cmp.Or(savepointName, tree.Identifier), true)
	case *ast.ReleaseSavepoint:
		return session.endSavepoint(cmp.Or(savepointName, tree.Identifier), false)
	case *ast.LockTables:
		return session.lockTables(tree)
	case *ast.UnlockTables:
		return session.unlockTables()
	case *ast.Use:
		return session.UseDatabase(tree.DBName.String())
	case *ast.Prepare:
		return session.prepareNamedStatement(tree)
	case *ast.Deallocate:
		_, err = session.objects.findStatement(tree.Name)
		session.objects.dropStatement(tree.Name)
	default:
		return sqlerror.NewNotSupportedError("the statement %.40q", statement.Text)
	}
	if statement.IsChained && err == nil {
		session.isExplicit, session.accessMode = true, accessMode
	}
	return err
}
