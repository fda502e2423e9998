package engine

import (
	"cmp"
	"errors"
	"io"
	"sync"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

const largeFileAdvice = "; LOAD DATA is one transaction, so use `vinterdb import` for a file of this size"

// executeLoadData keeps the file in memory, because the client sends it only once and the
// statement runs again after a conflict.
func (execution *execution) executeLoadData(cached *statement, tree *ast.Load) (result dml.Result, err error) {
	session := execution.session
	readFile := sync.OnceValues(func() ([]byte, error) { return session.readLocalFile(tree.Infile) })
	var file []byte
	if session.requests.idempotency.key != "" && bool(tree.Local) {
		if file, err = readFile(); err != nil {
			switch clienterror.Build(err).Code {
			case sqlerror.CodeLocalFileDisabled, sqlerror.CodeTransactionTooLarge:
				return result, session.requests.settleRefusal(execution.text, err)
			}
			return result, err // After an overload or a lost connection, a fence could abort the client's retry.
		}
	}
	result, err = execution.executeRequest(cached, file, func() (dml.Result, error) { return execution.loadFile(tree, execution.runSharedWrite, readFile) })
	session.statement.hasCommit = false // The protocol allows no result set after a file, so there is no receipt row.
	return result, err
}

// planLoad first declares the variables that receive fields, because their types are part of the plan.
func (execution *execution) planLoad(tree *ast.Load) (*dml.Loader, error) {
	session := execution.session
	for _, column := range tree.Columns {
		if name, isVariable := parse.GetLoadTarget(column); isVariable {
			if err := session.SetUserVariable(name, table.Value{}, &dml.FieldType); err != nil {
				return nil, err
			}
		}
	}
	planner := execution.newPlanner(session.database)
	loader, err := planUntilStable(planner, func() (*dml.Loader, error) { return planner.newWritePlanner().PlanLoad(tree) })
	if err != nil {
		return nil, err
	}
	return loader, planner.hideLookups()
}

func (execution *execution) runSharedWrite(write func() error) error {
	_, err := execution.runInTransaction(true, write)
	return err
}

// loadFile passes each attempt to runWrite, which is runSharedWrite or runTemporaryWrite.
func (execution *execution) loadFile(tree *ast.Load, runWrite func(func() error) error, readFile func() ([]byte, error)) (result dml.Result, err error) {
	err = runWrite(func() error {
		loader, err := execution.planLoad(tree)
		if err != nil {
			return err
		}
		return loader.LoadFile(execution.beginWrite(), readFile)
	})
	result = execution.write.Result
	if failure, hasLine := errors.AsType[*dml.LineError](err); hasLine {
		cause, advice := clienterror.Build(failure.Err), ""
		if cause.Code == sqlerror.CodeTransactionTooLarge {
			advice = largeFileAdvice
		}
		return result, sqlerror.NewError(cause.Code, "%s at line %d%s", cause.Message, failure.Line, advice)
	}
	return result, err
}

func (client *clientContext) readLocalFile(name string) ([]byte, error) {
	file, err := client.conn.RequestLocalFile(name)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, MaxPacketSize+1))
	closeErr := file.Close()
	err = cmp.Or(err, closeErr)
	if err == nil && len(content) > MaxPacketSize {
		return nil, sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "The file exceeds %d bytes%s", MaxPacketSize, largeFileAdvice)
	}
	return content, err
}
