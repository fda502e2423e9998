package importer

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// importState is an import's keys and the prefix of the file that has committed under them.
type importState struct {
	keys keySeries
	// first and last are the outermost receipts that were found. They are zero if nothing has committed.
	first, last client.Receipt
	// rowCount and lastLine describe the committed rows.
	rowCount, lastLine int
}

// chooseImport returns the earlier import that this run continues, or a new one. It follows two rules:
//
//   - A row is skipped only if a receipt covers it and the table holds its values.
//   - A row without a unique key is sent only if the table has no equal row that the receipts do not account for.
//
// Where a rule is violated or cannot be checked, it fails.
func (l *loader) chooseImport(ctx context.Context) (importState, error) {
	if l.options.UpdatesExisting {
		// Repeating an update is harmless, and skipping one is not: the rows may have changed since.
		return importState{keys: keySeries{l.source, rand.Text()}}, nil
	}
	// A concurrent run of the same file commits either above startHeight or before its keys are looked up.
	var startHeight proof.Height
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) error { // Unlike l.db.QueryRow, it waits until the node is current.
		return transaction.QueryRow(ctx, "SELECT LEDGER_HEIGHT()").Scan(&startHeight)
	})
	if err != nil {
		return importState{}, err
	}
	importCount, earlier, err := l.findImports(ctx, l.source)
	fresh := importState{keys: keySeries{l.source, strconv.Itoa(importCount)}}
	if err != nil || l.options.Restarts {
		return fresh, err
	} else if isNew, err := l.isCertainlyNew(ctx, earlier); isNew || err != nil {
		return fresh, err
	}
	// An import under an older definition than that of earlier is not the newest one. Those heights may be pruned.
	bindings, err := l.listBindings(ctx, max(earlier.first.Height, 1)-1, startHeight)
	if err != nil {
		return fresh, err
	}
	earlier, err = l.findNewestImport(ctx, earlier, bindings[1:])
	if err == nil && earlier.rowCount == 0 && l.hasKeylessRow && l.options.SkipsComparison { // Only the keys can prevent duplicates.
		earlier, err = l.findRevertedImport(ctx, bindings, startHeight)
	}
	if err != nil {
		return fresh, err
	} else if earlier.rowCount == 0 {
		earlier = fresh
	}
	if earlier.rowCount == 0 && !l.hasKeylessRow {
		return fresh, nil
	} else if l.options.SkipsComparison {
		l.report.addNote("The file was not compared with the table's rows")
		return earlier, nil
	}
	startsOver, err := l.compareWithTable(ctx, earlier, bindings, max(startHeight, earlier.last.Height))
	if sqlclient.GetErrorNumber(err) == accessDeniedNumber {
		return fresh, describeDeniedComparison(earlier, err)
	} else if startsOver {
		return fresh, err
	}
	return earlier, err
}

// findNewestImport returns the newest among newest and the imports under bindings.
func (l *loader) findNewestImport(ctx context.Context, newest importState, bindings []*source) (importState, error) {
	for _, binding := range bindings {
		_, candidate, err := l.findImports(ctx, binding)
		if err != nil {
			return newest, err
		} else if candidate.first.Position > newest.first.Position || candidate.first.Position == newest.first.Position && candidate.rowCount > newest.rowCount {
			newest = candidate
		}
	}
	return newest, nil
}

// findRevertedImport returns the newest import under a definition up to height that bindings lacks. It finds none without the SELECT privilege.
func (l *loader) findRevertedImport(ctx context.Context, bindings []*source, height proof.Height) (importState, error) {
	var allBindings []*source
	hasSchemaEntries, err := l.hasSchemaEntries(ctx, height)
	if err == nil {
		allBindings, err = l.appendRevertedBindings(ctx, bindings, 0, height, hasSchemaEntries)
	}
	if sqlclient.GetErrorNumber(err) == accessDeniedNumber {
		return importState{}, nil
	} else if err != nil {
		return importState{}, err
	}
	return l.findNewestImport(ctx, importState{}, allBindings[len(bindings):])
}

// isCertainlyNew reports whether the table is empty, or lacks the first key of a file that has no receipts and no row without a key.
func (l *loader) isCertainlyNew(ctx context.Context, earlier importState) (bool, error) {
	var rowCount int
	query := "SELECT TABLE_ROWS FROM information_schema.TABLES WHERE TABLE_SCHEMA = " + parse.QuoteString(l.name.Database) + " AND TABLE_NAME = " + parse.QuoteString(l.name.Table)
	tableCount := 0 // The comparison of names may match several tables.
	err := l.scanQuery(ctx, earlier.last.Height, query, []any{&rowCount}, func() { tableCount++ })
	if isEmpty := tableCount == 1 && rowCount == 0; isEmpty || err != nil || l.hasKeylessRow || earlier.rowCount > 0 {
		return isEmpty, err
	}
	hasFirstKey := false
	err = l.scanQuery(ctx, 0, "SELECT 1 FROM "+l.name.String()+" WHERE "+l.formatFirstKeyCondition(), []any{new(int)}, func() { hasFirstKey = true })
	if sqlclient.GetErrorNumber(err) == accessDeniedNumber {
		return false, nil
	}
	return !hasFirstKey, err
}

// findImports returns the number of imports that began with the first rows of keySource, and the newest one.
func (l *loader) findImports(ctx context.Context, keySource *source) (importCount int, newest importState, _ error) {
	err := l.scanChunks(ctx, keySource, func(rows *chunk) error {
		for newest.rowCount == 0 {
			keys := keySeries{keySource, strconv.Itoa(importCount)}
			if receipt, _, err := l.findTransaction(ctx, keys, rows, 0); err != nil {
				return err
			} else if receipt != nil {
				newest.keys, newest.first = keys, *receipt
				importCount++
			} else if importCount == 0 {
				return io.EOF
			} else {
				break
			}
		}
		for start := 0; start < len(rows.lines); {
			receipt, end, err := l.findTransaction(ctx, newest.keys, rows, start)
			if err != nil {
				return err
			} else if receipt == nil {
				return io.EOF
			}
			newest.last, newest.rowCount, newest.lastLine = *receipt, newest.rowCount+end-start, rows.lines[end-1]
			start = end
		}
		return nil
	})
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a lost connection.
		err = nil
	}
	return importCount, newest, err
}

// findTransaction returns a receipt that covers the rows [start, end) of rows, or nil if row start has not committed.
func (l *loader) findTransaction(ctx context.Context, keys keySeries, rows *chunk, start int) (_ *client.Receipt, end int, _ error) {
	for _, candidate := range keys.listCandidates(rows, start) {
		if receipt, err := l.db.FindReceipt(ctx, candidate.key); receipt != nil || err != nil {
			return receipt, candidate.end, err
		}
	}
	return nil, start, nil
}

// formatFirstKeyCondition matches a unique key of the file's first row, which must have one.
func (s *source) formatFirstKeyCondition() string {
	var comparisons []string
	index := s.uniqueIndexes[slices.IndexFunc(s.uniqueIndexes, func(index *table.Index) bool { return hasKey(s.firstRow, index) })]
	for _, ordinal := range index.Ordinals() {
		column, value := &s.schema.Columns[ordinal], s.firstRow[ordinal]
		literal := string(appendLiteral(nil, column, value))
		if value.IsFloat() { // A FLOAT is compared as a DOUBLE.
			literal = strconv.FormatFloat(value.Float64(), 'e', -1, 64)
		}
		comparisons = append(comparisons, parse.QuoteIdentifier(column.Name)+" = "+literal)
	}
	return strings.Join(comparisons, " AND ")
}

func hasKey(row []table.Value, index *table.Index) bool {
	return !slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return row[ordinal].IsNull() })
}
