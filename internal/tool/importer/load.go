package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// The numbers of server errors.
const (
	transactionLimitNumber = 1197
	unknownFunctionNumber  = 1305
	statementLimitNumber   = 3170
)

const minRetryDelay, maxRetryDelay = 5 * time.Millisecond, time.Second

// loader commits chunks in file order, so the imported rows are always a prefix of the file.
// Only the chunk whose predecessor has committed accesses the fields from report on.
type loader struct {
	*source
	db    *client.Client
	dsn   string
	runID string

	report   *Report
	position position
	// hasSentCommit says that rows may have committed.
	hasSentCommit     bool
	uncheckedRowCount int
}

// chunkError is a failure of the statements or the connection of a chunk, all of whose predecessors have committed.
type chunkError struct {
	// rows is nil if no connection could be opened.
	rows *chunk
	err  error
}

func (err *chunkError) Error() string { return err.err.Error() }

func (err *chunkError) Unwrap() error { return err.err }

func loadRows(ctx context.Context, db *client.Client, dsn string, rows *source, report *Report) error {
	if rows.rowCount == 0 {
		return nil
	}
	l := &loader{source: rows, db: db, dsn: dsn, runID: rand.Text(), report: report}
	if err := l.chooseStart(ctx); err != nil {
		return fmt.Errorf("%w\nNothing was imported", err)
	} else if err := l.loadWithRetries(ctx); err != nil {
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

// loadWithRetries has one reaction to every failure: all open chunks roll back, and loading continues at the progress row.
func (l *loader) loadWithRetries(ctx context.Context) error {
	loadChunks := l.commitChunks
	if l.options.IsDryRun {
		loadChunks = l.testChunks
	}
	maxRowCount, retryDelay := cmp.Or(l.options.chunkRows, defaultChunkRows), minRetryDelay
	var deadline time.Time
	for l.position.RowCount < l.rowCount {
		initialCount := l.position.RowCount
		err := loadChunks(ctx, maxRowCount)
		failure, isChunkError := errors.AsType[*chunkError](err)
		if !isChunkError || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		} else if exceedsLimit(failure.rows, err) {
			maxRowCount = (len(failure.rows.lines) + 1) / 2
			continue
		} else if l.options.IsDryRun {
			return err
		}
		isPermanent := isRejection(err)
		if isPermanent && failure.rows != nil {
			lines := failure.rows.lines
			err = cmp.Or(l.findRejectedRow(ctx, failure.rows), newContentError("lines %d to %d: %w", lines[0], lines[len(lines)-1], err))
		}
		// A row may have been rejected only because another run has just imported it.
		hasMoved, positionErr := l.updatePosition(ctx)
		if l.position.RowCount > initialCount || deadline.IsZero() {
			deadline, retryDelay = time.Now().Add(cmp.Or(l.options.retryTimeout, client.DefaultRetryTimeout)), minRetryDelay
		}
		switch {
		case positionErr != nil:
			return positionErr
		case hasMoved:
			continue
		case isPermanent || time.Now().After(deadline):
			return err
		}
		if err := notify.Sleep(ctx, retryDelay); err != nil {
			return err
		}
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
	return nil
}

// exceedsLimit reports whether err names a limit that a transaction with fewer rows may meet.
func exceedsLimit(rows *chunk, err error) bool {
	return rows != nil && len(rows.lines) > 1 && sqlclient.GetErrorNumber(err) == transactionLimitNumber
}

func isRejection(err error) bool {
	return sqlclient.GetErrorNumber(err) != 0 && sqlclient.ClassifyError(err) == sqlclient.Permanent
}

// recordRows counts the rows up to next, which this run has imported if isOwn is set.
func (l *loader) recordRows(next position, isOwn bool) {
	if addedCount := next.RowCount - l.position.RowCount; isOwn {
		l.report.RowCount += addedCount
	} else {
		l.report.ResumedRowCount += addedCount
	}
	l.position = next
	l.options.Progress.Printf("Processed %d of %d rows (%d%%)", next.RowCount, l.rowCount, 100*next.RowCount/l.rowCount)
}

func (l *loader) describeFailure(err error) error {
	advice := "repeat the command to continue"
	if l.options.Restarts {
		advice = "repeat the command without --restart to continue"
	}
	switch {
	case l.options.IsDryRun:
		return err
	case l.position.RowCount > 0:
		return fmt.Errorf("%w\nAt least the %d rows up to line %d are imported. Leave them in the file unchanged, and %s", err, l.position.RowCount, l.position.lastLine, advice)
	case !l.hasSentCommit || isRejection(err):
		return fmt.Errorf("%w\nNothing was imported", err)
	}
	return fmt.Errorf("%w\nThe first rows may be imported; %s", err, advice)
}
