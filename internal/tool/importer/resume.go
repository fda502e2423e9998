package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/sql/importprogress"
)

// position is a progress row that matches the file. The file's rows after prefix are still to be imported.
type position struct {
	prefix
	// token must be the progress row's when the next rows commit.
	token []byte
}

// chooseStart sets l.position from the progress row. It first commits the decision of --restart or
// --continue, so that an interrupted run is always continued without a flag.
func (l *loader) chooseStart(ctx context.Context) error {
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		status, err := l.readStatus(ctx, transaction)
		if err != nil {
			return err
		}
		start, needsWrite, err := l.chooseSkippedRows(ctx, &status)
		if needsWrite && err == nil && !l.options.IsDryRun {
			status, err = queryStatus(ctx, transaction, setProgressQuery, l.listProgressArguments(status.Token, start)...)
		}
		l.position, l.report.ResumedRowCount = position{start, status.Token}, start.RowCount
		if start.RowCount > 0 && !l.options.IsDryRun {
			l.report.Position, l.report.Height = status.Position, status.Height
		}
		return err
	})
	return err
}

func (l *loader) readStatus(ctx context.Context, transaction *client.Transaction) (importprogress.Status, error) {
	status, err := queryStatus(ctx, transaction, readProgressQuery, l.formatName(), l.options.Name)
	if err != nil {
		return status, err
	}
	return status, l.checkTable(&status)
}

// chooseSkippedRows returns the rows that this run does not send. needsWrite says that a flag has overruled the progress row.
func (l *loader) chooseSkippedRows(ctx context.Context, status *importprogress.Status) (skipped prefix, needsWrite bool, _ error) {
	// Repeating an update is harmless, and skipping one is not: the rows may have changed since.
	if l.options.Restarts || l.options.UpdatesExisting || status.IsTableEmpty && !l.options.Continues {
		return prefix{}, l.options.Restarts && status.Value != "", nil
	}
	stored, err := decodeProgress(status)
	if err != nil || stored.RowCount == 0 {
		return prefix{}, false, err
	}
	skipped, err = l.readPrefix(ctx, stored.RowCount)
	if err != nil {
		return prefix{}, false, err
	}
	isSameFile, difference := skipped.Digest == stored.Digest, l.describeDifference(stored)
	switch {
	case isSameFile && (difference == "" || l.options.Continues):
		return skipped, difference != "", nil
	case stored.IsComplete && !l.hasKeylessRow && !l.options.Continues: // The table's keys reject any row that it already has.
		return prefix{}, false, nil
	case isSameFile:
		return prefix{}, false, newContentError("an earlier run imported the %d rows up to line %d, but %s. Pass --continue to skip them, or --restart to import them again",
			skipped.RowCount, skipped.lastLine, difference)
	}
	return prefix{}, false, newContentError("an earlier import named %q stored %d rows in this table, and the file does not start with them. "+
		"Restore those rows to continue it, or pass --restart or another --name if no row of this file is in the table yet", l.options.Name, stored.RowCount)
}

// describeDifference returns "" if this run would store the imported rows where and as the earlier one did.
func (l *loader) describeDifference(stored progress) string {
	differs := func(earlier, current string) bool { return earlier != "" && current != "" && earlier != current }
	switch {
	case stored.TableID != l.initialStatus.TableID:
		return "the table has since been truncated, recreated, or rewritten by ALTER TABLE"
	case !slices.Equal(stored.ColumnIDs, l.listColumnIDs(&l.initialStatus)):
		return "into other columns"
	case differs(stored.DecimalMark, l.notation.DecimalMark):
		return fmt.Sprintf("with --decimal-mark %s", stored.DecimalMark)
	case differs(stored.DateOrder, l.notation.DateOrder):
		return fmt.Sprintf("with --date-order %s", stored.DateOrder)
	}
	return ""
}

// updatePosition follows a failure. It moves l.position to the progress row, which a commit with an unknown
// outcome or another run may have advanced. A commit that is still in flight cannot duplicate rows: it expects
// the same token as the next attempt, so only one of them commits.
func (l *loader) updatePosition(ctx context.Context) (hasMoved bool, _ error) {
	var status importprogress.Status
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
		status, err = l.readStatus(ctx, transaction)
		return err
	})
	if err != nil || slices.Equal(status.Token, l.position.token) {
		return false, err
	}
	stored, err := decodeProgress(&status)
	if err != nil {
		return false, err
	}
	actual, err := l.readPrefix(ctx, stored.RowCount)
	if err != nil {
		return false, err
	} else if stored.RowCount < l.position.RowCount || stored.RowCount > 0 && (actual.Digest != stored.Digest || l.describeDifference(stored) != "") {
		return false, fmt.Errorf("another run has restarted the import named %q, or continued it with other rows or options", l.options.Name)
	}
	l.recordRows(position{actual, status.Token}, stored.RunID == l.runID)
	l.report.Position, l.report.Height = status.Position, status.Height
	return true, nil
}
