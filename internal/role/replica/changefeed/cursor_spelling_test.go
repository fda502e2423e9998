package changefeed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestFeedResumesBetweenDeleteAndInsertOfRespelledKey(t *testing.T) {
	node := audittest.New(t, audittest.Options{})
	schema := &table.Schema{Database: "acme.example", Name: "parts", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "code", Type: table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.Collation0900AICI}})
	node.RequireCommitted(node.RunCommands(1, txbody.CreateDatabase{Name: schema.Database}))
	schema = node.CreateTable(1, schema)
	node.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewString("ab")))
	node.CommitWrites(1, schema,
		replaytest.NewDelete(schema, table.NewString("ab")), replaytest.NewInsert(schema, table.NewString("AB")), replaytest.NewInsert(schema, table.NewString("c")))
	readEvents := func(cursor string) (operations, cursors []string) {
		feed, err := changefeed.Open(node.Source.Ledger, node.Store, []string{"`acme.example`.parts"}, cursor)
		require.NoError(t, err)
		_, err = feed.ReadAvailable(func(event *changefeed.Event) error {
			operations, cursors = append(operations, string(event.Operation)), append(cursors, event.Cursor)
			return nil
		})
		require.NoError(t, err)
		return operations, cursors
	}
	operations, cursors := readEvents(changefeed.CursorStart)
	require.Equal(t, []string{"insert", "delete", "insert", "insert"}, operations)
	require.Regexp(t, "^1-4-2-", cursors[3], "earlier releases count one event per row version")
	for index, cursor := range cursors[:3] {
		_, remaining := readEvents(cursor)
		require.Equal(t, cursors[index+1:], remaining)
	}
}
