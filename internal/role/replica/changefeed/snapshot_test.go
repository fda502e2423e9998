package changefeed

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func startDatabase(t testing.TB) (openFeed func(cursorText string) (*Feed, error)) {
	node := audittest.New(t, audittest.Options{})
	node.RequireCommitted(node.RunCommands(1, txbody.CreateDatabase{Name: "acme"}))
	for _, name := range []string{"parts", "orders"} {
		schema := &table.Schema{Database: "acme", Name: name, PrimaryKey: []table.ColumnID{1}}
		schema.AddColumn(table.Column{Name: "code", Type: table.Type{Kind: table.TypeVarBinary, Length: 8}})
		schema = node.CreateTable(1, schema)
		node.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewString("")), replaytest.NewInsert(schema, table.NewString("\x00")))
	}
	return func(cursorText string) (*Feed, error) {
		return Open(node.Source.Ledger, node.Store, []string{"acme.*"}, cursorText)
	}
}

func TestSnapshotResumesAtEachProgressEvent(t *testing.T) {
	openFeed := startDatabase(t)
	var actual []string
	for cursorText, isComplete := CursorSnapshot, false; !isComplete; {
		feed, err := openFeed(cursorText)
		require.NoError(t, err)
		require.NoError(t, feed.readSnapshot(func(event *Event) error {
			actual = append(actual, event.Table+string(event.New))
			return nil
		}, time.Time{}))
		progress, err := feed.buildProgressEvent()
		require.NoError(t, err)
		cursorText, isComplete = progress.Cursor, !progress.More
	}
	require.Equal(t, []string{`acme.parts{"code":"0x"}`, `acme.parts{"code":"0x00"}`, `acme.orders{"code":"0x"}`, `acme.orders{"code":"0x00"}`}, actual)
}

func FuzzCursor(f *testing.F) {
	openFeed := startDatabase(f)
	for _, seed := range []string{"4-", "4-3-64-00ff-0123456789ab", "4-18446744073709551615-0--", "1-2-1-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, cursorText string) {
		if _, err := openFeed(cursorText); !errors.Is(err, ErrInvalidRequest) && !errors.Is(err, ErrBehind) {
			require.NoError(t, err)
		}
	})
}
