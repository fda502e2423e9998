package ledgerdb

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/vinterhall/vinterdb/internal/changelist"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	historyName = "ledger_history"
	changesName = "ledger_changes"
)

// ErrUnboundArgument reports that the columns of a table function depend on a
// placeholder that has no value yet.
var ErrUnboundArgument = errors.New("the table name is a placeholder")

// versionFunction is LEDGER_HISTORY(table, key...) or LEDGER_CHANGES(table, from_height, to_height).
type versionFunction struct {
	name      string
	database  sql.Database
	arguments []sql.Expression
	timeline  *history.Timeline
	// output is the last definition that had the name.
	output  *relation.Definition
	columns sql.Schema
}

var _ sql.ExecSourceRel = (*versionFunction)(nil)

// LookUpTableFunction takes name in lower case.
func LookUpTableFunction(name string) (sql.TableFunction, bool) {
	if name != historyName && name != changesName {
		return nil, false
	}
	return &versionFunction{name: name}, true
}

func (call *versionFunction) NewInstance(ctx *sql.Context, database sql.Database, arguments []sql.Expression) (sql.Node, error) {
	if len(arguments) < 2 || call.name == changesName && len(arguments) > 3 {
		return nil, wire.NewError(wire.CodeWrongArguments, "Use LEDGER_HISTORY('table', key...) or LEDGER_CHANGES('table', from_height, to_height)")
	} else if _, isUnbound := arguments[0].(*expression.BindVar); isUnbound {
		return nil, ErrUnboundArgument
	}
	text, err := override.Evaluate(ctx, arguments[0], nil)
	if err != nil {
		return nil, err
	}
	name := ddl.Name{Database: ctx.GetCurrentDatabase(), Table: text.Text()}
	if qualifier, tableName, isQualified := strings.Cut(name.Table, "."); isQualified {
		name = ddl.Name{Database: qualifier, Table: tableName}
	}
	source, instance := newSource(ctx), &versionFunction{name: call.name, database: database, arguments: arguments}
	if err := source.session.CheckTablePrivilege(account.Select, name.Database, name.Table); err != nil {
		return nil, err
	}
	if instance.timeline, err = changelist.LoadTimeline(source.Ledger(), source.Store(), source.snapshot, name.Database, name.Table); err != nil {
		return nil, err
	}
	last := instance.timeline.GetLastDefinition()
	if last == nil {
		return nil, wire.NewError(wire.CodeUnknownTable, "Table '%s.%s' doesn't exist", name.Database, name.Table)
	}
	if instance.output, err = relation.NewDefinition(last.Schema); err != nil {
		return nil, err
	}
	instance.columns = describeVersionColumns(instance.output)
	return instance, nil
}

func (call *versionFunction) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	arguments := make([]table.Value, len(call.arguments)-1)
	for index, argument := range call.arguments[1:] {
		var err error
		if arguments[index], err = override.Evaluate(ctx, argument, row); err != nil {
			return nil, err
		}
	}
	reader := &versionReader{source: newSource(ctx), timeline: call.timeline, output: call.output}
	reader.origins.Ledger = reader.Ledger()
	return reader.newIterator(func(emit func(sql.Row) error) error {
		if reader.emit = emit; call.name == historyName {
			return reader.readHistory(arguments)
		}
		return reader.readChanges(arguments)
	}), nil
}

func (call *versionFunction) Name() string { return call.name }

func (call *versionFunction) String() string { return fmt.Sprint(call.name, call.arguments) }

func (call *versionFunction) Resolved() bool {
	return expression.ExpressionsResolved(call.arguments...)
}

func (call *versionFunction) IsReadOnly() bool { return true }

func (call *versionFunction) Schema(*sql.Context) sql.Schema { return call.columns }

func (call *versionFunction) Children() []sql.Node { return nil }

func (call *versionFunction) WithChildren(*sql.Context, ...sql.Node) (sql.Node, error) {
	return call, nil
}

func (call *versionFunction) Database() sql.Database { return call.database }

func (call *versionFunction) WithDatabase(database sql.Database) (sql.Node, error) {
	changed := *call
	changed.database = database
	return &changed, nil
}

func (call *versionFunction) Expressions() []sql.Expression { return call.arguments }

func (call *versionFunction) WithExpressions(_ *sql.Context, arguments ...sql.Expression) (sql.Node, error) {
	changed := *call
	changed.arguments = arguments
	return &changed, nil
}
