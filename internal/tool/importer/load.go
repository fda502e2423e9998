package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/proof/display"
)

// maxOpenChunks lets one chunk commit while the following ones execute.
const maxOpenChunks = 4

// errRollBack ends a transaction that only tests rows.
var errRollBack = errors.New("roll back")

// loader commits chunks in file order, so the imported rows are always a prefix of the file.
// Only the chunk whose predecessor has finished accesses report, lastLine and uncheckedRowCount.
type loader struct {
	*source
	db     *client.Client
	report *Report
	// repetition distinguishes the keys of deliberate repetitions of an import.
	repetition        string
	lastLine          int
	uncheckedRowCount int
}

// chunkProgress has channels that are closed when a chunk's INSERT has run and when it has committed.
type chunkProgress struct{ executed, finished chan struct{} }

func newChunkProgress() chunkProgress {
	return chunkProgress{executed: make(chan struct{}), finished: make(chan struct{})}
}

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func loadRows(ctx context.Context, db *client.Client, rows *source, report *Report) error {
	l := &loader{source: rows, db: db, report: report}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenChunks)
	last := newChunkProgress()
	close(last.executed)
	close(last.finished)
	scanErr := l.scanChunks(ctx, func(next *chunk) (err error) {
		if l.repetition == "" {
			l.repetition, err = l.chooseRepetition(ctx, next)
			if err != nil {
				return err
			}
		}
		previous, own := last, newChunkProgress()
		last = own
		group.Go(func() error { return l.loadChunk(ctx, next, previous, own) })
		return nil
	})
	if err := cmp.Or(group.Wait(), scanErr); err != nil {
		return l.describeFailure(err)
	}
	if report.ResumedRowCount > 0 {
		report.addNote("%d rows were skipped because an earlier run imported them; --restart imports them again", report.ResumedRowCount)
	}
	if l.uncheckedRowCount > 0 {
		report.addNote("%d rows were not checked against the table's constraints, because they need AUTO_INCREMENT values or may refer to earlier rows", l.uncheckedRowCount)
	}
	return nil
}

func (l *loader) describeFailure(err error) error {
	switch committedCount := l.report.RowCount + l.report.ResumedRowCount; {
	case l.options.IsDryRun:
		return err
	case committedCount > 0:
		return fmt.Errorf("%w\nAt least the %d rows up to line %d are imported. Leave them in the file unchanged, and repeat the command (without --restart) to continue", err, committedCount, l.lastLine)
	case errors.As(err, new(*client.UnknownOutcomeError)), errors.Is(err, context.Canceled):
		return fmt.Errorf("%w\nRepeat the command (without --restart) to continue", err)
	}
	return fmt.Errorf("%w\nNothing was imported", err)
}

func (l *loader) loadChunk(ctx context.Context, rows *chunk, previous, own chunkProgress) (err error) {
	var result client.Result
	if l.options.IsDryRun {
		result, err = l.testChunk(ctx, rows, previous)
	} else {
		result, err = l.commitChunk(ctx, rows, previous, own)
	}
	if err != nil {
		return err
	}
	report := l.report
	l.lastLine = rows.lines[len(rows.lines)-1]
	if result.WasCommittedEarlier {
		report.ResumedRowCount += len(rows.lines)
	} else {
		report.RowCount += len(rows.lines)
	}
	if result.Receipt != nil {
		report.Position, report.Height = result.Receipt.Position, result.Receipt.Height
	}
	finishedCount := report.RowCount + report.ResumedRowCount
	l.options.Progress.Printf("Processed %d of %d rows (%d%%)", finishedCount, l.rowCount, 100*finishedCount/max(l.rowCount, 1))
	close(own.finished)
	return nil
}

func (l *loader) waitUntilExecutable(ctx context.Context, previous chunkProgress) error {
	switch {
	case l.referencesItself || l.options.UpdatesExisting: // The statement may depend on the previous rows.
		return waitUntilClosed(ctx, previous.finished)
	case dml.FindAutoIncrement(l.schema) >= 0: // Generated values follow the order of the file.
		return waitUntilClosed(ctx, previous.executed)
	}
	return nil
}

func (l *loader) commitChunk(ctx context.Context, rows *chunk, previous, own chunkProgress) (client.Result, error) {
	key, statement := formatKey(l.repetition, rows), l.formatInsert(rows, 0, len(rows.lines))
	markExecuted := sync.OnceFunc(func() { close(own.executed) })
	defer markExecuted()
	result, err := l.db.RunTransactionWithKey(ctx, key, func(transaction *client.Transaction) error {
		if err := l.waitUntilExecutable(ctx, previous); err != nil {
			return err
		} else if _, err := transaction.Exec(ctx, statement); err != nil {
			return err
		}
		markExecuted()
		return waitUntilClosed(ctx, previous.finished)
	})
	if err == nil && !result.WasCommittedEarlier {
		return result, nil
	} else if waitErr := waitUntilClosed(ctx, previous.finished); waitErr != nil {
		return result, cmp.Or(err, waitErr)
	}
	if isRejection(err) {
		err = cmp.Or(l.findRejectedRow(ctx, rows), newContentError("lines %d to %d: %w", rows.lines[0], slices.Max(rows.lines), err))
	}
	return result, err
}

func isRejection(err error) bool {
	return sqlclient.GetErrorNumber(err) != 0 && sqlclient.ClassifyError(err) == sqlclient.Permanent
}

// testChunk is commitChunk for a dry run.
func (l *loader) testChunk(ctx context.Context, rows *chunk, previous chunkProgress) (client.Result, error) {
	receipt, err := l.db.FindReceipt(ctx, formatKey(l.repetition, rows))
	waitErr := waitUntilClosed(ctx, previous.finished)
	err = cmp.Or(err, waitErr)
	switch {
	case err != nil || receipt != nil:
	case rows.generatesIDs || l.referencesItself && l.report.RowCount > 0:
		// A rollback does not return AUTO_INCREMENT values, and it removes the parents of later rows.
		l.uncheckedRowCount += len(rows.lines)
	default:
		err = l.findRejectedRow(ctx, rows)
	}
	return client.Result{WasCommittedEarlier: receipt != nil}, err
}

// findRejectedRow inserts rows in a transaction that it rolls back, and halves each statement that
// the server rejects. It returns the error of the first rejected row, or nil.
func (l *loader) findRejectedRow(ctx context.Context, rows *chunk) error {
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		if l.options.IsDryRun {
			if _, err := transaction.Exec(ctx, "SET ledger_reserve_auto_increment = 0"); err != nil {
				return err
			}
		}
		for start, count := 0, len(rows.lines); start < len(rows.lines); {
			count = min(count, len(rows.lines)-start)
			switch _, err := transaction.Exec(ctx, l.formatInsert(rows, start, start+count)); {
			case err == nil:
				start += count
			case !isRejection(err):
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
