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
	// receipts are in file order, which is also the order of their positions.
	receipts []*client.Receipt
	// rowCount and lastLine describe the committed rows.
	rowCount, lastLine int
}

// chooseImport returns the earlier import that this run continues, or a new one.
func (l *loader) chooseImport(ctx context.Context) (importState, error) {
	if l.options.UpdatesExisting {
		// Repeating an update is harmless, and skipping one is not: the rows may have changed since.
		return importState{keys: keySeries{l.source, rand.Text()}}, nil
	}
	// A concurrent run of the same file commits either above startHeight or before its keys are looked up.
	var startHeight proof.Height
	if err := l.db.QueryRow(ctx, "SELECT LEDGER_HEIGHT()").Scan(&startHeight); err != nil {
		return importState{}, err
	}
	importCount, earlier, err := l.findImports(ctx, l.source)
	fresh := importState{keys: keySeries{l.source, strconv.Itoa(importCount)}}
	if err != nil || l.options.Restarts {
		return fresh, err
	}
	mayHaveRows, err := l.hasRows(ctx, earlier.getLastHeight(), l.formatFirstRowCondition())
	if importCount == 0 && sqlclient.GetErrorNumber(err) == accessDeniedNumber {
		l.lacksSelectPrivilege = l.hasKeylessRow
		return fresh, nil
	} else if err != nil || !mayHaveRows && (importCount == 0 || l.hasKeylessRow) {
		return fresh, err
	}
	earlier, hasSameColumns, err := l.findNewestImport(ctx, earlier)
	if err != nil {
		return fresh, err
	} else if len(earlier.receipts) == 0 {
		return fresh, l.checkOverlap(ctx, fresh, startHeight)
	}
	storedCount, err := l.countStoredRows(ctx, earlier)
	switch {
	case err != nil:
		return fresh, err
	case storedCount == earlier.rowCount && hasSameColumns:
		return earlier, l.checkOverlap(ctx, earlier, startHeight)
	case storedCount == 0 && !mayHaveRows: // A unique key would reject any duplicate.
		return fresh, nil
	}
	return fresh, newContentError("the rows up to line %d were imported from position %d on, but some may since have been changed or removed; "+
		"pass --restart to import all rows again, pass --update to overwrite the rows with the same keys, or remove the imported rows from the file", earlier.lastLine, earlier.receipts[0].Position)
}

// getFirstHeight returns 0 if nothing has committed.
func (state importState) getFirstHeight() proof.Height {
	if len(state.receipts) == 0 {
		return 0
	}
	return state.receipts[0].Height
}

// getLastHeight returns 0 if nothing has committed.
func (state importState) getLastHeight() proof.Height {
	if len(state.receipts) == 0 {
		return 0
	}
	return state.receipts[len(state.receipts)-1].Height
}

// findNewestImport returns newest, or a later import of the file that began under an earlier definition of the table.
// hasSameColumns is false if a column of the file was added after that import began.
func (l *loader) findNewestImport(ctx context.Context, newest importState) (_ importState, hasSameColumns bool, _ error) {
	alterations, err := l.listAlterations(ctx, newest.getFirstHeight())
	if err != nil {
		return newest, false, err
	}
	keySource := l.source
	for _, altered := range slices.Backward(alterations) {
		if len(newest.receipts) > 0 && altered.position < newest.receipts[0].Position {
			break
		}
		schema, err := l.readSchemaAt(ctx, altered.height-1)
		if err != nil {
			return newest, false, err
		} else if schema == nil || altered.replacesColumn() {
			return newest, false, nil
		} else if keySource = keySource.bindEarlierSchema(schema); keySource == nil {
			return newest, false, nil
		}
		_, candidate, err := l.findImports(ctx, keySource)
		if err != nil {
			return newest, false, err
		} else if candidate.getFirstHeight() > newest.getFirstHeight() {
			newest = candidate
		}
	}
	return newest, true, nil
}

// findImports returns the number of imports that began with the first chunk of keySource, and the newest one.
func (l *loader) findImports(ctx context.Context, keySource *source) (importCount int, newest importState, _ error) {
	err := l.scanChunks(ctx, keySource, func(rows *chunk) error {
		for newest.rowCount == 0 {
			keys := keySeries{keySource, strconv.Itoa(importCount)}
			if receipt, _, err := l.findTransaction(ctx, keys, rows, 0); err != nil {
				return err
			} else if receipt == nil {
				break
			}
			newest.keys = keys
			importCount++
		}
		if importCount == 0 {
			return io.EOF
		}
		for start := 0; start < len(rows.lines); {
			receipt, end, err := l.findTransaction(ctx, newest.keys, rows, start)
			if err != nil {
				return err
			} else if receipt == nil {
				return io.EOF
			}
			newest.receipts, newest.rowCount, newest.lastLine = append(newest.receipts, receipt), newest.rowCount+end-start, rows.lines[end-1]
			start = end
		}
		return nil
	})
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a lost connection.
		err = nil
	}
	return importCount, newest, err
}

// findTransaction returns the receipt of the transaction that began with row start of rows, or nil, and the index after its rows.
func (l *loader) findTransaction(ctx context.Context, keys keySeries, rows *chunk, start int) (_ *client.Receipt, end int, _ error) {
	part := rowRange{rows, start, len(rows.lines)}
	receipt, err := l.db.FindReceipt(ctx, keys.formatKey(part))
	if receipt == nil && err == nil && start == 0 { // The chunk may have been split.
		part.end = 1
		receipt, err = l.db.FindReceipt(ctx, keys.formatKey(part))
	}
	if receipt != nil && err == nil {
		end, err = l.findTransactionEnd(ctx, part, receipt)
	}
	return receipt, end, err
}

// formatFirstRowCondition matches a unique key of the file's first row, or every row if the file has one without a key.
func (s *source) formatFirstRowCondition() string {
	if s.hasKeylessRow {
		return "TRUE"
	}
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
