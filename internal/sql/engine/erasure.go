package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// executeErasure commits an open transaction and then the requests of ERASE HISTORY. It fails with sqlerror.CodeVotePending
// if a past value still needs other parties' requests.
func (execution *execution) executeErasure(cached *statement) error {
	session := execution.session
	var commands []txbody.Command
	var erasedCount int
	commit, err := session.runAutocommit(true, func(transaction *txn.Transaction) (err error) {
		execution.beginAttempt(session.Context(), transaction, true)
		if commands, err = execution.planErasure(cached); err != nil {
			return err
		}
		effect, err := session.predictErasure(transaction.Snapshot(), commands)
		if erasedCount = len(effect.Erased) + len(effect.Abandoned); err == nil && effect.RetainedCount > 0 && !effect.IsCounted {
			return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "This request would erase nothing, because the past values of that row need the request of %s", session.formatParties(effect.AwaitedParties))
		}
		for index := 0; index < len(commands) && err == nil; index++ {
			err = transaction.AddCommand(commands[index])
		}
		return err
	})
	if err = cmp.Or(err, checkVotes(commit)); err == nil {
		err = session.checkErasure(commit, commands)
	}
	if err == nil && erasedCount == 0 {
		session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeUnknown, "That key had no past value to erase. A current value is kept, so overwrite it or delete its row first"))
	}
	return err
}

// checkErasure takes the commands of a commit, which may be of any kind.
func (client *clientContext) checkErasure(commit Commit, commands []txbody.Command) error {
	if _, isErasure := commands[0].(txbody.RequestErasure); !isErasure {
		return nil
	}
	var effect erasure.Effect
	snapshot, err := loadSnapshot(client.Context(), client.engine.node.Store(), commit.Height)
	if err == nil {
		effect, err = client.predictErasure(snapshot, commands)
	}
	if err != nil {
		return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The request is recorded at position %d, but this node cannot tell whether it suffices; repeat it: %v", commit.Position, err)
	} else if effect.RetainedCount == 0 {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeVotePending, "The request is recorded at position %d, but past values stay readable (%d) until the same statement is run by %s",
		commit.Position, effect.RetainedCount, client.formatParties(effect.AwaitedParties))
}

// predictErasure returns the sum of the effects that requests would have after snapshot.
func (client *clientContext) predictErasure(snapshot *state.Snapshot, requests []txbody.Command) (erasure.Effect, error) {
	ctx, node := client.Context(), client.engine.node
	return readthrough.RunCancelable(ctx, func() (sum erasure.Effect, _ error) {
		for _, command := range requests {
			request := command.(txbody.RequestErasure)
			effect, err := node.Keyring().Erasures().PredictEffect(snapshot.WithContext(ctx),
				catalog.ErasureRequest{Rule: request.Rule, Key: request.Key, Party: cmp.Or(request.RemovedParty, node.Party())})
			if err != nil {
				return sum, err
			}
			sum.Add(effect)
		}
		return sum, nil
	})
}

func (client *clientContext) formatParties(parties []proof.PartyID) string {
	names, texts := client.engine.node.Ledger().Membership().ListPartyNames(), make([]string, len(parties))
	for index, party := range parties {
		if texts[index] = "'" + names.GetName(party) + "'"; client.engine.isRemovedParty(party) {
			texts[index] = "a quorum with FOR PARTY " + texts[index]
		}
	}
	return strings.Join(texts, ", ")
}

func (engine *Engine) isRemovedParty(id proof.PartyID) bool {
	_, isCurrent := engine.getMembership().FindParty(id)
	return !isCurrent
}

// planErasure returns a request for each rule that has had one of the columns, also in a dropped table of that name.
func (execution *execution) planErasure(cached *statement) (requests []txbody.Command, _ error) {
	session, statement := execution.session, cached.parsed.Erasure
	name, err := ddl.QualifyName(statement.Table, cached.database)
	if err == nil {
		err = cmp.Or(session.user.CheckPrivileges(account.Delete, account.NewScope(name.Database, name.Table)), session.transaction.Rules().RequireVersion(4, "ERASE HISTORY"))
	}
	parties, partyErr := session.findRemovedParties(statement.RemovedParty)
	if err = cmp.Or(err, partyErr); err != nil {
		return nil, err
	}
	var rules []erasure.Rule
	ctx, snapshot, tracker := session.Context(), session.transaction.Snapshot(), session.engine.node.Keyring().Erasures()
	for _, column := range statement.Columns {
		found, err := readthrough.RunCancelable(ctx, func() ([]erasure.Rule, error) {
			return tracker.FindRules(snapshot.WithContext(ctx), name.Database, name.Table, column)
		})
		if err != nil {
			return nil, err
		} else if len(found) == 0 {
			_, err := ddl.FindSchema(snapshot.Catalog(), name)
			return nil, cmp.Or[error](err, sqlerror.NewError(sqlerror.CodeWrongArguments,
				"Table '%s' has never had a column '%s' in a SELECT rule, and the ledger keeps all other values", name.Table, column))
		}
		rules = append(rules, slices.DeleteFunc(found, func(rule erasure.Rule) bool { return slices.Contains(rules, rule) })...)
	}
	var keyErr error
	for _, rule := range rules {
		key, err := execution.encodeErasedKey(rule.Schema, statement.Condition)
		if err == nil {
			for _, party := range parties {
				requests = append(requests, txbody.RequestErasure{Rule: rule.ID, Key: key, RemovedParty: party})
			}
		} else if keyErr = err; snapshot.Catalog().GetSchema(rule.Schema.ID) == nil {
			session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeUnknown, "The request omits an earlier table of that name: %v", err))
		} else {
			return nil, err
		}
	}
	if len(requests) == 0 {
		return nil, keyErr
	}
	return requests, nil
}

// findRemovedParties returns the removed parties that have had a name, or the ID 0 for an empty name.
func (client *clientContext) findRemovedParties(name string) ([]proof.PartyID, error) {
	if name == "" {
		return []proof.PartyID{0}, nil
	}
	names := client.engine.node.Ledger().Membership().ListPartyNames()
	parties := slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(id proof.PartyID) bool { return names[id] != name || !client.engine.isRemovedParty(id) })
	if len(parties) == 0 {
		return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "FOR PARTY needs the name of a removed party, and '%s' is none", name)
	}
	return parties, nil
}

// encodeErasedKey takes a condition that equates each column of the primary key with a constant.
func (execution *execution) encodeErasedKey(schema *table.Schema, condition ast.Expr) (key []byte, _ error) {
	equalities := parse.SplitConjunction(condition)
	for _, id := range schema.PrimaryKey {
		column := schema.GetColumn(id)
		index := slices.IndexFunc(equalities, func(source ast.Expr) bool { return isEqualityOn(source, column.Name) })
		if index < 0 || len(equalities) != len(schema.PrimaryKey) {
			return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "ERASE HISTORY needs exactly one condition 'column = value' for each column of the primary key of '%s', such as '%s', joined by AND",
				schema.Name, column.Name)
		}
		value, err := execution.evaluateKeyValue(column, equalities[index].(*ast.ComparisonExpr))
		if err != nil {
			return nil, err
		}
		key = column.Type.AppendKeyValue(key, value)
	}
	return key, nil
}

func isEqualityOn(source ast.Expr, columnName string) bool {
	comparison, isComparison := source.(*ast.ComparisonExpr)
	if !isComparison || comparison.Operator != ast.EqualStr {
		return false
	}
	column, isColumn := comparison.Left.(*ast.ColName)
	return isColumn && table.FoldName(column.Name.String()) == table.FoldName(columnName)
}

// evaluateKeyValue returns the value of column that satisfies equality. An erasure is final, so it refuses one that would be rounded.
func (execution *execution) evaluateKeyValue(column *table.Column, equality *ast.ComparisonExpr) (value table.Value, _ error) {
	ctx := &scalar.Context{Statement: &execution.scalar, Parameters: execution.template.Parameters}
	binder := execution.newPlanner("").newBindOptions(func(source ast.Expr) (*scalar.Expr, error) {
		switch name, isName := source.(*ast.ColName); {
		case isName && name == equality.Left:
			return scalar.NewConstant(value, scalar.NewColumnType(column)), nil
		case isName && strings.HasPrefix(name.Name.String(), "@"):
			if _, err := execution.session.getPublicVariable(name.Name.String()); err != nil {
				return nil, bind.NewDisclosureError("the key of an erasure request")
			}
		}
		return nil, nil
	}).Scalar
	operand, err := binder.Bind(equality.Right)
	if err == nil {
		value, err = scalar.EvaluateAssignment(ctx, column, operand)
	}
	if err != nil {
		return value, err
	}
	test, err := binder.Bind(equality)
	if err != nil {
		return value, err
	} else if result := test.Evaluate(ctx); result.IsNull() || result.Int() == 0 {
		return value, cmp.Or[error](ctx.Err(), sqlerror.NewError(sqlerror.CodeWrongArguments, "No value of column '%s' satisfies the condition of ERASE HISTORY", column.Name))
	}
	return value, nil
}
