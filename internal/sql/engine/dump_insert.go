package engine

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// dumpRowCount is the number of rows in each transaction of an oversized INSERT of a dump.
const dumpRowCount = 5000

// isOversizedDumpInsert reports whether the statement is an INSERT of a dump with more rows than a transaction
// can have. A dump limits only the length of its statements, and turns unique_checks off or locks the table.
func (execution *execution) isOversizedDumpInsert() bool {
	session := execution.session
	return execution.template.RepeatedRowCount > 0 && session.IsAutocommit && !session.isExplicit && session.requests.idempotency.key == "" &&
		execution.template.RepeatedRowCount >= session.engine.getMembership().Limits.MaxTransactionWrites &&
		(session.holdsWriteLocks || !session.GetFlag(variable.UniqueChecks))
}

func (execution *execution) executeDumpInsert(cached *statement) (dml.Result, error) {
	session := execution.session
	limit := session.engine.getMembership().Limits.MaxTransactionWrites
	chunkRowCount := min(dumpRowCount, max(limit/4, 1)) // A row of a REPLACE takes several writes.
	chunks, series := splitRows(&execution.template, chunkRowCount), transactionSeries{session: session}
	generatedIDs, err := series.checkChunks(cached, chunks)
	if err != nil {
		return dml.Result{}, err
	}
	for index, chunk := range chunks {
		series.prepareAttempt = func(*catalog.Catalog) error {
			if current := session.recording.current; current.generatedIDs == nil {
				current.generatedIDs = generatedIDs[index]
			}
			return nil
		}
		if err := series.commitStatement(cached, chunk); err != nil {
			const progress = "up to and including row %d"
			return series.finish(err, fmt.Sprintf(progress, index*chunkRowCount), fmt.Sprintf(progress, index*chunkRowCount+chunk.RepeatedRowCount+1))
		}
	}
	session.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown, "The %d rows exceed max_transaction_writes=%d, so they were committed in %d transactions",
		execution.template.RepeatedRowCount+1, limit, series.transactionCount))
	return series.finish(nil, "", "")
}

// splitRows returns the arguments of an INSERT for each chunkRowCount rows of scanned.
func splitRows(scanned *template.Template, chunkRowCount int) (chunks []template.Template) {
	width := len(scanned.RepeatedParameters) / scanned.RepeatedRowCount
	for cells := range slices.Chunk(slices.Concat(scanned.Parameters[:width], scanned.RepeatedParameters), chunkRowCount*width) {
		chunks = append(chunks, template.Template{
			Parameters: slices.Concat(cells[:width], scanned.Parameters[width:]), RepeatedRowCount: len(cells)/width - 1, RepeatedParameters: cells[width:],
		})
	}
	return chunks
}

// checkChunks runs all chunks in one transaction and rolls it back. Afterwards only a concurrent write or a fault can fail one.
// It returns the AUTO_INCREMENT values that it allocated for each chunk.
func (series *transactionSeries) checkChunks(cached *statement, chunks []template.Template) (generatedIDs [][]generatedRange, _ error) {
	session := series.session
	results, warnings, accessMode := session.statementResults, slices.Clone(session.warnings), session.accessMode
	defer func() {
		session.Rollback()
		session.statementResults, session.warnings, session.accessMode = results, warnings, accessMode
	}()
	session.isExplicit = true
	var chunkStart txn.Savepoint
	for _, chunk := range chunks {
		if _, err := series.executeWithRetries(cached, chunk); err != nil {
			return nil, err
		}
		if err := session.Writer().CheckPostponedForeignKeys(chunkStart); err != nil {
			return nil, err
		}
		generatedIDs = append(generatedIDs, session.recording.current.generatedIDs)
		chunkStart = session.transaction.Savepoint()
		session.transaction.RenewWriteLimits(session.engine.getMembership().Limits)
	}
	return generatedIDs, nil
}
