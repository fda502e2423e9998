package replay

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// precomputedUpdate is the result of applyDeferred on the committed row. Its effect is 0 if there is none.
type precomputedUpdate struct {
	newRow  []byte
	columns table.ColumnSet
	work    uint64
	effect  txbody.Effect
}

// precomputeUpdates evaluates the deferred updates of a bulk write in parallel, and returns the results for a prefix of writes.
// It affects no outcome: stageWrite evaluates the others, and those that failed. The transaction may abort before it is
// charged for a result, so loading the rows and evaluating them each stop at the share of its free allowance that
// writes have among its totalWriteCount.
func (executor *executor) precomputeUpdates(written *catalog.Table, writes []txbody.Write, totalWriteCount int) []precomputedUpdate {
	if len(writes) < 2*minRowsPerWorker || executor.workerCount == 1 {
		return nil
	}
	schema, maxWork := written.Schema, executor.meter.allowance/uint64(totalWriteCount)*uint64(len(writes))
	rows := executor.loadUpdatedRows(schema.ID, writes, maxWork)
	if len(rows) < 2*minRowsPerWorker {
		return nil
	}
	updates, chunkLength := make([]precomputedUpdate, len(rows)), computeChunkLength(len(rows), executor.workerCount)
	var workers sync.WaitGroup
	for start := 0; start < len(rows); start += chunkLength {
		end := min(start+chunkLength, len(rows))
		workers.Go(func() {
			evaluateUpdates(updates[start:end], executor.rules, schema, writes[start:end], rows[start:end], maxWork/uint64(len(rows))*uint64(end-start))
		})
	}
	workers.Wait()
	return updates
}

// loadUpdatedRows returns the committed rows of the leading writes that are deferred updates without lookups.
func (executor *executor) loadUpdatedRows(id table.ID, writes []txbody.Write, maxBytes uint64) (rows [][]byte) {
	for byteCount := uint64(0); len(rows) < len(writes) && byteCount < maxBytes; {
		write := &writes[len(rows)]
		if write.Kind != txbody.DeferredUpdate || write.Source != nil || !isValidKeyLength(write.Key) {
			break
		}
		row, _ := executor.writer.GetData(id, write.Key) // stageWrite repeats an error.
		if row == nil {
			break
		}
		if rows == nil {
			rows = make([][]byte, 0, len(writes))
		}
		rows, byteCount = append(rows, row), byteCount+uint64(len(row))
	}
	return rows
}

// evaluateUpdates fills updates up to the first error, which includes the use of maxWork.
func evaluateUpdates(updates []precomputedUpdate, rules format.Rules, schema *table.Schema, writes []txbody.Write, rows [][]byte, maxWork uint64) {
	worker := &executor{rules: rules, meter: workMeter{limit: maxWork}}
	worker.evaluator.Rules = rules
	for i := range updates {
		if worker.chargeWork(workPerColumn*len(schema.Columns)) != nil {
			return
		}
		change, initialWork := rowChange{schema: schema, key: writes[i].Key, oldRow: rows[i], columns: table.AllColumns}, worker.meter.used
		worker.evaluator.WorkCeiling = 1 + (maxWork-initialWork)<<expressionWorkShift
		effect, err := worker.applyDeferred(&change, &writes[i], nil)
		if err != nil {
			return
		}
		updates[i] = precomputedUpdate{change.newRow, change.columns, worker.meter.used - initialWork, effect}
	}
}
