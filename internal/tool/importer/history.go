package importer

import (
	"context"
	"database/sql"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// scanQuery calls visit after reading each row of query into destinations.
func (l *loader) scanQuery(ctx context.Context, minHeight proof.Height, query string, destinations []any, visit func()) error {
	rows, err := l.db.QueryAfter(ctx, minHeight, query)
	if err != nil {
		return fmt.Errorf("look for the rows of an earlier import: %w", err)
	}
	defer rows.Close()
	if rows.IsStale {
		return fmt.Errorf("the node is stale at height %d; use another node", rows.Height)
	}
	for rows.Next() {
		if err := rows.Scan(destinations...); err != nil {
			return err
		}
		visit()
	}
	return rows.Err()
}

// hasRows reports whether a row of the table satisfies condition.
func (l *loader) hasRows(ctx context.Context, minHeight proof.Height, condition string) (exists bool, err error) {
	err = l.scanQuery(ctx, minHeight, fmt.Sprintf("SELECT 1 FROM %s WHERE %s LIMIT 1", l.name, condition), []any{new(int)}, func() { exists = true })
	return exists, err
}

// formatChanges returns the table expression for the table's changes from firstHeight on, oldest first.
func (l *loader) formatChanges(firstHeight proof.Height) string {
	return fmt.Sprintf("LEDGER_CHANGES(%s, %d)", parse.QuoteString(l.name.Database+"."+l.name.Table), firstHeight)
}

// scanChanges is scanQuery for a query that reads ledger_operation into *operation, which is one of destinations.
// It reports an ALTER TABLE that copies the rows as OperationAlterTable, and TRUNCATE as OperationDropTable.
func (l *loader) scanChanges(ctx context.Context, minHeight proof.Height, query string, destinations []any, operation *history.Operation, visit func(history.Operation)) error {
	isReplaced := false
	err := l.scanQuery(ctx, minHeight, query, destinations, func() {
		if isReplaced && *operation == history.OperationCopy {
			visit(history.OperationAlterTable)
		} else if isReplaced {
			visit(history.OperationDropTable)
		}
		isReplaced = *operation == history.OperationReplaceTable
		visit(*operation)
	})
	if isReplaced {
		visit(history.OperationDropTable)
	}
	return err
}

// findTransactionEnd returns the index after the last row that committed under the key of rows.
func (l *loader) findTransactionEnd(ctx context.Context, rows rowRange, receipt *client.Receipt) (int, error) {
	if !rows.isPartial() {
		return rows.end, nil
	}
	var rowCount int
	query := fmt.Sprintf("SELECT COUNT(*) FROM %s WHERE ledger_height <= %d AND ledger_position = %d AND ledger_operation = 'insert'", l.formatChanges(receipt.Height), receipt.Height, receipt.Position)
	err := l.scanQuery(ctx, receipt.Height, query, []any{&rowCount}, func() {})
	if maxCount := len(rows.lines) - rows.start; err == nil && (rowCount == 0 || rowCount > maxCount) {
		err = fmt.Errorf("the table's history has %d rows for this import's transaction at position %d, expected 1 to %d", rowCount, receipt.Position, maxCount)
	}
	return rows.start + rowCount, err
}

// alteration is a committed ALTER TABLE or TRUNCATE.
type alteration struct {
	height   proof.Height
	position proof.Position
	details  string
}

// replacesColumn reports whether a new column may have the name or ordinal of a dropped one.
func (altered alteration) replacesColumn() bool {
	return strings.Contains(altered.details, "dropped column ") && strings.Contains(altered.details, "added column ")
}

func (l *loader) listAlterations(ctx context.Context, firstHeight proof.Height) (alterations []alteration, err error) {
	var current alteration
	query := "SELECT ledger_height, ledger_position, ledger_details FROM " + l.formatChanges(firstHeight) + " WHERE ledger_operation IN ('alter_table', 'replace_table')"
	err = l.scanQuery(ctx, firstHeight, query, []any{&current.height, &current.position, &current.details}, func() { alterations = append(alterations, current) })
	return alterations, err
}

// readSchemaAt returns nil if no table had the name at height.
func (l *loader) readSchemaAt(ctx context.Context, height proof.Height) (*table.Schema, error) {
	var definition string
	err := l.scanQuery(ctx, height, fmt.Sprintf("SHOW CREATE TABLE %s AS OF %d", l.name, height), []any{new(string), &definition}, func() {})
	if sqlclient.GetErrorNumber(err) == unknownTableNumber {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ddl.ParseColumnsAndKeys(definition)
}

// countStoredRows follows the rows of earlier through the table's history, and returns how many are certainly still in the table.
// An updated row counts as stored.
func (l *loader) countStoredRows(ctx context.Context, earlier importState) (storedCount int, _ error) {
	isImported := map[proof.Position]bool{}
	for _, receipt := range earlier.receipts {
		isImported[receipt.Position] = true
	}
	var position proof.Position
	var operation history.Operation
	var oldRow, newRow sql.NullString
	// rowCounts is indexed by the hash of a row's newest version. An ALTER TABLE can change that without an update.
	rowCounts, seed, isAltered := map[uint64]int{}, maphash.MakeSeed(), false
	query := "SELECT ledger_position, ledger_operation, ledger_old_row, ledger_new_row FROM " + l.formatChanges(earlier.getFirstHeight())
	err := l.scanChanges(ctx, earlier.getLastHeight(), query, []any{&position, &operation, &oldRow, &newRow}, &operation, func(operation history.Operation) {
		switch oldHash, newHash := maphash.String(seed, oldRow.String), maphash.String(seed, newRow.String); {
		case operation == history.OperationInsert && isImported[position]:
			rowCounts[newHash]++
			storedCount++
		case operation == history.OperationUpdate && rowCounts[oldHash] > 0:
			rowCounts[oldHash]--
			rowCounts[newHash]++
		case operation == history.OperationDelete && (rowCounts[oldHash] > 0 || isAltered):
			rowCounts[oldHash]--
			storedCount = max(storedCount-1, 0)
		case operation == history.OperationAlterTable:
			isAltered = isAltered || storedCount > 0
		case operation == history.OperationRenameTable || operation == history.OperationDropTable:
			clear(rowCounts)
			storedCount = 0
		}
	})
	return storedCount, err
}
