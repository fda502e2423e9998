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

// The numbers of server errors.
const (
	databaseDeniedNumber   = 1044
	unknownDatabaseNumber  = 1049
	accessDeniedNumber     = 1142
	unknownTableNumber     = 1146
	transactionLimitNumber = 1197
	statementLimitNumber   = 3170
)

// errRollBack ends a transaction that only tests rows, or whose first row another run has committed.
var errRollBack = errors.New("roll back")

// loader commits chunks in file order, so the imported rows are always a prefix of the file.
// Only the chunk whose predecessor has finished accesses report, lastLine, uncheckedRowCount and submittedKey.
type loader struct {
	*source
	db                *client.Client
	report            *Report
	keys              keySeries
	lastLine          int
	uncheckedRowCount int
	// submittedKey is the idempotency key of the newest transaction that reached its COMMIT.
	submittedKey string
}

// chunkProgress has channels that are closed when a chunk has a connection, when its INSERT has run and when it has committed.
type chunkProgress struct{ connected, executed, finished chan struct{} }

func newChunkProgress() chunkProgress {
	return chunkProgress{connected: make(chan struct{}), executed: make(chan struct{}), finished: make(chan struct{})}
}

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func loadRows(ctx context.Context, db *client.Client, rows *source, report *Report) error {
	if rows.rowCount == 0 {
		return nil
	}
	l := &loader{source: rows, db: db, report: report}
	state, err := l.chooseImport(ctx)
	if err != nil {
		return l.describeFailure(err)
	}
	l.keys, l.lastLine, report.ResumedRowCount = state.keys, state.lastLine, state.rowCount
	if !l.options.IsDryRun {
		report.Position, report.Height = state.last.Position, state.last.Height
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenChunks)
	last := newChunkProgress()
	close(last.connected)
	close(last.executed)
	close(last.finished)
	scanErr := l.scanChunks(ctx, l.keys.source, func(next *chunk) error {
		start, _ := slices.BinarySearch(next.lines, state.lastLine+1)
		if start == len(next.lines) {
			return nil
		}
		previous, own := last, newChunkProgress()
		last = own
		group.Go(func() error { return l.loadChunk(ctx, next, start, previous, own) })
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
	case l.submittedKey == "" || !errors.As(err, new(*client.UnknownOutcomeError)) && !errors.Is(err, context.Canceled):
		return fmt.Errorf("%w\nNothing was imported", err)
	case l.options.Restarts:
		return fmt.Errorf("%w\nThe first rows may be imported. If SELECT LEDGER_OUTCOME('%s') returns not_committed, repeat the same command. If it returns a receipt, omit --restart", err, l.submittedKey)
	}
	return fmt.Errorf("%w\nRepeat the command to continue", err)
}

// loadChunk commits the rows from index start on. It uses one transaction, or several if that exceeds a limit of the server.
func (l *loader) loadChunk(ctx context.Context, rows *chunk, start int, previous, own chunkProgress) (err error) {
	// A chunk keeps its connection until the previous one has committed, so it must not take the node's last one first.
	if err := waitUntilClosed(ctx, previous.connected); err != nil {
		return err
	}
	markConnected, markExecuted := sync.OnceFunc(func() { close(own.connected) }), sync.OnceFunc(func() { close(own.executed) })
	defer markConnected()
	defer markExecuted()
	for size := getMaxPartSize(rows, start); start < len(rows.lines); {
		part := rowRange{chunk: rows, start: start, end: min(start+size, len(rows.lines))}
		var result client.Result
		if l.options.IsDryRun {
			result, err = l.testRows(ctx, part, previous)
		} else {
			result, part.end, err = l.commitRows(ctx, part, previous, markConnected, markExecuted)
		}
		if needsSplit(part, err) {
			for size >= part.end-start {
				size /= 2
			}
			continue
		} else if err != nil {
			return err
		}
		l.recordResult(part, result)
		start, size = part.end, getMaxPartSize(rows, part.end)
	}
	close(own.finished)
	return nil
}

// rowRange is the rows [start, end) of a chunk.
type rowRange struct {
	*chunk
	start, end int
}

// needsSplit reports whether err names a limit that a transaction with fewer rows may meet.
func needsSplit(rows rowRange, err error) bool {
	return rows.end-rows.start > 1 && sqlclient.GetErrorNumber(err) == transactionLimitNumber
}

func (l *loader) recordResult(rows rowRange, result client.Result) {
	report := l.report
	l.lastLine = rows.lines[rows.end-1]
	if result.WasCommittedEarlier {
		report.ResumedRowCount += rows.end - rows.start
	} else {
		report.RowCount += rows.end - rows.start
	}
	if result.Receipt != nil && !l.options.IsDryRun {
		report.Position, report.Height = result.Receipt.Position, result.Receipt.Height
	}
	finishedCount := report.RowCount + report.ResumedRowCount
	l.options.Progress.Printf("Processed %d of %d rows (%d%%)", finishedCount, l.rowCount, 100*finishedCount/l.rowCount)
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

// insertRows halves a statement that exceeds the node's memory limit.
func (l *loader) insertRows(ctx context.Context, transaction *client.Transaction, rows rowRange) error {
	for start, maxRowCount := rows.start, rows.end-rows.start; start < rows.end; {
		statement, end := l.formatInsert(rows.chunk, start, min(start+maxRowCount, rows.end))
		switch _, err := transaction.Exec(ctx, statement); {
		case err == nil:
			start = end
		case sqlclient.GetErrorNumber(err) == statementLimitNumber && end-start > 1:
			maxRowCount = (end - start) / 2
		default:
			return err
		}
	}
	return nil
}

// commitRows returns the result for the rows [rows.start, end). end differs from rows.end if another run committed them.
func (l *loader) commitRows(ctx context.Context, rows rowRange, previous chunkProgress, markConnected, markExecuted func()) (_ client.Result, end int, _ error) {
	key := l.keys.formatKey(rows)
	var otherReceipt *client.Receipt
	var otherEnd int
	result, err := l.db.RunTransactionWithKey(ctx, key, func(transaction *client.Transaction) error {
		markConnected()
		if err := l.waitUntilExecutable(ctx, previous); err != nil {
			return err
		} else if err := l.insertRows(ctx, transaction, rows); err != nil {
			return err
		} else if rows.end == len(rows.lines) {
			markExecuted()
		}
		if rows.isFirst && rows.start == 0 {
			if err := l.checkDefinition(ctx, transaction); err != nil {
				return err
			}
		}
		var err error
		if otherReceipt, otherEnd, err = l.fenceOtherCandidates(ctx, transaction, keyedRange{rows, key}); err != nil {
			return err
		} else if otherReceipt != nil {
			return errRollBack
		} else if err := waitUntilClosed(ctx, previous.finished); err != nil {
			return err
		}
		l.submittedKey = key
		return nil
	})
	if errors.Is(err, errRollBack) {
		result, rows.end, err = client.Result{Receipt: otherReceipt, WasCommittedEarlier: true}, otherEnd, nil
	}
	if err == nil && !result.WasCommittedEarlier {
		return result, rows.end, nil
	} else if waitErr := waitUntilClosed(ctx, previous.finished); waitErr != nil {
		return result, rows.end, cmp.Or(err, waitErr)
	}
	if isRejection(err) && !needsSplit(rows, err) {
		err = cmp.Or(l.findRejectedRow(ctx, rows), newContentError("lines %d to %d: %w", rows.lines[rows.start], rows.lines[rows.end-1], err))
	}
	return result, rows.end, err
}

func isRejection(err error) bool {
	return sqlclient.GetErrorNumber(err) != 0 && sqlclient.ClassifyError(err) == sqlclient.Permanent
}

// testRows is commitRows for a dry run.
func (l *loader) testRows(ctx context.Context, rows rowRange, previous chunkProgress) (client.Result, error) {
	receipt, err := l.db.FindReceipt(ctx, l.keys.formatKey(rows))
	waitErr := waitUntilClosed(ctx, previous.finished)
	err = cmp.Or(err, waitErr)
	switch {
	case err != nil || receipt != nil:
	case rows.generatesIDs || l.referencesItself && l.report.RowCount > 0:
		// A rollback does not return AUTO_INCREMENT values, and it removes the parents of later rows.
		l.uncheckedRowCount += rows.end - rows.start
	default:
		err = l.findRejectedRow(ctx, rows)
	}
	return client.Result{Receipt: receipt, WasCommittedEarlier: receipt != nil}, err
}

// findRejectedRow inserts rows in a transaction that it rolls back, and halves each statement that
// the server rejects. It returns the error of the first rejected row, or nil.
func (l *loader) findRejectedRow(ctx context.Context, rows rowRange) error {
	_, err := l.db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		if l.options.IsDryRun {
			if _, err := transaction.Exec(ctx, "SET ledger_reserve_auto_increment = 0"); err != nil {
				return err
			}
		}
		for start, count := rows.start, rows.end-rows.start; start < rows.end; {
			count = min(count, rows.end-start)
			switch err := l.insertRows(ctx, transaction, rowRange{chunk: rows.chunk, start: start, end: start + count}); {
			case err == nil:
				start += count
			case !isRejection(err) || needsSplit(rows, err):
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
