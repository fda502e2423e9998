package execute

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxLockedRows is the most rows that a query locks. A query that selects
// more makes no transaction wait, and only excludes NOWAIT and SKIP LOCKED.
const MaxLockedRows = 64

// maxLockAttempts bounds the waits of one query.
const maxLockAttempts = 64

// LockVisitor receives the primary key of a row to lock, which it must not retain, and the columns that the query reads.
type LockVisitor func(schema *table.Schema, key []byte, columns table.ColumnSet) error

var errTooManyLockedRows = errors.New("the query selects too many rows to lock them")

func findLockedLookup(query *plan.Query) (lookup *plan.Scan) {
	if len(query.Tables) != 1 || !query.Tables[0].IsLocked {
		return nil
	}
	plan.Walk(query.Root, func(node plan.Node, _ plan.Parts) {
		if scan, isScan := node.(*plan.Scan); isScan && len(scan.Paths) == 1 && scan.Paths[0].Index.ID == table.PrimaryIndex && scan.Paths[0].HasUniqueLookups() {
			lookup = scan
		}
	})
	dependsOnRow := func(list plan.ValueList) bool {
		return slices.ContainsFunc(list.Values, func(value *scalar.Expr) bool { return !value.IsRowIndependent() })
	}
	if lookup == nil || slices.ContainsFunc(lookup.Paths[0].Prefix, dependsOnRow) {
		return nil
	}
	return lookup
}

// HasLockOption reports whether SKIP LOCKED or NOWAIT applies to a table. Either takes effect only through LockRows.
func (program *Program) HasLockOption() bool {
	return program.query.LockMode != txn.LockOrWait && slices.ContainsFunc(program.query.Tables, func(source *plan.Table) bool { return source.IsLocked })
}

// LockRows locks the rows that FOR UPDATE applies to, for a following Run in environment. Locking them first
// lets the transaction move to the snapshot that the previous holder left.
func (program *Program) LockRows(environment *Environment) (err error) {
	if program.skippingTable != nil {
		environment.ClaimedKeys, err = program.claimRows(*environment)
		return err
	}
	transaction, request := environment.Transaction, txn.LockRequest{Mode: program.query.LockMode}
	// After a wait the query may select other rows, such as the next one of a queue.
	for range maxLockAttempts {
		rows, isComplete := program.findLockedRows(*environment)
		if len(rows) > MaxLockedRows {
			if request.Mode == txn.LockOrFail {
				return sqlerror.NewNotSupportedError("NOWAIT on more than %d rows", MaxLockedRows)
			}
			program.addPassiveLocks(transaction, rows, isComplete)
			return nil
		}
		if slices.EqualFunc(rows, request.Rows, func(left, right txn.RowAccess) bool { return bytes.Equal(left.Key, right.Key) }) {
			break
		}
		height := transaction.Height()
		request.Rows, request.Selection = rows, program.encodeSelection(environment.Parameters)
		if _, err := transaction.LockRows(environment.Statement.Cancel, request); err != nil || transaction.Height() == height {
			return err
		}
	}
	return nil
}

// addPassiveLocks takes the result of findLockedRows. Without all rows, it locks every table that FOR UPDATE applies to.
func (program *Program) addPassiveLocks(transaction *txn.Transaction, rows []txn.RowAccess, isComplete bool) {
	for _, row := range rows {
		transaction.AddPassiveLock(row, false)
	}
	for _, source := range program.query.Tables {
		if !isComplete && source.IsLocked && source.Schema != nil {
			transaction.LockTable(source.Schema.ID)
		}
	}
}

// locksScannedRows reports whether a scan of source excludes NOWAIT and SKIP LOCKED from each row that it produces.
// Such a scan stays on the statement's goroutine.
func (executor *executor) locksScannedRows(source *plan.Table) bool {
	needsLock := source.IsLocked && executor.shared.LocksInScans || source.IsShareLocked && !source.IsLocked
	return needsLock && executor.worker == nil && executor.shared.extraRowCount == 0 && executor.transaction.NeedsPassiveLocks(source.Schema.ID)
}

// encodeSelection returns txn.LockRequest.Selection. Queries that differ only in their conditions' form get the same
// value, which can make them wait for each other but changes no result.
func (program *Program) encodeSelection(parameters []scalar.Parameter) []byte {
	if _, hasLimit := program.query.Root.(*plan.Limit); !hasLimit || program.lockedLookup != nil {
		return nil
	}
	selection := []byte("selection")
	if program.query.Taint != nil {
		return selection // Other parties see its hash, which would confirm a guess of a value that is compared with a confidential one.
	}
	for _, parameter := range parameters {
		selection = parameter.Value.AppendEncoding(selection)
	}
	return selection
}

// findLockedRows returns at most txn.MaxRowLocks distinct rows, and records no read.
// Locks are advisory, so an error of the query itself is left for Run to report.
func (program *Program) findLockedRows(environment Environment) (rows []txn.RowAccess, isComplete bool) {
	keys := environment.Transaction.Keyring()
	environment.Transaction = txn.BeginReadOnly(environment.Transaction.Snapshot())
	environment.Transaction.SetKeyring(keys)
	pooled := program.acquireInstance(environment)
	pooled.statement.AddWarning = nil
	pooled.emit = func([]table.Value) error { return nil }
	type rowKey struct {
		tableID table.ID
		key     string
	}
	rowIndexes := map[rowKey]int{}
	pooled.shared.visitLockedRow = func(schema *table.Schema, key []byte, columns table.ColumnSet) error {
		if index, isVisited := rowIndexes[rowKey{schema.ID, string(key)}]; isVisited {
			rows[index].Columns |= columns
			return nil
		}
		if len(rows) == txn.MaxRowLocks {
			return errTooManyLockedRows
		}
		rowIndexes[rowKey{schema.ID, string(key)}] = len(rows)
		rows = append(rows, txn.RowAccess{Schema: schema, Key: bytes.Clone(key), Columns: columns})
		return nil
	}
	err := pooled.openTables()
	if scan := program.lockedLookup; scan != nil {
		schema := scan.Table.Schema
		err = VisitKeys(&pooled.ctx, schema, &scan.Paths[0], func(key []byte) error { return pooled.shared.visitLockedRow(schema, key, program.lockedColumns) })
	} else if err == nil {
		err = pooled.runRoot()
	}
	program.releaseInstance(pooled)
	if err != nil && !errors.Is(err, errTooManyLockedRows) {
		return nil, true
	}
	return rows, err == nil
}
