package engine

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// dispatchWrite runs a client's write statement in one transaction or in several.
func (execution *execution) dispatchWrite(cached *statement) (dml.Result, error) {
	if err := execution.session.dumps.checkFailedReload(execution.session.process.text); err != nil {
		return dml.Result{}, err
	} else if cached.parsed.Batch == nil && !execution.isOversizedDumpInsert() {
		return execution.executeWrite(cached)
	}
	activeCommitCount := execution.session.engine.activeCommitCount
	activeCommitCount.Add(1)
	defer activeCommitCount.Add(-1)
	if cached.parsed.Batch != nil {
		return execution.executeBatch(cached)
	}
	return execution.executeDumpInsert(cached)
}

// beginWrite returns the state for an attempt at a write statement.
func (execution *execution) beginWrite() *dml.Execution {
	session, write := execution.session, &execution.write
	if write.Session != nil {
		write.Reset()
	}
	write.Environment, write.Session, write.Writer = execution.environment, session, session.Writer()
	write.Writer.TemporaryTables = execution.temporaryTarget
	write.RepeatedRowCount, write.RepeatedParameters = execution.template.RepeatedRowCount, execution.template.RepeatedParameters
	write.PublishesConditions, write.LocksInScans = session.PublishesConditions, true
	return write
}

func (execution *execution) runWrite(planned *statementPlan) error {
	if err := planned.readViews(execution.environment.Transaction); err != nil {
		return err
	}
	write := execution.beginWrite()
	err := planned.write.Run(write)
	if write.HasWithheldThreshold {
		execution.session.hasWithheldThreshold = true
	}
	result := &write.Result
	execution.addToChecksum(table.NewUint(result.AffectedRows), table.NewUint(result.LastInsertID), table.NewUint(execution.assignedID), table.NewString(result.Info))
	return err
}

func (execution *execution) executeWrite(cached *statement) (dml.Result, error) {
	return execution.executeCheckedWrite(cached, nil)
}

// executeCheckedWrite fails an attempt whose catalog does not pass checkCatalog, which may be nil.
func (execution *execution) executeCheckedWrite(cached *statement, checkCatalog func(*catalog.Catalog) error) (dml.Result, error) {
	commit, err := execution.runPlanned(cached, cached.parsed.Tree, true, func(planned *statementPlan) error {
		if checkCatalog != nil {
			if err := checkCatalog(execution.environment.Transaction.Catalog()); err != nil {
				return err
			}
		}
		return execution.runWrite(planned)
	})
	execution.completeRecord(cached, err)
	return completeResult(execution.write.Result, execution.assignedID, commit), err
}

// completeResult returns what the client receives for a write. commit is zero unless the statement was a transaction of its own.
func completeResult(result dml.Result, assignedID uint64, commit Commit) dml.Result {
	if commit.Position != 0 {
		result.ApplyCommittedCount(commit.AffectedRows)
	}
	// LAST_INSERT_ID(expression) also sets the ID that the client receives.
	if assignedID != 0 && result.GeneratedID == 0 {
		result.LastInsertID = assignedID
	}
	return result
}

// readViews records the views that the plan expands. A deferred write uses them without running their queries.
func (planned *statementPlan) readViews(transaction *txn.Transaction) error {
	for _, program := range planned.programs {
		for _, view := range program.Query().Views {
			if err := transaction.ReadView(view); err != nil {
				return err
			}
		}
	}
	return nil
}
