package importer

import (
	"context"
	"database/sql"
	"fmt"
	"strings"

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

// selectColumns returns the expressions that read l.columns without loss, and their destinations in texts.
func (l *loader) selectColumns(formatName func(ordinal int) string) (expressions []string, destinations []any, texts rowTexts) {
	texts = make(rowTexts, len(l.columns))
	for index, ordinal := range l.columns {
		expression := formatName(ordinal)
		switch l.schema.Columns[ordinal].Type.Kind {
		case table.TypeBit:
			expression += " + 0"
		case table.TypeFloat: // The text of a FLOAT has only six digits.
			expression += " + 0e0"
		}
		expressions, destinations = append(expressions, expression), append(destinations, &texts[index])
	}
	return expressions, destinations, texts
}

// scanTable passes each row of the table at height to visit.
func (l *loader) scanTable(ctx context.Context, height proof.Height, visit func(rowTexts)) error {
	expressions, destinations, texts := l.selectColumns(func(ordinal int) string { return parse.QuoteIdentifier(l.schema.Columns[ordinal].Name) })
	query := fmt.Sprintf("SELECT %s FROM %s AS OF %d", strings.Join(expressions, ", "), l.name, height)
	return l.scanQuery(ctx, height, query, destinations, func() { visit(l.normalizeTexts(texts)) })
}

// change is an entry of the table's change list.
type change struct {
	height         proof.Height
	position       proof.Position
	operation      history.Operation
	oldRow, newRow sql.NullString
	texts          rowTexts
}

func (l *loader) formatChangesQuery(firstHeight, lastHeight proof.Height) string {
	return fmt.Sprintf("SELECT * FROM LEDGER_CHANGES(%s, %d, %d)", parse.QuoteString(table.FormatQualifiedName(l.name.Database, l.name.Table)), firstHeight, lastHeight)
}

// hasSchemaEntries reports whether the node's change list includes schema statements. That of the second release
// has only row versions, and lacks the columns ledger_table and ledger_details.
func (l *loader) hasSchemaEntries(ctx context.Context, height proof.Height) (bool, error) {
	rows, err := l.db.QueryAfter(ctx, height, l.formatChangesQuery(height, height)+" LIMIT 0")
	if err != nil {
		return false, fmt.Errorf("read the columns of the table's change list: %w", err)
	}
	defer rows.Close()
	columns := rows.Columns()
	return columns[len(columns)-1] != "ledger_new_row", nil
}

// scanChanges passes the table's changes in a range of heights to visit, oldest first. It reports the replacement of the
// table by an empty one as OperationDropTable. Unless readsRows is set, a change has only its height, position and operation.
func (l *loader) scanChanges(ctx context.Context, firstHeight, lastHeight proof.Height, readsRows bool, visit func(*change)) error {
	// The table's columns get aliases, because their names can equal those of the other columns of LEDGER_CHANGES.
	formatAlias := func(ordinal int) string { return fmt.Sprintf("column_%d", ordinal) }
	aliases := []string{"height", "ledger_position", "ledger_time", "party", "ledger_user", "operation"}
	for ordinal, column := range l.schema.Columns {
		if !column.Hidden {
			aliases = append(aliases, formatAlias(ordinal))
		}
	}
	aliases = append(aliases, "old_row", "new_row")
	if hasSchemaEntries, err := l.hasSchemaEntries(ctx, lastHeight); err != nil {
		return err
	} else if hasSchemaEntries {
		aliases = append(aliases, "ledger_table", "details")
	}
	var current change
	expressions, destinations := []string{"height", "ledger_position", "operation"}, []any{&current.height, &current.position, &current.operation}
	if readsRows {
		columnExpressions, columnDestinations, texts := l.selectColumns(formatAlias)
		expressions = append(append(expressions, "old_row", "new_row"), columnExpressions...)
		destinations, current.texts = append(append(destinations, &current.oldRow, &current.newRow), columnDestinations...), texts
	}
	query := fmt.Sprintf("SELECT %s FROM (%s) AS changes (%s)", strings.Join(expressions, ", "), l.formatChangesQuery(firstHeight, lastHeight), strings.Join(aliases, ", "))
	var truncation *change
	err := l.scanQuery(ctx, lastHeight, query, destinations, func() {
		if truncation != nil && current.operation != history.OperationCopy {
			visit(truncation)
		}
		if truncation = nil; current.operation == history.OperationReplaceTable {
			truncation = &change{height: current.height, position: current.position, operation: history.OperationDropTable}
		}
		l.normalizeTexts(current.texts)
		visit(&current)
	})
	if truncation != nil {
		visit(truncation)
	}
	return err
}
