package execute

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SKIP LOCKED offers the scheduler this many rows beyond its LIMIT, and 16 times as many again if too few are free.
const (
	minExtraCandidates = 64
	maxExtraCandidates = 16384
)

// errClaimedRowsListed ends a scan early.
var errClaimedRowsListed = errors.New("the query has listed the claimed rows")

// findSkippingTable returns the table that SKIP LOCKED applies to, or nil.
func findSkippingTable(query *plan.Query) *plan.Table {
	if index := slices.IndexFunc(query.Tables, func(source *plan.Table) bool { return source.IsLocked }); index >= 0 && query.LockMode == txn.LockOrSkip {
		return query.Tables[index]
	}
	return nil
}

// supportsSkipping reports whether each row of the result is one row of the only locked table.
func (program *Program) supportsSkipping() bool {
	isSupported := !slices.ContainsFunc(program.query.Tables, func(source *plan.Table) bool { return source.IsLocked && source != program.skippingTable })
	allowsLimit := !program.query.LocksLimitedTable
	plan.Walk(program.query.Root, func(node plan.Node, _ plan.Parts) {
		switch node := node.(type) {
		case *plan.Project:
		case *plan.Filter, *plan.Sort:
			allowsLimit = false
		case *plan.Limit:
			isSupported, allowsLimit = isSupported && allowsLimit, false
		case *plan.Scan:
			isSupported = isSupported && node.Table == program.skippingTable
		default:
			isSupported = false
		}
	})
	return isSupported
}

// claimRows locks the first free rows of the result, and returns their primary keys.
func (program *Program) claimRows(environment Environment) (map[string]bool, error) {
	if !program.supportsSkipping() {
		return nil, sqlerror.NewNotSupportedError("SKIP LOCKED in a subquery, or with a join, grouping, DISTINCT or a window function")
	}
	transaction, keys := environment.Transaction, map[string]bool{}
	extraCount, claimedCount := minExtraCandidates, 0
	for range maxLockAttempts {
		request, err := program.listCandidates(environment, extraCount, nil)
		if err != nil {
			return nil, err
		}
		hasAllCandidates := len(request.Rows)-extraCount < request.Count || extraCount == maxExtraCandidates
		request.Rows = slices.DeleteFunc(request.Rows, func(row txn.RowAccess) bool { return keys[string(row.Key)] })
		request.Count = max(request.Count-claimedCount, 0)
		height := transaction.Height()
		locked, err := transaction.LockRows(environment.Statement.Cancel, request)
		if err != nil {
			return nil, err
		}
		for _, row := range locked {
			keys[string(row.Key)] = true
		}
		claimedCount += len(locked)
		expectedCount := claimedCount
		// A write during the wait can have removed a claimed row from the result.
		if claimedCount > 0 && transaction.Height() != height {
			remaining, err := program.listCandidates(environment, extraCount, keys)
			if err != nil {
				return nil, err
			}
			claimedCount = len(remaining.Rows)
		}
		if len(locked) < request.Count && !hasAllCandidates {
			extraCount *= 16
		} else if claimedCount >= expectedCount {
			break
		}
	}
	return keys, nil
}

// listCandidates runs the query with extraCount added to its LIMIT. Unless claimedKeys is nil, it lists only those rows.
func (program *Program) listCandidates(environment Environment, extraCount int, claimedKeys map[string]bool) (txn.LockRequest, error) {
	const candidateSize = 64
	request, source := txn.LockRequest{Mode: txn.LockOrSkip, Count: noRowLimit}, program.skippingTable
	environment.ClaimedKeys = claimedKeys
	pooled := program.acquireInstance(environment)
	plan.Walk(program.query.Root, func(node plan.Node, _ plan.Parts) {
		pooled.shared.candidateNodes = append(pooled.shared.candidateNodes, node)
		if limit, isLimit := node.(*plan.Limit); isLimit {
			_, request.Count = pooled.evaluateRowRange(limit, limit.RowRange)
		}
	})
	pooled.shared.extraRowCount = extraCount
	pooled.emit = func([]table.Value) error {
		key := bytes.Clone(pooled.ctx.Row[source.KeySlot].Bytes())
		request.Rows = append(request.Rows, txn.RowAccess{Schema: source.Schema, Key: key, Columns: table.AllColumns})
		if claimedKeys != nil && len(request.Rows) == min(len(claimedKeys), request.Count) {
			return errClaimedRowsListed
		}
		return pooled.statementAccount.charge(candidateSize + len(key))
	}
	err := pooled.openTables()
	if err == nil {
		err = pooled.runRoot()
	}
	program.releaseInstance(pooled)
	if errors.Is(err, errClaimedRowsListed) {
		err = nil
	}
	return request, err
}

// isClaimingRows is false unless the statement has called Program.LockRows.
func (scan *scanOperator) isClaimingRows() bool {
	return scan.node.Table == scan.program.skippingTable && (scan.shared.extraRowCount > 0 || scan.shared.ClaimedKeys != nil)
}

// admitClaimedRow filters the rows of the skipping table. Its scans record nothing, because the rows that they
// pass over are being changed by their holders. So this records the read of each row that remains.
func (scan *scanOperator) admitClaimedRow(key []byte) (bool, error) {
	if isListingCandidates := scan.shared.extraRowCount > 0; isListingCandidates {
		return scan.shared.ClaimedKeys == nil || scan.shared.ClaimedKeys[string(key)], nil
	}
	if !scan.shared.ClaimedKeys[string(key)] {
		return false, nil
	}
	_, err := scan.reader.Get(scan.schema, key, scan.filter.columns|scan.index.ColumnSet())
	return err == nil, err
}
