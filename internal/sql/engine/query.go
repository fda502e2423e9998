package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxLockedRows is the most rows that SELECT ... FOR UPDATE locks. A query that reads
// more locks none, and relies on validation at commit like any other read.
const MaxLockedRows = 64

func (session *Session) executeQuery(tree ast.Statement, locksRows bool) error {
	var columns []wire.Column
	_, err := session.runInLibrary(false, func(library *librarySession) error {
		library.appliesSelectLimit = true
		if locksRows && !session.transaction.IsReadOnly() {
			if err := library.lockRows(tree); err != nil {
				return err
			}
		}
		root, err := library.PlanQuery(tree)
		if err != nil {
			return err
		}
		if columns = library.describeColumns(root); columns == nil {
			return library.RunPlan(root, func(sql.Row) error { return nil })
		}
		return library.sendRows(tree, root, columns)
	})
	if err != nil {
		return err
	} else if columns == nil {
		return session.WriteResult(dml.Result{})
	}
	session.EndResultSet(session.queryInfo.FoundRows.Load())
	return nil
}

// describeColumns returns nil for SELECT ... INTO.
func (library *librarySession) describeColumns(root sql.Node) (columns []wire.Column) {
	if schema := override.GetResultSchema(library.ctx, root); !types.IsOkResultSchema(schema) {
		for _, column := range schema {
			columns = append(columns, sqltype.DescribeColumn(library.ctx, column))
		}
	}
	// The library does not track which columns an outer join can make NULL.
	transform.InspectWithOpaque(library.ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if join, isJoin := node.(*plan.JoinNode); isJoin && (join.Op.IsLeftOuter() || join.Op.IsRightOuter() || join.Op.IsFullOuter()) {
			for index := range columns {
				columns[index].Flags &^= wire.FlagNotNull
			}
		}
		return true
	})
	return columns
}

func (library *librarySession) sendRows(tree ast.Statement, root sql.Node, columns []wire.Column) error {
	schema, conn := override.GetResultSchema(library.ctx, root), library.conn
	library.BeginResultSet(columns)
	var rowCount int64
	err := library.RunPlan(root, func(row sql.Row) (err error) {
		rowCount++
		conn.BeginRow()
		for index, column := range schema {
			if library.scratch, err = sqltype.AppendLibraryValue(library.ctx, conn, library.scratch, column.Type, row[index]); err != nil {
				return err
			}
		}
		return conn.EndRow()
	})
	if query, isSelect := tree.(*ast.Select); !isSelect || !query.QueryOpts.SQLCalcFoundRows || query.Limit == nil {
		library.queryInfo.FoundRows.Store(rowCount)
	}
	return err
}

var errTooManyLockedRows = errors.New("the query reads too many rows to lock them")

type lockedRow struct {
	schema *table.Schema
	key    []byte
}

// lockRows locks the rows of SELECT ... FOR UPDATE before the query reads them, so
// that the transaction can move to the snapshot that the previous holder left. The
// order of the locks is fixed, so that two such queries do not wait for each other.
func (library *librarySession) lockRows(tree ast.Statement) error {
	rows, err := library.findRowsToLock(tree)
	if err != nil {
		return library.ctx.Err() // Locks are advisory, and the query itself reports any other error.
	}
	slices.SortFunc(rows, func(left, right lockedRow) int {
		return cmp.Or(cmp.Compare(left.schema.ID, right.schema.ID), bytes.Compare(left.key, right.key))
	})
	for _, row := range rows {
		if err := library.transaction.LockRow(library.ctx, row.schema, row.key); err != nil {
			return err
		}
	}
	return nil
}

// findRowsToLock runs the query on the snapshot without recording its reads.
func (library *librarySession) findRowsToLock(tree ast.Statement) (rows []lockedRow, err error) {
	transaction := library.transaction
	defer func() {
		err = cmp.Or(err, library.cursors.CloseAll(library.ctx))
		library.transaction, library.cursors.OnRow, library.warnings = transaction, nil, nil
	}()
	library.transaction = txn.BeginReadOnly(transaction.Snapshot())
	library.cursors.OnRow = func(schema *table.Schema, key []byte) error {
		if rows = append(rows, lockedRow{schema: schema, key: key}); len(rows) > MaxLockedRows {
			return errTooManyLockedRows
		}
		return nil
	}
	root, err := library.PlanQuery(tree)
	if err == nil {
		err = library.RunPlan(root, func(sql.Row) error { return nil })
	}
	return rows, err
}

// Describe returns the result columns of a statement that is being prepared, or nil
// if they are not known before it runs. It starts no transaction.
func (session *Session) Describe(statement *Statement) (columns []wire.Column, err error) {
	if _, isQuery := statement.parsed.Tree.(ast.SelectStatement); !isQuery {
		return nil, nil
	}
	if _, err := session.beginRead(); err != nil {
		return nil, err
	}
	library, transaction := session.getLibrary(), session.transaction
	defer func() { session.transaction, library.current = transaction, nil }()
	session.transaction, library.current = txn.BeginReadOnly(session.engine.node.Store().Snapshot()), statement.parsed
	err = library.runWithContext(session.Context(), func(*librarySession) error {
		bound, _, err := library.bindStatement(statement.parsed.Tree)
		if err == nil {
			columns = library.describeColumns(bound)
		}
		return err
	})
	if errors.Is(err, ledgerdb.ErrUnboundArgument) {
		return nil, nil
	}
	return columns, err
}
