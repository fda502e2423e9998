package importer

import (
	"cmp"
	"context"
	"database/sql/driver"
	"encoding/json"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/importprogress"
)

const (
	// maxOpenChunks lets one chunk commit while the following ones execute.
	maxOpenChunks = 4
	// replyTimeout detects a node that has stopped answering.
	replyTimeout = time.Minute
)

// chunkStages has channels that are closed when a chunk's INSERT has run and when it has committed.
type chunkStages struct{ executed, committed chan struct{} }

func newChunkStages() chunkStages { return chunkStages{make(chan struct{}), make(chan struct{})} }

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// commitChunks sends the rows after l.position until a chunk fails. Chunks get their connections in file order, so one connection suffices.
func (l *loader) commitChunks(ctx context.Context, maxRowCount int) error {
	group, ctx := errgroup.WithContext(ctx) // Its end closes the connections, which rolls back the open chunks.
	idleConnections := make(chan *sqlclient.Conn, maxOpenChunks)
	chunkCount := (l.rowCount - l.position.RowCount + maxRowCount - 1) / maxRowCount
	for range min(chunkCount, maxOpenChunks) {
		conn, err := sqlclient.Dial(ctx, l.dsn, sqlclient.Options{Timeout: replyTimeout, UseTextProtocol: true, RequestReceipts: true, CloseWithContext: true})
		if err != nil && len(idleConnections) == 0 {
			_ = group.Wait()
			return &chunkError{err: err}
		} else if err != nil {
			break
		}
		defer conn.Close()
		idleConnections <- conn
	}
	last := newChunkStages()
	close(last.executed)
	close(last.committed)
	scanErr := l.scanChunks(ctx, l.position.RowCount, maxRowCount, func(rows *chunk) error {
		select {
		case conn := <-idleConnections:
			previous, own := last, newChunkStages()
			last = own
			group.Go(func() error {
				err := l.commitChunk(ctx, conn, rows, previous, own)
				if err == nil {
					idleConnections <- conn
				}
				return err
			})
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), scanErr)
}

func (l *loader) commitChunk(ctx context.Context, conn *sqlclient.Conn, rows *chunk, previous, own chunkStages) error {
	if err := l.waitUntilExecutable(ctx, previous); err != nil {
		return err
	}
	execute := func(statement string) error {
		_, err := conn.Exec(statement)
		return err
	}
	err := execute("BEGIN")
	if err == nil {
		err = l.insertRows(rows, 0, len(rows.lines), execute)
	}
	if err == nil {
		close(own.executed)
	}
	if err := waitUntilClosed(ctx, previous.committed); err != nil {
		return err
	}
	var status importprogress.Status
	if err == nil {
		status, err = l.setProgress(conn, rows.end)
	}
	if err != nil {
		return &chunkError{rows, err}
	} else if err := l.checkTable(&status); err != nil {
		return err
	}
	l.hasSentCommit = true
	var receipt client.Receipt
	_, encodedReceipt, err := conn.Commit("COMMIT")
	if err := cmp.Or(err, json.Unmarshal(encodedReceipt, &receipt)); err != nil {
		return &chunkError{rows, err}
	}
	l.recordRows(position{rows.end, status.Token}, true)
	l.report.Position, l.report.Height = receipt.Position, receipt.Height
	close(own.committed)
	return nil
}

func (l *loader) waitUntilExecutable(ctx context.Context, previous chunkStages) error {
	switch {
	case l.referencesItself || l.options.UpdatesExisting: // The statement may depend on the previous rows.
		return waitUntilClosed(ctx, previous.committed)
	case dml.FindAutoIncrement(l.schema) >= 0: // Generated values follow the order of the file.
		return waitUntilClosed(ctx, previous.executed)
	}
	return nil
}

// setProgress makes the open transaction advance the progress row from l.position to rows.
func (l *loader) setProgress(conn *sqlclient.Conn, rows prefix) (status importprogress.Status, _ error) {
	var arguments []driver.Value
	for _, argument := range l.listProgressArguments(l.position.token, rows) {
		arguments = append(arguments, argument)
	}
	encoded, err := conn.QueryText(setProgressQuery, arguments...)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal([]byte(encoded), &status)
}
