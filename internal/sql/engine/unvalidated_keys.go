package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
)

// recordUnvalidatedTables notes the tables whose foreign keys the next SET foreign_key_checks = 1 validates.
func (session *Session) recordUnvalidatedTables(planned *ddl.Plan) {
	if !session.PostponesForeignKeys {
		return
	}
	session.pruneUnvalidatedTables()
	for _, name := range planned.ListUnvalidatedTables(session.engine.node.Store().Snapshot().Catalog()) {
		if !slices.Contains(session.unvalidatedTables, name) {
			session.unvalidatedTables = append(session.unvalidatedTables, name)
			session.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown, "The foreign keys of table %s are validated when foreign_key_checks is set to 1", name))
		}
	}
}

func (session *Session) pruneUnvalidatedTables() {
	objects := session.engine.node.Store().Snapshot().Catalog()
	session.unvalidatedTables = slices.DeleteFunc(session.unvalidatedTables, func(name ddl.Name) bool {
		schema := objects.FindSchema(name.Database, name.Table)
		return schema == nil || !schema.HasUnvalidatedForeignKey()
	})
}

func assignsForeignKeyChecks(assignment *ast.SetVarExpr) bool {
	return assignment.Scope != ast.SetScope_User && strings.EqualFold(assignment.Name.Name.String(), variable.ForeignKeyChecks)
}

// validateForeignKeys follows a SET statement, and acts if that has set foreign_key_checks to 1.
func (session *Session) validateForeignKeys(tree *ast.Set) error {
	if len(session.unvalidatedTables) == 0 || session.PostponesForeignKeys || !slices.ContainsFunc(tree.Exprs, assignsForeignKeyChecks) {
		return nil
	}
	session.pruneUnvalidatedTables()
	// A job would not see the rows of the open transaction, and its schema change would abort that transaction.
	if session.isExplicit || session.hasWriteStatement {
		for _, name := range session.unvalidatedTables {
			session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeTransactionInProgress,
				"The foreign keys of table %s are not validated until the transaction ends", name))
		}
		return nil
	}
	return session.runValidationJobs()
}

// resumeValidation validates the keys that SET foreign_key_checks = 1 skipped, once the transaction has ended.
// A failure is a warning, because an error would tell the client that its transaction did not commit.
func (session *Session) resumeValidation() {
	if len(session.unvalidatedTables) == 0 || session.PostponesForeignKeys || session.transaction != nil {
		return
	}
	session.pruneUnvalidatedTables()
	if err := session.runValidationJobs(); err != nil {
		session.addWarning("Warning", clienterror.Build(err))
	}
}

func (session *Session) runValidationJobs() error {
	var code sqlerror.Code
	var failures []string
	for _, name := range session.unvalidatedTables {
		text := fmt.Sprintf("ALTER TABLE %s ENABLE KEYS", name)
		if err := session.executeInternalDDL(text); err != nil {
			cause := clienterror.Build(err)
			code, failures = cmp.Or(code, cause.Code), append(failures, text+" failed: "+cause.Message)
		}
	}
	session.unvalidatedTables = nil
	if len(failures) > 0 {
		return sqlerror.NewError(code, "foreign_key_checks is 1, but foreign keys remain unvalidated: %s", strings.Join(failures, "; "))
	}
	return nil
}

// executeInternalDDL commits a schema statement without the client's transaction, idempotency key or last receipt.
func (session *Session) executeInternalDDL(text string) error {
	statement, err := parse.Parse(text, parse.Options{})
	if err != nil {
		return err
	}
	return session.runIsolated(func() error { return session.executeDDL(statement) })
}
