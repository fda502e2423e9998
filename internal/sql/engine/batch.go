package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// unbatchableCalls restart their sequence, or have another value, in each transaction.
var unbatchableCalls = map[functionKey]string{{"rand", 1}: "RAND(seed)", {"last_receipt", 0}: "LAST_RECEIPT()"}

// batchRun runs a BATCH LIMIT statement. One query streams the primary keys of the matching rows from a
// fixed snapshot, and the statement runs once for each group of keys. Its transactions therefore read only
// their own rows, and concurrent writes to other rows cannot abort them.
type batchRun struct {
	transactionSeries
	batch      *parse.Batch
	database   string
	parameters []scalar.Parameter
	keyColumns []*table.Column
	// keys has the values of the keys that await their transaction, and lastKey those of the last committed one.
	keys, lastKey []scalar.Parameter
	// restricted is the statement for restrictedKeyCount keys.
	restricted         *statement
	restrictedKeyCount int
}

func (execution *execution) executeBatch(cached *statement) (dml.Result, error) {
	session := execution.session
	run := &batchRun{
		transactionSeries: transactionSeries{session: session},
		batch:             cached.parsed.Batch, database: cached.database, parameters: execution.template.Parameters,
	}
	isStale, err := session.beginRead()
	if isStale {
		err = cmp.Or(err, txn.ErrStale)
	}
	snapshot := session.engine.node.Store().Snapshot()
	session.replies.batchHeight = snapshot.Height()
	defer func() { session.replies.batchHeight = 0 }()
	if err := cmp.Or(err, run.validate()); err != nil {
		return dml.Result{}, err
	}
	if err := run.findKeyColumns(snapshot); err != nil {
		return dml.Result{}, err
	}
	// Planning the statement as written reports its errors even if no row matches.
	execution.beginAttempt(session.Context(), txn.BeginReadOnly(snapshot), true)
	if planned, err := execution.getPlan(cached, cached.parsed.Tree); err != nil {
		return dml.Result{}, err
	} else if planned.unbatchableCall != "" {
		return dml.Result{}, sqlerror.NewNotSupportedError("BATCH LIMIT with %s, which each transaction would evaluate separately; "+
			"use a user variable or a hash of the primary key", planned.unbatchableCall)
	}
	err = run.visitKeys(snapshot)
	if err == nil && len(run.keys) > 0 {
		err = run.commitKeys()
	}
	return run.finish(err, run.describeProgress(run.lastKey), run.describeProgress(run.keys))
}

func (run *batchRun) validate() error {
	session := run.session
	switch limit := session.engine.getMembership().Limits.MaxTransactionWrites; {
	case session.isReadOnly():
		return session.newReadOnlyError()
	case session.isExplicit || !session.IsAutocommit:
		return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "BATCH LIMIT commits its own transactions, so it needs autocommit and no open transaction")
	case session.requests.idempotency.key != "":
		return sqlerror.NewNotSupportedError("BATCH LIMIT with an idempotency key, which covers only one transaction")
	case run.batch.RowCount > limit:
		return sqlerror.NewError(sqlerror.CodeTransactionTooLarge, "BATCH LIMIT %d exceeds max_transaction_writes=%d", run.batch.RowCount, limit)
	}
	selectList := run.batch.SelectList
	return parse.Walk(&selectList, parse.Visitor{Enter: func(node ast.SQLNode) error {
		expression, isExpression := node.(ast.Expr)
		if call, isCall := node.(*ast.FuncExpr); isCall && call.Over != nil || isExpression && scalar.IsAggregate(expression) {
			return sqlerror.NewNotSupportedError("BATCH LIMIT with an aggregate or window function; read the table AS OF a height instead")
		}
		return nil
	}})
}

func (run *batchRun) findKeyColumns(snapshot *state.Snapshot) error {
	name, err := ddl.QualifyName(run.batch.Table, run.database)
	if err != nil {
		return err
	}
	if err := run.session.user.CheckPrivileges(account.Select, account.NewScope(name.Database, name.Table)); err != nil {
		return err
	}
	schema, err := run.findSourceSchema(snapshot, name)
	if err != nil {
		return err
	}
	if schema.HasHiddenPrimaryKey() {
		return sqlerror.NewNotSupportedError("BATCH LIMIT on table '%s', which has no primary key", schema.Name)
	}
	for _, id := range schema.PrimaryKey {
		column := schema.GetColumn(id)
		if column.Type.Kind == table.TypeTimestamp && run.session.HasZoneTransitions {
			return sqlerror.NewNotSupportedError("BATCH LIMIT on a TIMESTAMP key in a time zone whose offset changes; SET time_zone = '+00:00'")
		}
		run.keyColumns = append(run.keyColumns, column)
	}
	return nil
}

// findSourceSchema returns the table as it was at the height of the source's AS OF, if it has one.
func (run *batchRun) findSourceSchema(snapshot *state.Snapshot, name ddl.Name) (*table.Schema, error) {
	query, err := run.parseStatement("SELECT * FROM %s", run.batch.Source.Text)
	if err != nil {
		return nil, err
	} else if !query.parsed.ReadsHistory || snapshot.Catalog().FindView(name.Database, name.Table) != nil {
		schema, err := ddl.FindSchema(snapshot.Catalog(), name)
		previous := schema
		run.prepareAttempt = func(objects *catalog.Catalog) error {
			err := checkSamePrimaryKey(previous, objects)
			if err == nil {
				previous = objects.FindSchema(previous.Database, previous.Name)
			}
			return err
		}
		return schema, err
	}
	execution := run.session.acquireExecution()
	defer execution.release()
	execution.template.Parameters = append(execution.template.Parameters, run.getParameters(run.batch.Source)...)
	execution.beginAttempt(run.session.Context(), txn.BeginReadOnly(snapshot), true)
	planned, err := execution.getPlan(query, query.parsed.Tree)
	if err != nil {
		return nil, err
	}
	return planned.query.Query().Tables[0].Schema, nil
}

// checkSamePrimaryKey fails unless the names of source and of its key columns still denote them in objects.
// A rewrite assigns a new table ID, so the direct successor of source is accepted too.
func checkSamePrimaryKey(source *table.Schema, objects *catalog.Catalog) error {
	current := objects.FindSchema(source.Database, source.Name)
	isSameTable := current != nil && (current.ID == source.ID || objects.GetTable(current.ID).Predecessor == source.ID)
	if !isSameTable || !slices.EqualFunc(source.PrimaryKey, current.PrimaryKey, func(sourceID, currentID table.ColumnID) bool {
		sourceColumn, currentColumn := source.GetColumn(sourceID), current.GetColumn(currentID)
		return sourceID == currentID && sourceColumn.Name == currentColumn.Name && sourceColumn.Type.CanWidenTo(&currentColumn.Type)
	}) {
		return sqlerror.NewError(sqlerror.CodeConflict, "Table %s or its primary key was replaced", source.QualifiedName())
	}
	return nil
}

func (run *batchRun) formatKeyColumns() string {
	names := make([]string, len(run.keyColumns))
	for position, column := range run.keyColumns {
		names[position] = parse.QuoteIdentifier(column.Name)
	}
	return strings.Join(names, ", ")
}

func (run *batchRun) getParameters(fragment parse.Fragment) []scalar.Parameter {
	return run.parameters[fragment.FirstParameter:fragment.EndParameter]
}

// parseStatement bypasses the statement cache, because a list of keys makes a large plan.
func (run *batchRun) parseStatement(format string, arguments ...any) (*statement, error) {
	parsed, err := parse.Parse(fmt.Sprintf(format, arguments...), run.batch.Options)
	return newStatement(run.database, parsed, err), err
}

// visitKeys commits each full group of keys, and leaves the others in run.keys.
func (run *batchRun) visitKeys(snapshot *state.Snapshot) error {
	// The LIMIT overrides sql_select_limit.
	query, err := run.parseStatement("SELECT %s FROM %s WHERE %s ORDER BY %[1]s LIMIT %[4]d", run.formatKeyColumns(), run.batch.Source.Text, run.batch.Condition.Text, math.MaxInt64)
	if err != nil {
		return err
	}
	execution := run.session.acquireExecution()
	defer execution.release()
	execution.template.Parameters = slices.Concat(run.getParameters(run.batch.Source), run.getParameters(run.batch.Condition))
	execution.beginAttempt(run.session.Context(), txn.BeginReadOnly(snapshot), true)
	planned, err := execution.getPlan(query, query.parsed.Tree)
	if err != nil {
		return err
	}
	if hasVolatileExpression(planned.query.Query().Root) {
		return sqlerror.NewNotSupportedError("BATCH LIMIT with a random value, lock, wait or side effect in WHERE, which is evaluated twice for each row; " +
			"select a sample with a condition such as CRC32(id) %% 10 = 0")
	}
	execution.ctx.Reset(&execution.scalar, nil)
	columns := planned.query.Query().Columns
	environment := execution.environment
	environment.IsSerial = true
	_, err = planned.query.Run(environment, func(values []table.Value) error {
		for position, value := range values {
			run.keys = append(run.keys, newColumnParameter(&execution.ctx, &columns[position].Value.Type, value))
		}
		if len(run.keys) < run.batch.RowCount*len(run.keyColumns) {
			return nil
		}
		return run.commitKeys()
	})
	return err
}

// hasVolatileExpression differs from plan.IsVolatile in that it includes common tables.
func hasVolatileExpression(root plan.Node) (isVolatile bool) {
	plan.WalkAll(root, func(_ plan.Node, parts plan.Parts) {
		isVolatile = isVolatile || slices.ContainsFunc(parts.Expressions, (*scalar.Expr).IsVolatile)
	})
	return isVolatile
}

// newColumnParameter returns an argument that equals a value of a key column.
func newColumnParameter(ctx *scalar.Context, valueType *scalar.Type, value table.Value) scalar.Parameter {
	switch {
	case value.IsNull():
	case valueType.IsBinaryString():
		return scalar.Parameter{Value: value.Clone(), Form: scalar.FormBinary}
	case value.IsFloat():
		return scalar.Parameter{Value: table.NewFloat64(value.Float64())}
	case valueType.Kind == table.TypeTimestamp:
		return scalar.Parameter{Value: table.NewBytes(valueType.AppendText(ctx, nil, value))} // An argument is in the session's time zone.
	}
	return scalar.Parameter{Value: value.Clone()}
}

func (run *batchRun) commitKeys() (err error) {
	batch := run.batch
	if keyCount := len(run.keys) / len(run.keyColumns); keyCount != run.restrictedKeyCount {
		tuple := "(?" + strings.Repeat(",?", len(run.keyColumns)-1) + ")"
		run.restrictedKeyCount = keyCount
		run.restricted, err = run.parseStatement("%s WHERE (%s) AND (%s) IN (%s%s) %s",
			batch.Head.Text, batch.Condition.Text, run.formatKeyColumns(), tuple, strings.Repeat(","+tuple, keyCount-1), batch.Tail.Text)
	}
	if err == nil {
		err = run.commitStatement(run.restricted, template.Template{
			Parameters: slices.Concat(run.getParameters(batch.Head), run.getParameters(batch.Condition), run.keys, run.getParameters(batch.Tail)),
		})
	}
	if err == nil {
		run.lastKey = slices.Clone(run.keys[len(run.keys)-len(run.keyColumns):])
		run.keys = run.keys[:0]
	}
	return err
}

// describeProgress names the last of keys, or returns "" if there is none.
func (run *batchRun) describeProgress(keys []scalar.Parameter) string {
	if len(keys) == 0 {
		return ""
	}
	texts := make([]string, len(run.keyColumns))
	for position, parameter := range keys[len(keys)-len(texts):] {
		texts[position] = formatKeyLiteral(&run.keyColumns[position].Type, parameter)
	}
	return "up to and including primary key (" + strings.Join(texts, ", ") + ")"
}

// formatKeyLiteral returns an SQL literal with which a key column compares in the order of its key.
func formatKeyLiteral(columnType *table.Type, parameter scalar.Parameter) string {
	switch value := parameter.Value; {
	case parameter.Form == scalar.FormBinary:
		return fmt.Sprintf("X'%X'", value.Bytes())
	case value.Kind() == table.KindString:
		return parse.QuoteString(value.Text())
	case value.IsExactNumber() || value.IsFloat(): // An ENUM is ordered by its members' numbers.
		return value.String()
	default:
		return parse.QuoteString(string(columnType.AppendPrintableText(nil, value)))
	}
}
