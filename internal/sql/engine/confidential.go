package engine

import (
	"fmt"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FormatParty implements plan.PartyNamer.
func (execution *execution) FormatParty(id table.PartyID) string {
	if name, exists := execution.session.engine.node.Ledger().Membership().ListPartyNames()[id]; exists {
		return "'" + name + "'"
	}
	return fmt.Sprint("party ", id)
}

// getResultSecrecy returns the secrecy that a variable gets from a column of query. Another party's view can make any of its
// columns depend on a confidential value, by its choice of rows.
func getResultSecrecy(query *plan.Query, position int) plan.Secrecy {
	if query.ForeignConfidentialView != nil {
		return plan.Secret
	}
	return query.Taint.GetSecrecy(query.Columns[position].Value)
}

// checkSystemAssignments takes the query of bindSet. A system variable can reach the ledger, as idempotency_key does.
func checkSystemAssignments(tree *ast.Set, query *plan.Query) error {
	position := 0
	for _, assignment := range tree.Exprs {
		if !needsEvaluation(assignment) {
			continue
		} else if assignment.Scope != ast.SetScope_User && getResultSecrecy(query, position) != plan.Public {
			return bind.NewDisclosureError("assigned to the system variable " + assignment.Name.Name.String())
		}
		position++
	}
	return nil
}

// getPublicVariable returns a user variable for PREPARE or EXECUTE, whose text and parameters count as public.
func (client *clientContext) getPublicVariable(name string) (userVariable, error) {
	stored := client.objects.variables[foldVariableName(strings.TrimPrefix(name, "@"))]
	if stored.secrecy != plan.Public {
		return userVariable{}, bind.NewDisclosureError("passed to PREPARE or EXECUTE")
	}
	return stored, nil
}

// withholdRevealingAbort returns the error of a commit that would abort and still give confidential values to their new readers.
func (session *Session) withholdRevealingAbort(request *txn.CommitRequest) error {
	outcome, err := session.transaction.FindRevealingAbort(request)
	if outcome == nil || err != nil {
		return err
	}
	return session.explainAbort(txn.CommitResult{Outcome: *outcome}, request.Body)
}

func newForeignViewError(view *catalog.View) error {
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied,
		"A transaction that writes or locks cannot use the view '%s.%s': it belongs to another party and reads a confidential column, which the ledger could reveal", view.Database, view.Name)
}

// buildWriteProgram is buildProgram for a query of a statement that writes.
func (planner *planner) buildWriteProgram(query *plan.Query) (*execute.Program, error) {
	if view := query.ForeignConfidentialView; view != nil {
		return nil, newForeignViewError(view)
	}
	return planner.buildProgram(query)
}

// admitForeignView precedes each query. After one with a ForeignConfidentialView, the transaction can no longer write.
func (session *Session) admitForeignView(query *plan.Query, locksRows bool) error {
	view := query.ForeignConfidentialView
	if view == nil {
		return nil
	} else if locksRows || session.hasWriteStatement {
		return newForeignViewError(view)
	} else if session.isInTransaction() {
		session.foreignView = view
	}
	return nil
}
