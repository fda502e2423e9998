package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const httpPath = "/v1/backup"

// streamName selects batches, each framed by durable.AppendRecord, or a statesync snapshot.
type streamName string

const (
	ledgerStream streamName = "ledger"
	stateStream  streamName = "state"
)

// openStreamFunc returns the untrusted content of the heights [first, last].
type openStreamFunc func(ctx context.Context, name streamName, first, last proof.Height) (io.ReadCloser, error)

type stores struct {
	ledger   *ledger.Store
	state    *state.Store
	payloads *payload.Store
}

func (source stores) writeStream(ctx context.Context, output io.Writer, name streamName, first, last proof.Height) error {
	if name == stateStream {
		return statesync.WriteTransfer(ctx, output, source.state, statesync.Span{FirstHeight: first, LastHeight: last, RootHeight: last})
	}
	var record []byte
	for height := first; height <= last; height++ {
		encoded, err := source.ledger.ReadEncodedBatch(height)
		if err != nil {
			return err
		}
		record = durable.AppendRecord(record[:0], encoded)
		if _, err := output.Write(record); err != nil {
			return err
		}
	}
	return nil
}

func (source stores) openStream(ctx context.Context, name streamName, first, last proof.Height) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	stream := localStream{reader, make(chan struct{})}
	go func() {
		defer close(stream.writerDone)
		writer.CloseWithError(source.writeStream(ctx, writer, name, first, last))
	}()
	return stream, nil
}

// localStream waits for its writer on Close, so that the stores can be closed afterwards.
type localStream struct {
	*io.PipeReader
	writerDone chan struct{}
}

func (stream localStream) Close() error {
	defer func() { <-stream.writerDone }()
	return stream.PipeReader.Close()
}

func openRemoteStreams(client *apiclient.Client) openStreamFunc {
	return func(ctx context.Context, name streamName, first, last proof.Height) (io.ReadCloser, error) {
		return client.OpenStream(ctx, http.MethodGet, fmt.Sprintf("%s/%s/%d-%d", httpPath, name, first, last), nil)
	}
}

// Mount serves backups of a running node. getStatement returns the newest quorum statement, or nil.
func Mount(runtime *node.Runtime, ledgerStore *ledger.Store, stateStore *state.Store, payloads *payloadsync.Keeper, getStatement func() *proof.QuorumStatement) {
	runtime.HandleHTTP("GET "+httpPath, httpapi.ScopeBackup, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		statement := getStatement()
		isStale := runtime.GetStatus().Stale
		if !isStale && statement != nil {
			isStale = stateStore.WaitForHeight(request.Context(), statement.LastHeight) != nil
		}
		if isStale {
			httpapi.WriteError(response, http.StatusServiceUnavailable, errors.New("this node is stale, so its backup would be incomplete"))
			return
		}
		checkpoint, history := ledgerStore.Checkpoint(), ledgerStore.Membership()
		manifest := Manifest{
			Envelope:   proof.Envelope{Type: manifestType, Version: initialVersion, NetworkID: history.Latest().NetworkID},
			Checkpoint: history.ProveCheckpoint(*checkpoint),
		}
		if statement != nil && statement.LastHeight <= checkpoint.Height {
			manifest.Statement = new(history.ProveStatement(*statement))
		}
		httpapi.WriteJSON(response, http.StatusOK, manifest)
	}))
	runtime.HandleHTTP("POST "+payloadsPath, httpapi.ScopeBackup, newPayloadHandler(payloads))
	for _, name := range []streamName{ledgerStream, stateStream} {
		runtime.HandleHTTP(formatStreamPattern(name), httpapi.ScopeBackup, stores{ledger: ledgerStore, state: stateStore}.newStreamHandler(name, runtime.Logger))
	}
}

func formatStreamPattern(name streamName) string {
	return fmt.Sprintf("GET %s/%s/{heights}", httpPath, name)
}

// newStreamHandler reports a failure with an HTTP status if it precedes the first byte. After a later one it sends the
// buffered heights and closes the connection, so that the client's next request starts at the failing height.
func (source stores) newStreamHandler(name streamName, logger *slog.Logger) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var first, last proof.Height
		if _, err := fmt.Sscanf(request.PathValue("heights"), "%d-%d", &first, &last); err != nil || first < 1 || first > last {
			httpapi.WriteError(response, http.StatusBadRequest, fmt.Errorf("heights=%q, expected FIRST-LAST", request.PathValue("heights")))
			return
		}
		output := &trackingWriter{Writer: response}
		err := source.writeStream(request.Context(), output, name, first, last)
		if err == nil {
			return
		}
		logger.Warn("a backup stream ended early", "stream", name, "error", err)
		if output.hasWritten {
			_ = http.NewResponseController(response).Flush() // The connection is closed in either case.
			panic(http.ErrAbortHandler)
		}
		httpapi.WriteError(response, http.StatusServiceUnavailable, fmt.Errorf("the node cannot read its %s from height=%d: %w", name, first, err))
	}
}

type trackingWriter struct {
	io.Writer
	hasWritten bool
}

func (writer *trackingWriter) Write(content []byte) (int, error) {
	writer.hasWritten = true
	return writer.Writer.Write(content)
}
