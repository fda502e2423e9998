package changefeed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Path is the HTTP path of the feed on a replica node.
const Path = "/v1/feed"

const (
	maxSubscribers = 256
	// progressInterval is the longest silence on a stream, and flushInterval the shortest.
	progressInterval = time.Second
	flushInterval    = 20 * time.Millisecond
	// writeTimeout disconnects a consumer that has stopped reading.
	writeTimeout = 5 * time.Minute
)

// Replica is the node that serves the feed.
type Replica interface {
	Ledger() *ledger.Store
	Store() *state.Store
	BeginRead(ctx context.Context) (isStale bool)
	Keyring() *keyring.Keyring
}

// NewHandler returns the handler that streams one JSON Event per line. A complete response ends with
// a progress event; after a failure the connection is aborted.
func NewHandler(replica Replica) http.Handler {
	subscribers := make(chan struct{}, maxSubscribers)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		select {
		case subscribers <- struct{}{}:
			defer func() { <-subscribers }()
		default:
			httpapi.WriteError(response, http.StatusServiceUnavailable, fmt.Errorf("this node already has %d subscribers", maxSubscribers))
			return
		}
		ctx := request.Context()
		query, err := parseQuery(request.URL.RawQuery)
		if err != nil {
			httpapi.WriteError(response, http.StatusBadRequest, err)
			return
		}
		for _, name := range query["table"] {
			if parsed := parseName(name); !httpapi.GetGrant(ctx).AllowsTable(parsed.Database, parsed.Table) {
				httpapi.WriteError(response, http.StatusForbidden, fmt.Errorf("the token does not cover table=%q", name))
				return
			}
		}
		feed, isStale, err := openAtReplica(ctx, replica, query["table"], cmp.Or(query.Get("cursor"), CursorStart))
		if errors.Is(err, ErrInvalidRequest) && !isStale {
			httpapi.WriteError(response, http.StatusBadRequest, err)
		} else if err != nil {
			httpapi.WriteError(response, http.StatusServiceUnavailable, err)
		} else {
			feed.setFormat(Format(query.Get("format")))
			if streamEvents(ctx, response, replica, feed, query.Get("follow") != "false") != nil {
				panic(http.ErrAbortHandler)
			}
		}
	})
}

// parseQuery refuses what the feed would otherwise ignore, such as a filter that the consumer takes to be in effect.
func parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	for name, values := range query {
		switch {
		case name != "table" && name != "cursor" && name != "follow" && name != "format":
			return nil, fmt.Errorf("%w: unknown parameter %.100q, expected table, cursor, follow or format", ErrInvalidRequest, name)
		case name != "table" && len(values) > 1:
			return nil, fmt.Errorf("%w: parameter %s occurs %d times, expected once", ErrInvalidRequest, name, len(values))
		case name == "format" && Format(values[0]) != FormatNative && !Format(values[0]).isDebezium():
			return nil, fmt.Errorf("%w: format=%.100q, expected %s, %s or %s", ErrInvalidRequest, values[0], FormatNative, FormatDebezium, FormatDebeziumWithSchema)
		case name == "follow" && values[0] != "true" && values[0] != "false":
			return nil, fmt.Errorf("%w: follow=%.100q, expected true or false", ErrInvalidRequest, values[0])
		}
	}
	return query, nil
}

// openAtReplica is Open, but tells a cursor that this node has yet to reach from one of a longer, abandoned branch.
func openAtReplica(ctx context.Context, replica Replica, names []string, cursorText string) (feed *Feed, isStale bool, err error) {
	isStale = replica.BeginRead(ctx)
	feed, err = Open(replica.Ledger(), replica.Store(), names, cursorText)
	if !errors.Is(err, ErrBehind) || isStale || replica.Ledger().Membership().Latest().Epoch == 1 {
		return feed, isStale, err
	}
	// A node that is not stale after this delay has every batch that was saved before the request.
	if err := notify.Sleep(ctx, relay.MaxStaleness); err != nil {
		return nil, true, err
	}
	isStale = replica.BeginRead(ctx)
	if feed, err = Open(replica.Ledger(), replica.Store(), names, cursorText); errors.Is(err, ErrBehind) && !isStale {
		err = fmt.Errorf("%w: cursor=%q is beyond the end of the ledger, so it belongs to another network or an abandoned branch", ErrInvalidRequest, cursorText)
	}
	return feed, isStale, err
}

func streamEvents(ctx context.Context, response http.ResponseWriter, replica Replica, feed *Feed, isFollowing bool) error {
	response.Header().Set("Content-Type", "application/x-ndjson")
	controller, buffered := http.NewResponseController(response), bufio.NewWriterSize(response, 64<<10)
	var line []byte
	var deadlineUpdateTime time.Time
	writeEvent := func(event *Event) error {
		if time.Since(deadlineUpdateTime) > time.Second {
			deadlineUpdateTime = time.Now()
			if err := controller.SetWriteDeadline(deadlineUpdateTime.Add(writeTimeout)); err != nil {
				return err
			}
		}
		line = feed.appendLine(line[:0], event)
		_, err := buffered.Write(line)
		return err
	}
	sendProgress := func(progress *Event) error {
		return errors.Join(writeEvent(progress), buffered.Flush(), controller.Flush(), ctx.Err())
	}
	feed.sendHeartbeat = sendProgress
	if httpapi.GetGrant(ctx).HasScope(httpapi.ScopeDisclose) {
		feed.rows.OpenValue = func(schema *table.Schema, ordinal int, sealed table.Value) (table.Value, string, error) {
			reader := txn.BeginReadOnly(replica.Store().Snapshot().WithContext(ctx))
			reader.SetKeyring(replica.Keyring())
			return reader.OpenValueOrExplain(schema, ordinal, sealed)
		}
	}
	if feed.snapshot != nil { // The consumer learns the height of the snapshot before its first row.
		if err := feed.reportDeliveredCursor(); err != nil {
			return err
		}
	}
	for {
		isStale := replica.BeginRead(ctx)
		progress, err := feed.ReadAvailable(writeEvent)
		if err != nil {
			return err
		}
		progress.Stale = isStale
		if err := sendProgress(&progress); err != nil || !isFollowing && !progress.More {
			return err
		}
		time.Sleep(flushInterval)
		waitContext, cancel := context.WithTimeout(ctx, progressInterval)
		err = replica.Store().WaitForHeight(waitContext, progress.Height+1)
		cancel()
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}
