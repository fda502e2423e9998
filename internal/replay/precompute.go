package replay

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// precomputedChange is the result of computeChange on the committed row. Its effect is 0 if there is none.
type precomputedChange struct {
	newRow  []byte
	columns table.ColumnSet
	work    uint64
	effect  txbody.Effect
}

// precomputer evaluates the expressions of a bulk write in parallel, ahead of stageWrite. It affects no outcome:
// stageWrite computes each change that it did not reach or that failed.
//
// The transaction may abort before it is charged for a result. So the precomputer works in rounds. The first may use
// the writes' share of the free allowance, and each later one as much work as has been charged since the one before.
type precomputer struct {
	schema *table.Schema
	checks *tableChecks
	// writes is a prefix of the table's writes. rows has their committed rows.
	writes  []txbody.Write
	rows    [][]byte
	changes []precomputedChange
	// usedWork is the transaction's work at the last round.
	usedWork uint64
}

// newPrecomputer runs the first round, unless writes are too few or have no expressions.
func (executor *executor) newPrecomputer(written *catalog.Table, writes []txbody.Write, totalWriteCount int) *precomputer {
	if len(writes) < 2*minRowsPerWorker || executor.workerCount == 1 || written.Schema.HasConfidentialColumns() ||
		!writes[0].Kind.IsDeferred() && countCheckBytes(written.Schema) == 0 {
		return nil
	}
	allowance := executor.meter.allowance / uint64(totalWriteCount) * uint64(len(writes))
	rows := executor.loadCommittedRows(written.Schema.ID, writes, allowance)
	checks, err := executor.checks.getChecks(written.Schema, executor.rules)
	if len(rows) < minRowsPerWorker || err != nil {
		return nil
	}
	bulk := &precomputer{schema: written.Schema, checks: checks, writes: writes[:len(rows)], rows: rows, changes: make([]precomputedChange, len(rows))}
	bulk.runRound(executor, 0, allowance)
	return bulk
}

// loadCommittedRows stops after maxBytes, and at the first write for which computeChange would need more than its row.
func (executor *executor) loadCommittedRows(id table.ID, writes []txbody.Write, maxBytes uint64) [][]byte {
	rows := make([][]byte, 0, len(writes))
	for byteCount := uint64(0); len(rows) < len(writes) && byteCount < maxBytes; {
		write := &writes[len(rows)]
		isPlainInsert := write.Kind == txbody.Insert && write.Allowed == 0
		if !isPlainInsert && !write.Kind.HasKey() || write.Source != nil || !executor.hasKey(write) || !isValidKeyLength(write.Key) {
			break
		}
		row, err := executor.writer.GetData(id, write.Key)
		if err != nil || (row == nil) != isPlainInsert {
			break
		}
		rows, byteCount = append(rows, row), byteCount+uint64(len(row))
	}
	return rows
}

// findChange returns the change of the write at index, or nil. bulk may be nil.
func (bulk *precomputer) findChange(executor *executor, index int) *precomputedChange {
	const minRoundWork = 1 << 20
	if bulk == nil || index >= len(bulk.changes) {
		return nil
	}
	change := &bulk.changes[index]
	if chargedWork := executor.meter.used - bulk.usedWork; change.effect == 0 && chargedWork >= minRoundWork {
		bulk.runRound(executor, index, chargedWork)
	}
	if change.effect == 0 {
		return nil
	}
	return change
}

// runRound gives the workers interleaved blocks of the writes from start on, so that their results are about a prefix.
func (bulk *precomputer) runRound(parent *executor, start int, maxWork uint64) {
	const blockLength, minBlockCount = 16, 16
	bulk.usedWork = parent.meter.used
	workerCount := min(parent.workerCount, 1+(len(bulk.writes)-start)/(blockLength*minBlockCount))
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			worker := &executor{
				rules: parent.rules, membership: parent.membership, party: parent.party, meter: workMeter{limit: maxWork / uint64(workerCount)},
				checks: checkCache{checks: map[*table.Schema]*tableChecks{bulk.schema: bulk.checks}},
			}
			worker.evaluator.Rules = parent.rules
			for first := start + workerIndex*blockLength; first < len(bulk.writes); first += workerCount * blockLength {
				if bulk.computeBlock(worker, first, min(first+blockLength, len(bulk.writes))) != nil {
					return
				}
			}
		})
	}
	workers.Wait()
}

func (bulk *precomputer) computeBlock(worker *executor, first, end int) error {
	for index := first; index < end; index++ {
		if bulk.changes[index].effect != 0 {
			continue
		}
		if err := worker.chargeWork(workPerLookup); err != nil {
			return err
		}
		write, initialWork := &bulk.writes[index], worker.meter.used
		change := rowChange{schema: bulk.schema, key: write.Key, oldRow: bulk.rows[index], columns: table.AllColumns}
		worker.evaluator.WorkCeiling = 1 + (worker.meter.limit-initialWork)<<expressionWorkShift
		effect, err := worker.computeChange(&change, write, nil, 0, 0)
		if err != nil {
			return err
		}
		bulk.changes[index] = precomputedChange{change.newRow, change.columns, worker.meter.used - initialWork, effect}
	}
	return nil
}

// canUsePrecomputed reports whether computeChange would have exactly the result of executor.precomputed, for a row that lastWriter wrote.
func (executor *executor) canUsePrecomputed(lastWriter proof.Position) bool {
	return executor.precomputed != nil && lastWriter != executor.position && executor.evaluator.Work == 0 &&
		executor.meter.isWithinLimit(executor.precomputed.work)
}
