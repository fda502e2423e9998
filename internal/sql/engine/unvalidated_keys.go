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
	"github.com/vinterhall/vinterdb/internal/txn"
)

// recordUnvalidatedTables notes the tables whose foreign keys the next SET foreign_key_checks = 1 validates.
func (dumps *dumpLoader) recordUnvalidatedTables(planned *ddl.Plan) {
	if !dumps.session.PostponesForeignKeys {
		return
	}
	dumps.pruneUnvalidatedTables()
	for _, name := range planned.ListUnvalidatedTables(dumps.session.engine.node.Store().Snapshot().Catalog()) {
		if !slices.Contains(dumps.unvalidatedTables, name) {
			dumps.unvalidatedTables = append(dumps.unvalidatedTables, name)
			dumps.session.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown, "The foreign keys of table %s are validated when foreign_key_checks is set to 1", name))
		}
	}
}

func (dumps *dumpLoader) pruneUnvalidatedTables() {
	objects := dumps.session.engine.node.Store().Snapshot().Catalog()
	dumps.unvalidatedTables = slices.DeleteFunc(dumps.unvalidatedTables, func(name ddl.Name) bool {
		schema := objects.FindSchema(name.Database, name.Table)
		return schema == nil || !schema.HasUnvalidatedForeignKey()
	})
}

func assignsForeignKeyChecks(assignment *ast.SetVarExpr) bool {
	return assignment.Scope != ast.SetScope_User && strings.EqualFold(assignment.Name.Name.String(), variable.ForeignKeyChecks)
}

// validateForeignKeys follows a SET statement, and acts if that has set foreign_key_checks to 1.
func (dumps *dumpLoader) validateForeignKeys(tree *ast.Set) error {
	if len(dumps.unvalidatedTables) == 0 || dumps.session.PostponesForeignKeys || !slices.ContainsFunc(tree.Exprs, assignsForeignKeyChecks) {
		return nil
	}
	dumps.pruneUnvalidatedTables()
	// A job would not see the rows of the open transaction, and its schema change would abort that transaction.
	if dumps.session.isExplicit || dumps.session.hasWriteStatement {
		for _, name := range dumps.unvalidatedTables {
			dumps.session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeTransactionInProgress,
				"The foreign keys of table %s are not validated until the transaction ends", name))
		}
		return nil
	}
	return dumps.runValidationJobs()
}

// resumeValidation validates the keys that SET foreign_key_checks = 1 skipped, once the transaction has ended.
// A failure is a warning, because an error would tell the client that its transaction did not commit.
func (dumps *dumpLoader) resumeValidation() {
	if len(dumps.unvalidatedTables) == 0 || dumps.session.PostponesForeignKeys || dumps.session.transaction != nil {
		return
	}
	dumps.pruneUnvalidatedTables()
	if err := dumps.runValidationJobs(); err != nil {
		dumps.session.addWarning("Warning", clienterror.Build(err))
	}
}

func (dumps *dumpLoader) runValidationJobs() error {
	var code sqlerror.Code
	var failures []string
	for _, name := range dumps.unvalidatedTables {
		text := fmt.Sprintf("ALTER TABLE %s ENABLE KEYS", name)
		if err := dumps.executeInternalDDL(text, nil); err != nil {
			cause := clienterror.Build(err)
			code, failures = cmp.Or(code, cause.Code), append(failures, text+" failed: "+cause.Message)
		}
	}
	dumps.unvalidatedTables = nil
	if len(failures) > 0 {
		return sqlerror.NewError(code, "foreign_key_checks is 1, but foreign keys remain unvalidated: %s", strings.Join(failures, "; "))
	}
	return nil
}

// executeInternalDDL commits a schema statement without the client's transaction, idempotency key or last receipt.
func (dumps *dumpLoader) executeInternalDDL(text string, checkPrecondition func(*txn.Transaction) error) error {
	statement, err := parse.Parse(text, parse.Options{})
	if err != nil {
		return err
	}
	return dumps.session.runIsolated(func() error { return dumps.session.executeDDL(statement, checkPrecondition) })
}
