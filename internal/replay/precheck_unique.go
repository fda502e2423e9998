package replay

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof/table"
)

// errNeedsScan ends a check on a goroutine that may not read the indexes.
var errNeedsScan = errors.New("the key check needs an index scan")

// uniquePrecheck holds the results of checkUnique for one index and all staged changes. It affects no outcome: a change that
// has no result is checked again.
type uniquePrecheck struct {
	// work is the work of each change that passed, or else 0.
	work []uint64
	// staged was built, and charged for, by the change at stagedOrdinal.
	staged        keyMap
	stagedOrdinal int
}

// precheckUniqueKeys checks each unique index of a bulk write's table on a goroutine of its own. The transaction may abort
// before it is charged for that, so they use at most a multiple of the work that is already charged.
func (executor *executor) precheckUniqueKeys() map[*table.Index]*uniquePrecheck {
	const maxWorkFactor = 4
	changes := executor.changes.rows
	if len(changes) < 2*minRowsPerWorker || executor.workerCount == 1 {
		return nil
	}
	schema, prechecks := changes[len(changes)/2].schema, map[*table.Index]*uniquePrecheck{}
	for i := range schema.Indexes {
		if schema.Indexes[i].Unique {
			prechecks[&schema.Indexes[i]] = new(uniquePrecheck)
		}
	}
	if len(prechecks) < 2 {
		return nil
	}
	executor.writer.PrepareUniqueLookups(schema.ID)
	var workers errgroup.Group
	workers.SetLimit(executor.workerCount)
	for index, precheck := range prechecks {
		workers.Go(func() error {
			precheck.checkIndex(executor, newFullPrefix(schema, index), maxWorkFactor*executor.meter.used/uint64(len(prechecks)))
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return prechecks
}

func (precheck *uniquePrecheck) checkIndex(parent *executor, prefix indexPrefix, maxWork uint64) {
	worker := &executor{
		store: parent.store, speculator: parent.speculator, progress: parent.progress, rules: parent.rules, writer: parent.writer, committedCatalog: parent.committedCatalog, changes: parent.changes,
		meter: workMeter{limit: maxWork}, cannotScan: true,
	}
	changes, isStagedBuilt := parent.changes.rows, false
	precheck.work = make([]uint64, len(changes))
	for i := 0; i < len(changes) && !worker.meter.isExhausted(); i++ {
		initialWork := worker.meter.used
		worker.progress.index = i
		if changes[i].schema != prefix.schema {
			continue
		}
		if err := worker.checkUnique(&changes[i], prefix.index); err == nil {
			precheck.work[i] = worker.meter.used - initialWork
		}
		if !isStagedBuilt {
			if values := worker.prefixes.findValues(prefix); values != nil {
				precheck.staged, precheck.stagedOrdinal, isStagedBuilt = values.counts, i, true
			}
		}
	}
	if !isStagedBuilt {
		precheck.stagedOrdinal = -1
	}
}

// checkUniqueOnce is checkUnique for the staged change at ordinal, unless precheck, which may be nil, has its result.
func (executor *executor) checkUniqueOnce(ordinal int, index *table.Index, precheck *uniquePrecheck) error {
	change := &executor.changes.rows[ordinal]
	if precheck == nil || precheck.work[ordinal] == 0 || !executor.meter.isWithinLimit(precheck.work[ordinal]) {
		return executor.checkUnique(change, index)
	}
	if ordinal == precheck.stagedOrdinal {
		prefix := newFullPrefix(change.schema, index)
		if executor.prefixes.findValues(prefix) != nil { // A foreign key's check has been charged for them.
			return executor.checkUnique(change, index)
		}
		executor.prefixes.addValues(prefix).counts = precheck.staged
	}
	return executor.chargeWork(int(precheck.work[ordinal]))
}
