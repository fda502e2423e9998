package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// executeDDL commits an open transaction and then the schema statement, as MySQL does.
// It returns once the change is in force, or with sqlerror.CodeVotePending if votes are missing.
// checkPrecondition, unless nil, runs first in each attempt of the statement's transaction.
func (session *Session) executeDDL(statement *parse.Statement, checkPrecondition func(*txn.Transaction) error) error {
	if err := session.commitImplicitly(); err != nil {
		return err
	}
	var planned *ddl.Plan
	execution := session.acquireExecution()
	defer execution.release()
	commit, err := session.runAutocommit(true, func(transaction *txn.Transaction) (err error) {
		execution.beginAttempt(session.Context(), transaction, true)
		if checkPrecondition != nil {
			if err := checkPrecondition(transaction); err != nil {
				return err
			}
		}
		planned, err = execution.planDDL(statement)
		for _, command := range planned.Commands {
			if alteration, isAlteration := command.(txbody.AlterTable); err == nil && isAlteration && !session.KeepsZeroAutoIncrement {
				err = session.Writer().CheckNewAutoIncrement(session.Context(), alteration.Schema)
			}
			if err == nil {
				err = transaction.AddCommand(command)
			}
		}
		return err
	})
	if err := cmp.Or(err, checkVotes(commit)); err != nil {
		return err
	}
	for _, note := range planned.Notes {
		session.addWarning("Note", note)
	}
	if err := session.engine.waitForJob(session.Context(), commit); err != nil {
		return err
	}
	_, isOfDatabase := statement.Tree.(*ast.DBDDL)
	session.dumps.recordReloadedTables(planned, commit, isOfDatabase)
	session.dumps.recordUnvalidatedTables(planned)
	return session.warnOfUnappliedAutoIncrement(planned)
}

// checkVotes takes the commit of a schema statement, whose count is that of the missing votes.
func checkVotes(commit Commit) error {
	if commit.AffectedRows == 0 {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeVotePending, "The change is not in force. This party's vote is recorded at position %d; the number of further parties that must run the same statement is %d",
		commit.Position, commit.AffectedRows)
}

// warnOfUnappliedAutoIncrement warns unless the value of the table option AUTO_INCREMENT, if any, is the next one.
func (client *clientContext) warnOfUnappliedAutoIncrement(planned *ddl.Plan) error {
	node, requested := client.engine.node, planned.NextAutoIncrement
	schema := node.Store().Snapshot().Catalog().FindSchema(planned.Table.Database, planned.Table.Table)
	if schema == nil || requested == 0 {
		return nil
	}
	if dml.FindAutoIncrement(schema) < 0 {
		client.addWarning("Warning", sqlerror.NewError(sqlerror.CodeUnknown, "AUTO_INCREMENT = %d was not applied: table '%s' has no AUTO_INCREMENT column", requested, schema.Name))
		return nil
	}
	next, err := node.PeekAutoIncrement(schema.ID)
	if err == nil && next > requested {
		client.addWarning("Warning", sqlerror.NewError(sqlerror.CodeUnknown, "AUTO_INCREMENT = %d was not applied: the next value is %d, because lower ones are used or reserved", requested, next))
	}
	return err
}

func (client *clientContext) isLoadingDump() bool {
	return client.PostponesForeignKeys && !client.GetFlag(variable.UniqueChecks)
}

// planCommands plans statement on the catalog of the session's transaction.
func (execution *execution) planCommands(statement *parse.Statement, membership *proof.Membership) (*ddl.Plan, error) {
	return ddl.PlanStatement(execution.newSchemaEnvironment(membership), statement)
}

func (execution *execution) newSchemaEnvironment(membership *proof.Membership) ddl.Environment {
	session := execution.session
	return ddl.Environment{
		Cancel:  execution.scalar.Cancel,
		Catalog: session.transaction.Catalog(), Membership: membership, Party: session.engine.node.Party(),
		User: session.user, Database: session.database, SQLMode: session.Get(variable.SQLMode).Text(), TimeZone: session.TimeZone,
		DefersForeignKeys: session.PostponesForeignKeys, DefaultDatabasePolicy: session.Get(variable.DefaultDatabasePolicy).Text(),
		LoadsDump: session.isLoadingDump(), ConnectionCollation: session.Collation, ResolveViewNames: execution.resolveViewNames, CheckView: execution.checkView, EvaluateDefault: execution.evaluateDefault,
		CheckReinsertion: func(current, recreated *table.Schema) error {
			err := session.Writer().CheckReinsertion(session.Context(), session.user, current, recreated)
			if dml.DescribeViolation(err) != nil || errors.Is(err, expr.ErrOverflow) {
				return clienterror.Build(err)
			}
			return err
		},
	}
}

func (execution *execution) planDDL(statement *parse.Statement) (*ddl.Plan, error) {
	session := execution.session
	planned, err := execution.planCommands(statement, session.engine.getMembership())
	readErr := planned.RecordReads(session.transaction)
	if err := cmp.Or(err, readErr); err != nil {
		return planned, err
	}
	node := session.engine.node
	matcher := ddl.VoteMatcher{
		Cancel: execution.scalar.Cancel, Ledger: node.Ledger(), Store: node.Store(), Snapshot: session.transaction.Snapshot(), EvaluateDefault: execution.evaluateDefaultAt,
	}
	return planned, matcher.AdoptFills(planned)
}

func (execution *execution) evaluateDefaultAt(column *table.Column, now time.Time) (table.Value, error) {
	startTime := execution.scalar.Now
	defer func() { execution.scalar.Now = startTime }()
	execution.scalar.Now = now
	return execution.evaluateDefault(column)
}

func (execution *execution) resolveViewNames(tree ast.SelectStatement, viewDatabase string) (parse.Replacements, error) {
	return execution.newPlanner(execution.session.database).newBinder(nil).ResolveViewNames(tree, viewDatabase)
}

func (execution *execution) checkView(view *catalog.View) error {
	planner := execution.newPlanner(view.Database)
	planner.createdView = view
	query, err := planner.bindAllColumns(view.Name, false)
	if err != nil {
		return err
	}
	query.Views = slices.DeleteFunc(query.Views, func(used *catalog.View) bool { return used == view })
	// Entering the program records the reads of the definitions that the view uses.
	return execute.NewProgram(query).Evaluate(execution.environment, func(*scalar.Context) error { return nil })
}

func (execution *execution) evaluateDefault(column *table.Column) (table.Value, error) {
	source, err := ddl.ParseDefault(cmp.Or(column.Default, "NULL"))
	if err != nil {
		return table.Value{}, err
	}
	expression, err := execution.newPlanner("").newBindOptions(nil).Scalar.BindDefault(source)
	if err != nil {
		return table.Value{}, err
	}
	return scalar.EvaluateAssignment(&scalar.Context{Statement: &execution.scalar}, column, expression)
}
