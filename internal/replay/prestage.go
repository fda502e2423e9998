package replay

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A bulk insert depends on little of the state: its keys are unused, and its parent rows exist. So preparation runs stageWrites
// for it, on the prefetched rows and on the assumption that its unique keys are absent. The serial stage confirms those reads
// and takes the staged changes over. Otherwise it runs stageWrites itself, so prestaging affects no result.

// A smaller transaction gains too little. For a larger one the serial stage has several cores, and prestaging only one.
const defaultMinPrestagedWrites, maxPrestagedWrites = 256, 16384

// errNotPrefetched ends prestaging.
var errNotPrefetched = errors.New("the read was not prefetched")

// prestager is a speculative executor that has staged one transaction, with the reads on which that depends. It is its own rowReader.
type prestager struct {
	executor
	prefetcher *state.Prefetcher
	rowReads   []rowRead
	absentKeys []state.AbsentKeys
	keyBytes   []byte
	// hasUnlistedRead is set by a read that is in neither list.
	hasUnlistedRead bool
	affectedRows    uint64
}

// rowRead is a result of rowReader.Get. row is nil if there was none.
type rowRead struct {
	table    table.ID
	key, row []byte
}

var prestagerPool = sync.Pool{New: func() any { return new(prestager) }}

// canPrestage excludes the writes that would probably need more than the prefetched rows, and cells, whose checks use caches of the state.
func canPrestage(body *preparedBody, assumed *catalog.Catalog, minWriteCount int) bool {
	if len(body.derivedRows) < minWriteCount || len(body.derivedRows) > maxPrestagedWrites || len(body.Commands) > 0 || assumed.HasJobs() {
		return false
	}
	for i := range body.Tables {
		access := &body.Tables[i]
		written := assumed.GetTable(access.ID)
		if hasSchemaChanged(written, access, body.SnapshotHeight) {
			return false
		}
		for j := range access.Writes {
			write := &access.Writes[j]
			if write.Kind != txbody.Insert || write.Source != nil || written.Schema.HasConfidentialColumns() || !write.IsImport && len(written.Schema.Policy.Sources) > 0 {
				return false
			}
		}
	}
	return true
}

// prestageBodies requires that prepared.prefetcher has loaded its rows.
func (replayer *Replayer) prestageBodies(prepared *Prepared, workerCount int) {
	if !prepared.hasPrestageableBody {
		return
	}
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	position := prepared.Batch.Header.FirstPosition
	for i := range prepared.submissions {
		submission, firstPosition := &prepared.submissions[i], position
		for j := range submission.bodies {
			if body := &submission.bodies[j]; body.isPrestageable {
				workers.Go(func() error {
					body.prestaged = replayer.prestageBody(prepared, submission, j, firstPosition+proof.Position(j))
					return nil
				})
			}
		}
		position += proof.Position(len(submission.Transactions))
	}
	_ = workers.Wait() // No worker fails.
}

// prestageBody returns nil if the transaction would abort, or need more work than its free allowance.
func (replayer *Replayer) prestageBody(prepared *Prepared, submission *preparedSubmission, index int, position proof.Position) *prestager {
	stager, body, transaction := prestagerPool.Get().(*prestager), &submission.bodies[index], &submission.Transactions[index]
	clear(stager.rowReads)
	stager.rowReads, stager.absentKeys, stager.keyBytes = stager.rowReads[:0], stager.absentKeys[:0], stager.keyBytes[:0]
	stager.prefetcher, stager.hasUnlistedRead = prepared.prefetcher, false
	stager.store, stager.prestager, stager.workerCount, stager.isPredicting = replayer.store, stager, 1, true
	stager.beginReading(stager, prepared.assumedCatalog, prepared)
	stager.beginChanges(position)
	allowance := computeAllowance(len(transaction.Body))
	stager.party, stager.meter = &submission.party, workMeter{allowance: allowance, limit: allowance}
	var err error
	if stager.affectedRows, err = stager.stageWrites(&body.Body, body.derivedRows); err != nil || stager.hasUnlistedRead {
		stager.release()
		return nil
	}
	return stager
}

func (stager *prestager) release() {
	if memorybudget.ShouldReuseBuffer() {
		prestagerPool.Put(stager)
	}
}

func (stager *prestager) copyKey(key []byte) []byte {
	stager.keyBytes = append(stager.keyBytes, key...)
	return stager.keyBytes[len(stager.keyBytes)-len(key):]
}

func (stager *prestager) Get(id table.ID, key []byte) (state.Row, bool, error) {
	row, isLoaded := stager.prefetcher.GetLoaded(id, key)
	if !isLoaded {
		stager.hasUnlistedRead = true
		return state.Row{}, false, errNotPrefetched
	}
	stager.rowReads = append(stager.rowReads, rowRead{id, stager.copyKey(key), row.Data})
	return row, row.Data != nil, nil
}

// Scan and ScanVersions complete rowReader. assumeAbsence precedes them.
func (stager *prestager) Scan(id table.ID, _ *table.Schema, bounds state.Range) *state.Iterator {
	return stager.ScanVersions(id, bounds)
}

func (stager *prestager) ScanVersions(table.ID, state.Range) *state.Iterator {
	stager.hasUnlistedRead = true
	return new(state.Iterator)
}

// assumeAbsence replaces the scan of a unique key, and refuses any other.
func (stager *prestager) assumeAbsence(prefix indexPrefix, value []byte) error {
	if !prefix.isUniqueKey() {
		stager.hasUnlistedRead = true
		return errNotPrefetched
	}
	lists := stager.absentKeys
	position := slices.IndexFunc(lists, func(list state.AbsentKeys) bool { return list.Index == prefix.index })
	if position < 0 {
		position, stager.absentKeys = len(lists), slices.Grow(lists, 1)[:len(lists)+1]
		stager.absentKeys[position].Reset(stager.store.Snapshot(), prefix.schema, prefix.index)
	}
	stager.absentKeys[position].Add(stager.copyKey(value))
	return nil
}

// stageBody is stageWrites for a transaction of the batch.
func (executor *executor) stageBody(body *preparedBody) (affectedRows uint64, _ error) {
	if stager := body.prestaged; stager != nil {
		body.prestaged = nil
		defer stager.release()
		if isConfirmed, err := executor.confirmPrestaged(stager); err != nil {
			return 0, err
		} else if isConfirmed {
			executor.changes, stager.changes = stager.changes, executor.changes
			executor.entries, stager.entries = stager.entries, executor.entries
			executor.meter.used += stager.meter.used
			executor.meter.accessedBytes += stager.meter.accessedBytes
			executor.evaluator.Work = stager.evaluator.Work
			executor.prestagedCount++
			return stager.affectedRows, nil
		}
	}
	return executor.stageWrites(&body.Body, body.derivedRows)
}

// confirmPrestaged reports whether stageWrites would repeat exactly the steps of stager. It charges no work.
func (executor *executor) confirmPrestaged(stager *prestager) (isConfirmed bool, _ error) {
	meter, final := executor.meter, executor.meter
	final.used, final.accessedBytes = final.used+stager.meter.used, final.accessedBytes+stager.meter.accessedBytes
	if executor.catalog != stager.catalog || executor.position != stager.position || len(executor.changes.rows) > 0 || executor.evaluator.Work != 0 ||
		final.isExhausted() || final.exceedsAccessedBytes() {
		return false, nil
	}
	for _, read := range stager.rowReads {
		if row, _, err := executor.reader.Get(read.table, read.key); err != nil || (row.Data == nil) != (read.row == nil) || !bytes.Equal(row.Data, read.row) {
			return false, err
		}
	}
	defer func() { executor.meter = meter }()
	executor.meter = newUnlimitedMeter()
	for i := range stager.absentKeys {
		list, isFound := &stager.absentKeys[i], false
		for key := range executor.writer.ListUnconfirmedKeys(list) {
			err := executor.visitPrefixRows(newFullPrefix(list.Schema, list.Index), key, func(state.Row) bool {
				isFound = true
				return false
			})
			if err != nil || isFound {
				return false, err
			}
		}
	}
	return true, nil
}
