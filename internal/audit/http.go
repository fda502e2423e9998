package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

// The HTTP paths. Each takes a POST with a JSON Query.
const (
	PathStatement      = "/v1/audit/statement"
	PathRows           = "/v1/audit/rows"
	PathChanges        = "/v1/audit/changes"
	PathExport         = "/v1/audit/export"
	PathDatabase       = "/v1/audit/database"
	PathSegment        = "/v1/audit/database/segment"
	PathTables         = "/v1/audit/tables"
	PathTransactions   = "/v1/audit/transactions"
	PathReplayPlan     = "/v1/audit/replay/plan"
	PathReplaySnapshot = "/v1/audit/replay/snapshot"
	PathReplayBatches  = "/v1/audit/replay/batches"
)

// The HTTP trailers that report an error after a stream has started: its message, and the result of GetStatusCode.
const (
	ErrorTrailer       = "Vinterdb-Error"
	ErrorStatusTrailer = "Vinterdb-Error-Status"
)

// Bounds on the share of a verifier that auditors can occupy.
const (
	maxConcurrentDocuments = 4
	maxConcurrentStreams   = 2
	maxConcurrentStatuses  = 4
	maxQueryBytes          = 64 << 10
	writeTimeout           = time.Minute
	writeChunkBytes        = 64 << 10
)

// ErrForbidden means that a token does not cover the requested data.
var ErrForbidden = errors.New("forbidden")

// Router registers a handler behind a bearer token. *node.Runtime implements it.
type Router interface {
	HandleHTTP(pattern string, scope httpapi.Scope, handler http.Handler)
}

// endpoint is one HTTP path.
type endpoint struct {
	slots       chan struct{}
	contentType string
	authorize   func(httpapi.Grant, *Query) error
	write       func(context.Context, Query, io.Writer) error
}

func (prover *Prover) listEndpoints() map[string]endpoint {
	const jsonType, streamType = "application/json", "application/octet-stream"
	return map[string]endpoint{
		PathStatement:      {prover.documentSlots, jsonType, authorizeAnyToken, encodeResult(prover.ProveStatement)},
		PathRows:           {prover.documentSlots, jsonType, AuthorizeTable, encodeResult(addSelfCheck(prover, prover.ProveRows))},
		PathChanges:        {prover.documentSlots, jsonType, AuthorizeTable, encodeResult(addSelfCheck(prover, prover.ProveChanges))},
		PathExport:         {prover.streamSlots, streamType, AuthorizeTable, prover.WriteExport},
		PathDatabase:       {prover.documentSlots, jsonType, authorizeAllTables, encodeResult(addSelfCheck(prover, prover.ProveDatabaseExport))},
		PathSegment:        {prover.segmentSlots, streamType, authorizeAllTables, prover.WriteSegment},
		PathTables:         {prover.documentSlots, jsonType, authorizeAnyToken, encodeResult(addSelfCheck(prover, prover.ProveTables))},
		PathTransactions:   {prover.documentSlots, jsonType, authorizeAllTables, encodeResult(addSelfCheck(prover, prover.ProveTransactions))},
		PathReplayPlan:     {prover.documentSlots, jsonType, authorizeAllTables, encodeResult(prover.planReplay)},
		PathReplaySnapshot: {prover.streamSlots, streamType, authorizeAllTables, prover.writeSnapshot},
		PathReplayBatches:  {prover.streamSlots, streamType, authorizeAllTables, prover.writeBatches},
	}
}

// WriteAnswer writes the response of one of the HTTP paths, for a caller that owns the stores. It needs no token and takes no slot.
func (prover *Prover) WriteAnswer(ctx context.Context, path string, query Query, output io.Writer) error {
	return prover.listEndpoints()[path].write(ctx, query, output)
}

// Mount registers the prover's HTTP API.
func (prover *Prover) Mount(router Router) {
	for path, target := range prover.listEndpoints() {
		router.HandleHTTP("POST "+path, httpapi.ScopeAudit, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			stream := &responseStream{response: response, contentType: target.contentType}
			if err := prover.serveRequest(target, stream, request); err != nil {
				stream.reportError(err)
			}
		}))
	}
}

func encodeResult[T any](prove func(context.Context, Query) (T, error)) func(context.Context, Query, io.Writer) error {
	return func(ctx context.Context, query Query, output io.Writer) error {
		document, err := prove(ctx, query)
		if err != nil {
			return err
		}
		return json.NewEncoder(output).Encode(document)
	}
}

// AuthorizeTable checks that grant covers the queried table. The Prove methods do not check it.
func AuthorizeTable(grant httpapi.Grant, query *Query) error {
	name, err := query.ParseTableName()
	if err == nil && !grant.AllowsTable(name.Database, name.Table) {
		return fmt.Errorf("%w: token %q does not cover table %q", ErrForbidden, grant.Name, query.Table)
	}
	return err
}

func authorizeAnyToken(httpapi.Grant, *Query) error { return nil }

func authorizeAllTables(grant httpapi.Grant, _ *Query) error {
	if len(grant.Tables) > 0 {
		return fmt.Errorf("%w: this request concerns every table, but token %q covers only %q", ErrForbidden, grant.Name, grant.Tables)
	}
	return nil
}

func (prover *Prover) serveRequest(target endpoint, stream *responseStream, request *http.Request) error {
	var query Query
	decoder := json.NewDecoder(http.MaxBytesReader(stream.response, request.Body, maxQueryBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&query); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	query.Grant = httpapi.GetGrant(request.Context())
	if err := target.authorize(query.Grant, &query); err != nil {
		return err
	}

	return prover.writeResponse(target.slots, stream, request, func(ctx context.Context, output io.Writer) error {
		return target.write(ctx, query, output)
	})
}

// ServeDocument responds with the output or error of write, under the concurrency limit and write
// timeout of the prover's own documents. write may read the stores: Close cancels and awaits it.
func (prover *Prover) ServeDocument(response http.ResponseWriter, request *http.Request, contentType string, write func(context.Context, io.Writer) error) {
	prover.serveInSlot(prover.documentSlots, response, request, contentType, write)
}

// ServeStatus is ServeDocument with a limit of its own, so that proofs which wait for a quorum do not delay the report of that outage.
func (prover *Prover) ServeStatus(response http.ResponseWriter, request *http.Request, contentType string, write func(context.Context, io.Writer) error) {
	prover.serveInSlot(prover.statusSlots, response, request, contentType, write)
}

func (prover *Prover) serveInSlot(slots chan struct{}, response http.ResponseWriter, request *http.Request, contentType string, write func(context.Context, io.Writer) error) {
	stream := &responseStream{response: response, contentType: contentType}
	if err := prover.writeResponse(slots, stream, request, write); err != nil {
		stream.reportError(err)
	}
}

// writeResponse calls write while it holds one of slots.
func (prover *Prover) writeResponse(slots chan struct{}, stream *responseStream, request *http.Request, write func(context.Context, io.Writer) error) error {
	prover.requestMutex.RLock()
	defer prover.requestMutex.RUnlock()
	ctx, cancel := context.WithCancel(prover.lifetime)
	defer cancel()
	defer context.AfterFunc(request.Context(), cancel)()
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
	case <-time.After(prover.source.WaitTimeout):
		return fmt.Errorf("%w: this verifier is already serving %d such requests", ErrUnavailable, cap(slots))
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: the verifier is stopping", ErrUnavailable)
	}

	defer stream.interruptWhenDone(prover.lifetime)()
	output := bufio.NewWriterSize(stream, writeChunkBytes)
	if err := write(ctx, output); err != nil {
		return err
	}
	return output.Flush()
}

// responseStream writes a response body with a deadline per chunk, so that a stalled client cannot
// hold a slot.
type responseStream struct {
	ctx         context.Context
	response    http.ResponseWriter
	contentType string
	hasStarted  bool
}

// interruptWhenDone makes a blocked Write fail when ctx ends, until the result is called.
func (stream *responseStream) interruptWhenDone(ctx context.Context) (stop func()) {
	stream.ctx = ctx
	interrupted := make(chan struct{})
	cancel := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		stream.setDeadline(time.Now())
	})
	return func() {
		if !cancel() {
			<-interrupted
		}
	}
}

func (stream *responseStream) setDeadline(deadline time.Time) {
	// It fails only if the connection is closed, and then the next write fails too.
	_ = http.NewResponseController(stream.response).SetWriteDeadline(deadline)
}

func (stream *responseStream) Write(content []byte) (written int, err error) {
	if !stream.hasStarted {
		stream.hasStarted = true
		stream.response.Header().Set("Content-Type", stream.contentType)
		stream.response.Header().Set("X-Content-Type-Options", "nosniff")
		stream.response.Header().Set("Trailer", ErrorTrailer+", "+ErrorStatusTrailer)
	}
	for written < len(content) && err == nil {
		stream.setDeadline(time.Now().Add(writeTimeout))
		if stream.ctx.Err() != nil {
			return written, stream.ctx.Err()
		}
		var count int
		count, err = stream.response.Write(content[written:min(len(content), written+writeChunkBytes)])
		written += count
	}
	return written, err
}

func (stream *responseStream) reportError(err error) {
	if stream.hasStarted {
		stream.response.Header().Set(ErrorTrailer, strconv.QuoteToASCII(err.Error()))
		stream.response.Header().Set(ErrorStatusTrailer, strconv.Itoa(GetStatusCode(err)))
		return
	}
	httpapi.WriteError(stream.response, GetStatusCode(err), err)
}

// GetStatusCode returns the HTTP status for the class of err.
func GetStatusCode(err error) int {
	switch {
	case errors.Is(err, ErrInvalidQuery):
		return http.StatusBadRequest
	case errors.Is(err, ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, ErrNotFound):
		return http.StatusUnprocessableEntity // 404 means that the node is no verifier.
	case errors.Is(err, ErrUnavailable), errors.Is(err, archive.ErrUnavailable):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}
