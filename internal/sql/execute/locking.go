package execute

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxLockedRows is the most rows that a query locks, unless it names them by primary key. A query that selects
// more locks none, and relies on validation at commit like any other read.
const MaxLockedRows = 64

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

// VisitLockedRows calls visit for the rows that FOR UPDATE applies to, without recording any read. Locking them before
// Run lets the transaction move to the snapshot that the previous holder left. Their order is fixed, so that two queries
// do not wait for each other. Locks are advisory, so an error of the query itself is left for Run to report.
func (program *Program) VisitLockedRows(environment Environment, visit LockVisitor) (visitErr error) {
	environment.Transaction = txn.BeginReadOnly(environment.Transaction.Snapshot())
	pooled := program.acquireInstance(environment)
	pooled.statement.AddWarning = nil
	if scan := program.lockedLookup; scan != nil {
		schema := scan.Table.Schema
		_ = VisitKeys(&pooled.ctx, schema, &scan.Paths[0], func(key []byte) error {
			visitErr = visit(schema, key, program.lockedColumns)
			return visitErr
		})
	} else {
		rows := pooled.findLockedRows()
		for index := 0; index < len(rows) && visitErr == nil; index++ {
			visitErr = visit(rows[index].schema, rows[index].key, rows[index].columns)
		}
	}
	program.releaseInstance(pooled)
	return visitErr
}

type lockedRow struct {
	schema  *table.Schema
	key     []byte
	columns table.ColumnSet
}

// findLockedRows runs the query. It returns no rows if that fails.
func (pooled *instance) findLockedRows() (rows []lockedRow) {
	pooled.emit = func([]table.Value) error { return nil }
	pooled.shared.visitLockedRow = func(schema *table.Schema, key []byte, columns table.ColumnSet) error {
		if len(rows) == MaxLockedRows {
			return errTooManyLockedRows
		}
		rows = append(rows, lockedRow{schema, bytes.Clone(key), columns})
		return nil
	}
	if pooled.openTables() != nil || pooled.runRoot() != nil {
		return nil
	}
	slices.SortFunc(rows, func(left, right lockedRow) int {
		return cmp.Or(cmp.Compare(left.schema.ID, right.schema.ID), bytes.Compare(left.key, right.key))
	})
	return rows
}
