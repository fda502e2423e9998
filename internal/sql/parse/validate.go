package parse

import (
	"context"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// validateTree enforces the limits on the tree, refuses unsupported clauses, and
// sets the flags that depend on clauses at any depth.
func (statement *Statement) validateTree(ctx context.Context) error {
	depth := 0
	tableCounts := make([]int, 1, 4) // for the statement and each enclosing SELECT
	return Walk(&statement.Tree, Visitor{
		Enter: func(node ast.SQLNode) error {
			depth++
			if len(statement.Text) > maxUninterruptedLength && ctx.Err() != nil {
				return ctx.Err()
			} else if depth > MaxExpressionDepth {
				return sqlerror.NewError(sqlerror.CodeNestingTooDeep, "An expression is nested more than %d deep", MaxExpressionDepth)
			}
			switch node.(type) {
			case *ast.Select:
				tableCounts = append(tableCounts, 0)
				if len(tableCounts) > MaxSelectDepth+1 {
					return sqlerror.NewError(sqlerror.CodeNestingTooDeep, "SELECT is nested more than %d deep", MaxSelectDepth)
				}
			case *ast.CommonTableExpr: // It contains an AliasedTableExpr that is not joined.
				tableCounts[len(tableCounts)-1]--
			case *ast.AliasedTableExpr:
				tableCounts[len(tableCounts)-1]++
				if tableCounts[len(tableCounts)-1] > MaxJoinTableCount {
					return sqlerror.NewError(sqlerror.CodeTooManyTables, "A join has more than %d tables", MaxJoinTableCount)
				}
			}
			return statement.validateNode(node)
		},
		Leave: func(node ast.SQLNode) ast.SQLNode {
			depth--
			if _, isSelect := node.(*ast.Select); isSelect {
				tableCounts = tableCounts[:len(tableCounts)-1]
			}
			return node
		},
	})
}

func (statement *Statement) validateNode(node ast.SQLNode) error {
	switch node := node.(type) {
	case *ast.Select:
		return statement.validateLock(node.Lock)
	case *ast.SetOp:
		return statement.validateLock(node.Lock)
	case *ast.Into:
		if len(node.Variables) == 0 {
			return sqlerror.NewNotSupportedError("INTO OUTFILE and INTO DUMPFILE: statements cannot access the server's files")
		}
	case *ast.Load:
		if !node.Local {
			return sqlerror.NewNotSupportedError("LOAD DATA without LOCAL: statements cannot access the server's files")
		}
		return refusePartitions(node.Partition)
	case *ast.FuncExpr:
		switch name := strings.ToUpper(node.Name.String()); name {
		case "LOAD_FILE":
			return sqlerror.NewNotSupportedError("LOAD_FILE: statements cannot access the server's files")
		}
	case *ast.MatchExpr:
		return sqlerror.NewNotSupportedError("MATCH ... AGAINST")
	case *ast.AliasedTableExpr:
		if node.AsOf != nil && node.AsOf.Time == nil {
			return sqlerror.NewNotSupportedError("ranges in FOR SYSTEM_TIME; use LEDGER_CHANGES")
		}
		statement.ReadsHistory = statement.ReadsHistory || node.AsOf != nil
		return refusePartitions(node.Partitions)
	case *ast.Insert:
		return refusePartitions(node.Partitions)
	case *ast.Delete:
		return refusePartitions(node.Partitions)
	case *ast.PartitionSpec:
		return sqlerror.NewNotSupportedError("partitions")
	}
	return nil
}

func refusePartitions(partitions ast.Partitions) error {
	if len(partitions) > 0 {
		return sqlerror.NewNotSupportedError("partitions")
	}
	return nil
}

// validateLock refuses the options of a shared lock, which never waits.
func (statement *Statement) validateLock(lock *ast.Lock) error {
	switch {
	case lock == nil:
	case strings.HasPrefix(lock.Type, ast.ForUpdateStr):
		statement.LocksRows = true
	case strings.HasSuffix(lock.Type, " skip locked"), strings.HasSuffix(lock.Type, " nowait"):
		return sqlerror.NewNotSupportedError("SKIP LOCKED or NOWAIT with a shared lock")
	}
	return nil
}
