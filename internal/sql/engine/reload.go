package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// dumpLoader follows the dump that a session loads. It restores the tables of a refused one, and validates postponed
// foreign keys, by running statements of its own in that session.
type dumpLoader struct {
	session *Session
	dumpState
}

type dumpState struct {
	reloadedTables []*reloadedTable
	// unvalidatedTables are those of recordUnvalidatedTables.
	unvalidatedTables []ddl.Name
}

// reloadedTable is a table that a dump has dropped, until the dump has moved on from its definition and rows.
// If one of those is refused, the session restores the table from the history.
type reloadedTable struct {
	name ddl.Name
	// commit is the DROP, and nextAutoIncrement the counter before it.
	commit            Commit
	nextAutoIncrement uint64
	// isOfDatabase says that the whole database was dropped.
	isOfDatabase bool
	// createdID is that of the table which the dump has created under name, or 0.
	createdID table.ID
	// committedRowCount bounds the row versions that the session has added since it created the table.
	committedRowCount uint64
	// pendingRowCount is the number of rows that the open transaction has affected.
	pendingRowCount      uint64
	isCreated, hasFailed bool
}

func (reloaded *reloadedTable) hasName(name ddl.Name) bool {
	return table.FoldName(reloaded.name.Database) == table.FoldName(name.Database) && table.FoldName(reloaded.name.Table) == table.FoldName(name.Table)
}

// recordReloadedTables follows the commit of planned.
func (dumps *dumpLoader) recordReloadedTables(planned *ddl.Plan, commit Commit, isOfDatabase bool) {
	for _, reloaded := range dumps.reloadedTables {
		if reloaded.createdID == 0 && reloaded.hasName(planned.Table) && slices.ContainsFunc(planned.Commands, isTableCreation) {
			if created := dumps.session.engine.node.Store().Snapshot().Catalog().FindSchema(planned.Table.Database, planned.Table.Table); created != nil {
				reloaded.createdID = created.ID
			}
		}
	}
	for _, schema := range planned.ReloadedTables {
		added := &reloadedTable{name: ddl.Name{Database: schema.Database, Table: schema.Name}, commit: commit, isOfDatabase: isOfDatabase}
		added.nextAutoIncrement, _ = dumps.session.engine.node.PeekAutoIncrement(schema.ID) // Without it, the restored rows determine the counter.
		dumps.reloadedTables = append(slices.DeleteFunc(dumps.reloadedTables, func(other *reloadedTable) bool { return other.hasName(added.name) }), added)
	}
}

func isTableCreation(command txbody.Command) bool {
	_, isCreation := command.(txbody.CreateTable)
	return isCreation
}

// findReloadedTable returns nil unless text creates or fills one of session.dumps.reloadedTables.
func (dumps *dumpLoader) findReloadedTable(text string) *reloadedTable {
	if len(dumps.reloadedTables) == 0 {
		return nil
	}
	database, name := parse.FindLoadedTable(text, dumps.session.ParserOptions)
	for _, reloaded := range dumps.reloadedTables {
		if reloaded.hasName(ddl.Name{Database: cmp.Or(database, dumps.session.database), Table: name}) {
			return reloaded
		}
	}
	return nil
}

// checkFailedReload keeps a client that continues after errors from adding the rest of a dump's rows to the restored ones.
func (dumps *dumpLoader) checkFailedReload(text string) error {
	if reloaded := dumps.findReloadedTable(text); reloaded != nil && reloaded.hasFailed {
		return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The load of table %s has failed. Drop the table again, or SET unique_checks = 1 to write to it", reloaded.name)
	}
	return nil
}

// trackReload follows the statement text, whose result is cause, and returns the error for the client.
func (dumps *dumpLoader) trackReload(text string, cause error) error {
	target, isOpen := dumps.findReloadedTable(text), dumps.session.isInTransaction()
	if index := slices.IndexFunc(dumps.reloadedTables, (*reloadedTable).hasPendingRows); index >= 0 && cause != nil && !isOpen {
		target = dumps.reloadedTables[index] // The commit of its rows was refused.
	}
	switch {
	case !dumps.session.isLoadingDump():
		dumps.reloadedTables = nil
	case dumps.session.statement.isPrepare:
	case cause == nil && target != nil && isOpen:
		target.isCreated, target.pendingRowCount = true, target.pendingRowCount+uint64(max(dumps.session.affectedRowCount, 0))
	case cause == nil && target != nil:
		target.isCreated, target.committedRowCount = true, target.committedRowCount+uint64(max(dumps.session.affectedRowCount, 0))
	case cause == nil && !parse.IsBlank(text) && !parse.StartsWithKeyword(text, "SET", "LOCK", "ALTER", "BEGIN", "START", "SHOW"):
		dumps.reloadedTables = slices.DeleteFunc(dumps.reloadedTables, func(other *reloadedTable) bool { return other.isCreated })
	case cause != nil && target != nil && !target.hasFailed && !isAttemptError(cause) && dumps.session.requests.idempotency.key == "":
		cause = dumps.restoreAfterRefusal(target, clienterror.Build(cause))
	}
	if !dumps.session.isInTransaction() {
		for _, reloaded := range dumps.reloadedTables {
			reloaded.pendingRowCount = 0
		}
	}
	return cause
}

func (reloaded *reloadedTable) hasPendingRows() bool { return reloaded.pendingRowCount > 0 }

// confirmReloadedRows follows the commit of the session's transaction.
func (dumps *dumpLoader) confirmReloadedRows() {
	for _, reloaded := range dumps.reloadedTables {
		reloaded.committedRowCount, reloaded.pendingRowCount = reloaded.committedRowCount+reloaded.pendingRowCount, 0
	}
}

// restoreAfterRefusal rolls back, and restores failed and the tables that thereby lose rows. If the database of failed
// was dropped, it also restores the tables that the dump has not reached.
func (dumps *dumpLoader) restoreAfterRefusal(failed *reloadedTable, cause *sqlerror.Error) error {
	dumps.session.Rollback()
	var outcomes []string
	for _, reloaded := range dumps.reloadedTables {
		isRefused := reloaded == failed || reloaded.hasPendingRows()
		if !isRefused && (reloaded.isCreated || !reloaded.isOfDatabase || reloaded.commit != failed.commit) {
			continue
		} else if err := dumps.restoreTable(reloaded); err != nil {
			outcomes = append(outcomes, fmt.Sprintf("Table %s could not be restored, and its earlier rows are at height %d: %s", reloaded.name, reloaded.commit.Height-1, clienterror.Build(err).Message))
		} else if isRefused {
			outcomes = append(outcomes, fmt.Sprintf("Table %s has been restored to its state before the dump dropped it", reloaded.name))
		}
	}
	// A client usually stops at the error, so it does not reach the end of the dump, which validates the foreign keys.
	dumps.pruneUnvalidatedTables()
	pending := dumps.unvalidatedTables
	if err := dumps.session.runIsolated(func() error {
		dumps.unvalidatedTables, dumps.session.PostponesForeignKeys = pending, false
		return dumps.runValidationJobs()
	}); err != nil {
		outcomes = append(outcomes, "Some foreign keys remain unvalidated")
	}
	failed.isCreated, failed.hasFailed = true, true
	dumps.reloadedTables = []*reloadedTable{failed}
	return sqlerror.NewError(cause.Code, "%.512s. %s", cause.Message, strings.Join(outcomes, ". "))
}

// restoreTable runs with the session's privileges, which ddl.Plan.ReloadedTables shows to suffice.
func (dumps *dumpLoader) restoreTable(reloaded *reloadedTable) error {
	store, name := dumps.session.engine.node.Store(), reloaded.name
	earlier, err := loadSnapshot(dumps.session.Context(), store, reloaded.commit.Height-1)
	if err != nil {
		return err
	}
	schema, err := ddl.FindSchema(earlier.Catalog(), name)
	if err != nil {
		return err
	}
	if err := dumps.session.runIsolated(func() error { return dumps.recreateTable(reloaded, earlier, schema) }); err != nil {
		return err
	}
	dumps.recordUnvalidatedTables(&ddl.Plan{Table: name, Commands: []txbody.Command{txbody.CreateTable{Schema: schema}}})
	return nil
}

// recreateTable replaces the table of reloaded by the one that schema describes in earlier. It changes the session's settings.
func (dumps *dumpLoader) recreateTable(reloaded *reloadedTable, earlier *state.Snapshot, schema *table.Schema) error {
	store, name := dumps.session.engine.node.Store(), reloaded.name
	dumps.session.database, dumps.session.IsAutocommit, dumps.session.KeepsZeroAutoIncrement, dumps.session.TimeZone = name.Database, true, true, time.UTC
	if store.Snapshot().Catalog().FindSchema(name.Database, name.Table) != nil {
		if err := dumps.session.runIsolated(func() error {
			// A dump's DROP would refuse a table that cannot be filled.
			return cmp.Or(dumps.session.Set(variable.UniqueChecks, table.NewBool(true)), dumps.executeInternalDDL(fmt.Sprint("DROP TABLE ", name), reloaded.checkSoleWriter))
		}); err != nil {
			return err
		}
	}
	if err := dumps.executeInternalDDL(ddl.FormatCreateTable(schema, earlier.Catalog(), dumps.session.engine.getMembership(), reloaded.nextAutoIncrement, time.UTC), nil); err != nil {
		return err
	}
	// The batch of the DROP can have written to the table before it.
	final, err := loadSnapshot(dumps.session.Context(), store, reloaded.commit.Height)
	if err != nil {
		return err
	}
	return dumps.copyRows(final, schema)
}

// checkSoleWriter fails unless the table of that name is the one that the dump created, and has only the dump's row versions.
// It reads the whole table, so transaction aborts if another write precedes its commit.
func (reloaded *reloadedTable) checkSoleWriter(transaction *txn.Transaction) error {
	loaded := transaction.Catalog().FindSchema(reloaded.name.Database, reloaded.name.Table)
	if loaded == nil || loaded.ID != reloaded.createdID || transaction.Snapshot().VersionCount(loaded.ID) > reloaded.committedRowCount {
		return errors.New("another session has created or written the table since")
	}
	return transaction.RecordRange(loaded, state.Range{Index: table.PrimaryIndex}, table.AllColumns)
}

// copyRows inserts the rows that schema has in source into the present table of that name.
func (dumps *dumpLoader) copyRows(source *state.Snapshot, schema *table.Schema) error {
	if schema.HasConfidentialColumns() && source.RowCount(schema.ID) > 0 {
		return sqlerror.NewError(sqlerror.CodeConflict, "another session has written confidential values to the table")
	}
	var names []string
	for _, column := range schema.Columns {
		if !column.Hidden {
			names = append(names, parse.QuoteIdentifier(column.Name))
		}
	}
	parsed, err := parse.Parse(fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)", parse.QuoteIdentifier(schema.Name), strings.Join(names, ","), strings.Repeat(",?", len(names)-1)), parse.Options{})
	if err != nil {
		return err
	}
	insert, series, limits := newStatement(schema.Database, parsed, nil), transactionSeries{session: dumps.session}, &dumps.session.engine.getMembership().Limits
	rows, ctx := source.Scan(schema.ID, state.Range{Index: table.PrimaryIndex}), scalar.Context{Statement: &scalar.Statement{Zone: time.UTC}}
	defer rows.Close()
	values := make([]table.Value, len(schema.Columns))
	for hasRow := rows.Next(); hasRow; {
		var cells []scalar.Parameter
		for size := 0; hasRow && !isRestoredChunkFull(limits, len(cells)/len(names), size); hasRow = rows.Next() {
			data := slices.Clone(rows.Row().Data) // The values alias it.
			if err := schema.DecodeRow(values, data); err != nil {
				return err
			}
			for ordinal := range schema.Columns {
				if column := &schema.Columns[ordinal]; !column.Hidden {
					cells = append(cells, newColumnParameter(&ctx, new(scalar.NewColumnType(column)), values[ordinal]))
				}
			}
			size += len(data)
		}
		chunk := template.Template{Parameters: cells[:len(names)], RepeatedParameters: cells[len(names):], RepeatedRowCount: len(cells)/len(names) - 1}
		if err := series.commitStatement(insert, chunk); err != nil {
			return err
		}
	}
	if err := rows.Err(); err != nil || series.result.AffectedRows == source.RowCount(schema.ID) {
		return err
	}
	return fmt.Errorf("restored %d rows, expected %d", series.result.AffectedRows, source.RowCount(schema.ID))
}

// isRestoredChunkFull leaves room in the transaction for one more row and for the checks of foreign keys.
func isRestoredChunkFull(limits *proof.Limits, rowCount, size int) bool {
	return rowCount >= min(dumpRowCount, max(limits.MaxTransactionWrites/4, 1)) || size > (limits.MaxTransactionBytes-limits.MaxRowBytes)/4
}
