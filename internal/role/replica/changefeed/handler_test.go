package changefeed

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// currentReplica implements the one method that a stream without follow calls.
type currentReplica struct{ Replica }

func (currentReplica) BeginRead(context.Context) bool { return false }

// flushRecorder records the lines of each flush.
type flushRecorder struct {
	*httptest.ResponseRecorder
	flushes [][]byte
}

func (*flushRecorder) SetWriteDeadline(time.Time) error { return nil }

func (recorder *flushRecorder) Flush() {
	recorder.flushes = append(recorder.flushes, bytes.Clone(recorder.Body.Bytes()))
	recorder.Body.Reset()
}

func TestStreamSendsProgressWhileSkippingToCursor(t *testing.T) {
	node := audittest.New(t, audittest.Options{})
	schema := &table.Schema{Database: "acme", Name: "parts", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "code", Type: table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.Collation0900AICI}})
	node.RequireCommitted(node.RunCommands(1, txbody.CreateDatabase{Name: schema.Database}))
	schema = node.CreateTable(1, schema)
	node.CommitWrites(1, schema,
		replaytest.NewInsert(schema, table.NewString("a")), replaytest.NewInsert(schema, table.NewString("b")), replaytest.NewInsert(schema, table.NewString("c")))
	openFeed := func(cursorText string) *Feed {
		feed, err := Open(node.Source.Ledger, node.Store, []string{"acme.parts"}, cursorText)
		require.NoError(t, err)
		feed.heartbeatInterval = 0
		return feed
	}
	expected := Event{Operation: OperationProgress, Height: node.Store.Height() - 1, More: true}
	var err error
	expected.Cursor, err = openFeed(CursorStart).formatCursor(cursor{completedHeight: expected.Height, eventCount: 2})
	require.NoError(t, err)

	response := &flushRecorder{ResponseRecorder: httptest.NewRecorder()}
	require.NoError(t, streamEvents(t.Context(), response, currentReplica{}, openFeed(expected.Cursor), false))
	require.Len(t, response.flushes, 3)
	for _, flushed := range response.flushes[:2] {
		require.Equal(t, string(expected.appendLine(nil)), string(flushed))
	}
	require.Regexp(t, `^.*"new":\{"code":"c"\}\}\n.*"progress".*\n$`, string(response.flushes[2]))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	response = &flushRecorder{ResponseRecorder: httptest.NewRecorder()}
	require.ErrorIs(t, streamEvents(ctx, response, currentReplica{}, openFeed(expected.Cursor), false), context.Canceled)
	require.Len(t, response.flushes, 1, "a canceled request ends the scan")
}

func TestFeedRefusesParametersThatItWouldIgnore(t *testing.T) {
	for query, expected := range map[string]string{
		"from_height=300": "from_height", "cursor=now&cursor=start": "occurs 2 times", "follow=0": "expected true or false", "cursor=now;follow=false": "semicolon", "cursor=%zz": "escape",
	} {
		response := httptest.NewRecorder()
		NewHandler(nil).ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+"?table=acme.parts&"+query, nil))
		require.Equal(t, http.StatusBadRequest, response.Code, query)
		require.Contains(t, response.Body.String(), expected)
	}
}
