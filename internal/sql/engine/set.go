package engine

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// executeSet evaluates all values before it assigns the first, as MySQL does.
func (execution *execution) executeSet(cached *statement, tree *ast.Set) (err error) {
	var computed []table.Value
	if slices.ContainsFunc(tree.Exprs, needsEvaluation) {
		_, err = execution.runPlanned(cached, tree, false, func(planned *statementPlan) (err error) {
			if err := execution.lockSelectedRows(cached, planned); err != nil {
				return err
			}
			computed, err = execution.readSingleRow(planned)
			return err
		})
	}
	if err == nil && len(tree.Exprs) > 1 {
		err = execution.validateAssignments(tree, computed)
	}
	if err == nil {
		err = execution.assignValues(execution.session, tree, computed)
	}
	return err
}

// validateAssignments runs the assignments on a copy of the session without its transaction, so that an invalid one prevents all.
func (execution *execution) validateAssignments(tree *ast.Set, computed []table.Value) error {
	session := execution.session
	names := make([]string, len(tree.Exprs))
	for index, assignment := range tree.Exprs {
		names[index] = foldVariableName(assignment.Name.Name.String())
	}
	trial := newSession(session.engine, new(wire.Conn), session.identity)
	trial.login = session.login
	trial.objects, trial.process.ctx, trial.Settings = session.objects.copyVariables(names), session.Context(), session.Clone()
	trial.isExplicit, trial.request.key = session.isInTransaction(), session.request.key
	return execution.assignValues(trial, tree, computed)
}

func (execution *execution) assignValues(session *Session, tree *ast.Set, computed []table.Value) (err error) {
	for index, position := 0, 0; index < len(tree.Exprs) && err == nil; index++ {
		switch assignment := tree.Exprs[index]; {
		case !needsEvaluation(assignment):
			err = execution.assignPlainValue(session, assignment)
			continue
		case assignment.Scope == ast.SetScope_User:
			err = session.assignResult(assignment.Name.Name.String(), computed[position], execution.resultQuery, position)
		default:
			err = session.assignSystemVariable(assignment, computed[position])
		}
		position++
	}
	return err
}

// needsEvaluation is false for the usual values of system variables, which need no snapshot.
func needsEvaluation(assignment *ast.SetVarExpr) bool {
	switch source := assignment.Expr.(type) {
	case *ast.Default, *ast.SQLVal, *ast.NullVal:
		return assignment.Scope == ast.SetScope_User
	case *ast.ColName:
		return assignment.Scope == ast.SetScope_User || strings.HasPrefix(source.String(), "@")
	}
	return true
}

func (planner *planner) bindSet(tree *ast.Set) (*plan.Query, error) {
	query := &ast.Select{}
	for _, assignment := range tree.Exprs {
		if needsEvaluation(assignment) {
			query.SelectExprs = append(query.SelectExprs, &ast.AliasedExpr{Expr: assignment.Expr})
		}
	}
	bound, err := planner.newBinder(nil).BindInsertedQuery(nil, query)
	if err != nil {
		return nil, err
	}
	return bound, checkSystemAssignments(tree, bound)
}

func (execution *execution) assignPlainValue(session *Session, assignment *ast.SetVarExpr) (err error) {
	var literal scalar.Parameter
	switch source := assignment.Expr.(type) {
	case *ast.Default:
		// SET NAMES has no definition, and takes NULL for its default.
		if definition, err := variable.LookUp(assignment.Name.Name.String()); err == nil {
			literal.Value = definition.Default
		}
	case *ast.ColName:
		literal.Value = table.NewString(source.String())
	case *ast.SQLVal:
		if index, isPlaceholder := scalar.FindParameterIndex(source); isPlaceholder && index < len(execution.template.Parameters) {
			literal = execution.template.Parameters[index]
		} else {
			literal, err = scalar.ParseLiteral(source)
		}
	}
	if err != nil {
		return err
	}
	return session.assignSystemVariable(assignment, literal.Value)
}

func (session *Session) assignSystemVariable(assignment *ast.SetVarExpr, value table.Value) error {
	if assignment.Scope != ast.SetScope_None && assignment.Scope != ast.SetScope_Session {
		return sqlerror.NewNotSupportedError("SET %s: a node's settings come from its configuration", strings.ToUpper(string(assignment.Scope)))
	}
	switch name, text := strings.ToLower(assignment.Name.Name.String()), value.Text(); name {
	case "names", "charset":
		value = table.NewString(cmp.Or(text, "utf8mb4"))
		if err := session.setVariable(variable.CharacterSetConnection, value); err != nil {
			return err
		}
		clientErr := session.setVariable(variable.CharacterSetClient, value)
		resultsErr := session.setVariable(variable.CharacterSetResults, value)
		if err := cmp.Or(clientErr, resultsErr); err != nil || name == "names" {
			return err
		}
		return session.setVariable(variable.CollationConnection, session.Get(variable.CollationDatabase))
	case ast.TransactionStr:
		if text != ast.TxReadOnly && text != ast.TxReadWrite {
			return nil // Every isolation level runs as SERIALIZABLE.
		} else if assignment.Scope == ast.SetScope_Session {
			return session.setVariable(variable.TransactionReadOnly, table.NewBool(text == ast.TxReadOnly))
		} else if session.isInTransaction() {
			return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "Transaction characteristics can't be changed while a transaction is in progress")
		}
		session.accessMode = strings.Clone(text)
		return nil
	default:
		return session.setVariable(name, value)
	}
}
