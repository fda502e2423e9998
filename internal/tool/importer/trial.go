package importer

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/proof/display"
)

// errRollBack ends a transaction that only tests rows.
var errRollBack = errors.New("roll back")

// testChunks is commitChunks for a dry run.
func (l *loader) testChunks(ctx context.Context, maxRowCount int) error {
	return l.scanChunks(ctx, l.position.RowCount, maxRowCount, func(rows *chunk) error {
		// A rollback does not return AUTO_INCREMENT values, and it removes the parents of later rows.
		if rows.generatesIDs || l.referencesItself && l.report.RowCount > 0 {
			l.uncheckedRowCount += len(rows.lines)
		} else if err := l.findRejectedRow(ctx, rows); err != nil {
			return &chunkError{rows, err}
		}
		l.recordRows(position{prefix: rows.end}, true)
		return nil
	})
}

// findRejectedRow inserts rows in a transaction that it rolls back, and halves each statement that
// the server rejects. It returns the error of the first rejected row, or nil.
func (l *loader) findRejectedRow(ctx context.Context, rows *chunk) error {
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		execute := func(statement string) error {
			_, err := transaction.Exec(ctx, statement)
			return err
		}
		if l.options.IsDryRun {
			if err := execute("SET ledger_reserve_auto_increment = 0"); err != nil {
				return err
			}
		}
		for start, count := 0, len(rows.lines); start < len(rows.lines); {
			count = min(count, len(rows.lines)-start)
			switch err := l.insertRows(rows, start, start+count, execute); {
			case err == nil:
				start += count
			case !isRejection(err) || exceedsLimit(rows, err):
				return err
			case count == 1:
				return newContentError("line %d: %s", rows.lines[start], display.EscapeText(err.Error()))
			default:
				count = (count + 1) / 2
			}
		}
		return errRollBack
	})
	if errors.Is(err, errRollBack) {
		return nil
	}
	return err
}
