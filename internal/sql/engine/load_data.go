package engine

import (
	"cmp"
	"errors"
	"io"
	"sync"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

const largeFileAdvice = "; LOAD DATA is one transaction, so use `vinterdb import` for a file of this size"

// executeLoadData keeps the file in memory, because the client sends it only once and the
// statement runs again after a conflict.
func (session *Session) executeLoadData(tree *ast.Load) (result dml.Result, err error) {
	readFile := sync.OnceValues(func() ([]byte, error) { return session.readLocalFile(tree.Infile) })
	_, err = session.runInLibrary(true, func(library *librarySession) (err error) {
		result, err = dml.ExecuteLoad(library.ctx, tree, readFile, func() error { return library.strictErr })
		return err
	})
	if failure, hasLine := errors.AsType[*dml.LineError](err); hasLine {
		cause, advice := buildClientError(failure.Err), ""
		if cause.Code == wire.CodeTransactionTooLarge {
			advice = largeFileAdvice
		}
		return result, wire.NewError(cause.Code, "%s at line %d%s", cause.Message, failure.Line, advice)
	}
	return result, err
}

func (session *Session) readLocalFile(name string) ([]byte, error) {
	file, err := session.conn.RequestLocalFile(name)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, MaxPacketSize+1))
	if err = cmp.Or(err, file.Close()); err == nil && len(content) > MaxPacketSize {
		return nil, wire.NewError(wire.CodeTransactionTooLarge, "The file exceeds %d bytes%s", MaxPacketSize, largeFileAdvice)
	}
	return content, err
}
