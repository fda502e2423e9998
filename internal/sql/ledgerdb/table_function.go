package ledgerdb

import (
	"context"
	"strings"

	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	historyName = "ledger_history"
	changesName = "ledger_changes"
)

// CheckTableFunction returns an error unless there is a table function with that name and number of arguments.
func CheckTableFunction(name string, argumentCount int) error {
	name = strings.ToLower(name)
	switch {
	case name != historyName && name != changesName:
		return sqlerror.NewError(sqlerror.CodeDoesNotExist, "Table function %s does not exist", name)
	case argumentCount < 2 || name == changesName && argumentCount > 3:
		return sqlerror.NewError(sqlerror.CodeWrongArguments, "Use LEDGER_HISTORY('table', key...) or LEDGER_CHANGES('table', from_height, to_height)")
	}
	return nil
}

// NewTableFunction returns a call of LEDGER_HISTORY or LEDGER_CHANGES on the table with the given name.
// It is valid only for the session's snapshot.
func NewTableFunction(cancel context.Context, session Session, function string, name ddl.Name) (*plan.VirtualTable, error) {
	node, snapshot, database, tableName := session.Node(), session.Snapshot(), strings.Clone(name.Database), strings.Clone(name.Table)
	timeline, err := readthrough.RunCancelable(cancel, func() (*history.Timeline, error) {
		return changelist.LoadTimeline(node.Ledger(), node.Store(), snapshot, database, tableName)
	})
	if err != nil {
		return nil, err
	}
	last := timeline.GetLastDefinition()
	if last == nil {
		return nil, sqlerror.NewError(sqlerror.CodeUnknownTable, "Table '%s.%s' doesn't exist", name.Database, name.Table)
	}
	scan := func(ctx *scalar.Context, request plan.VirtualRequest, emit func([]table.Value) error) error {
		reader := &versionReader{source: newSource(ctx, emit), name: name, timeline: timeline, output: last.Schema, isRead: request.IsRead}
		reader.origins.Ledger = reader.Ledger()
		reader.session.Transaction().MarkHistoryRead()
		if strings.EqualFold(function, historyName) {
			return reader.readHistory(&request)
		}
		return reader.readChanges(&request)
	}
	return &plan.VirtualTable{
		Name: function, Columns: describeVersionColumns(last.Schema), ConfidentialColumns: describeConfidentialColumns(timeline, last.Schema), Scan: scan,
		IndexedColumnCount: changeIndexCount, IsAscendingOnly: strings.EqualFold(function, changesName),
	}, nil
}
