package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/conflict"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (executor *executor) executeTransaction(position proof.Position, transaction *proof.Transaction, body *preparedBody) (proof.Outcome, error) {
	executor.beginChanges(position)
	executor.progress.body = body
	affectedRows, err := executor.stageTransaction(transaction, body)
	outcome := proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: affectedRows}
	if err != nil {
		abort := asAbort(err)
		if abort == nil {
			return proof.Outcome{}, err
		}
		outcome = abort.outcome
		executor.discardChanges()
	}
	work := executor.meter.used
	if err := executor.stopMeter(); err != nil {
		return proof.Outcome{}, err
	}
	if err := executor.commitChanges(); err != nil {
		return proof.Outcome{}, err
	}
	executor.recordUsage(executor.party.ID, work, executor.storedBytes+uint64(body.ledgerBytes))
	return outcome, nil
}

// stageTransaction validates a transaction and stages its changes. The order of the checks decides the
// outcome of a transaction that fails several, so it is part of the format.
func (executor *executor) stageTransaction(transaction *proof.Transaction, body *preparedBody) (affectedRows uint64, err error) {
	if err := executor.checkEnvelope(transaction, body); err != nil {
		return 0, err
	}
	if body.SnapshotHeight >= executor.header.Height {
		return 0, newAbort(proof.OutcomeMalformed, "snapshot height")
	}
	if err := executor.checkStorageQuota(executor.party.ID); err != nil {
		return 0, err
	}
	if err := executor.startMeter(len(transaction.Body)); err != nil {
		return 0, err
	}
	executor.cells.beginTransaction(transaction)
	for i := range body.Tables {
		if err := executor.checkReads(&body.Tables[i], body.SnapshotHeight); err != nil {
			return 0, err
		}
		if err := executor.checkReferringTables(&body.Tables[i], body.SnapshotHeight); err != nil {
			return 0, err
		}
	}
	if len(body.Commands) > 0 {
		affectedRows, err = executor.stageCommands(body.Commands)
	} else {
		affectedRows, err = executor.stageBody(body)
	}
	if err != nil || len(transaction.IdempotencyKey) == 0 {
		return affectedRows, err
	}
	record := catalog.IdempotencyRecord{Position: executor.position}
	return affectedRows, executor.stageIdempotencyRecord(&body.idempotencyKey, record)
}

func (executor *executor) checkEnvelope(transaction *proof.Transaction, body *preparedBody) error {
	if transaction.Party != executor.party.ID {
		return newAbort(proof.OutcomePermissionDenied, "party of the submitting node")
	}
	if body.rejection != nil {
		return body.rejection
	}
	if len(transaction.IdempotencyKey) > 0 {
		switch record, err := executor.readIdempotencyRecord(&body.idempotencyKey); {
		case err != nil:
			return err
		case record.Position != 0:
			return newAbort(proof.OutcomeDuplicateRequest, "").withWinner(record.Position)
		case body.IdempotencyHeight < record.FenceHeight:
			return newAbort(proof.OutcomeExpired, DetailFenced)
		}
	}
	if executor.header.Timestamp > transaction.Expiry {
		return newAbort(proof.OutcomeExpired, "")
	}
	return nil
}

// checkReads aborts if the table's schema, or anything that access read, changed after snapshotHeight.
func (executor *executor) checkReads(access *txbody.TableAccess, snapshotHeight proof.Height) error {
	read := executor.catalog.GetTable(access.ID)
	switch {
	case executor.isCatalogRead(access):
		return executor.checkCatalogRead(access, snapshotHeight)
	case read == nil && access.ID < catalog.FirstUserTableID:
		return newAbort(proof.OutcomePermissionDenied, "system table").withTable(access.ID)
	case hasSchemaChanged(read, access, snapshotHeight):
		return newAbort(proof.OutcomeSchemaChanged, "").withTable(access.ID)
	case len(access.Reads) == 0 && len(access.Ranges) == 0:
		return nil
	case snapshotHeight < executor.window.getOldestSnapshot():
		if err := executor.checkOldReads(access, snapshotHeight); err != nil {
			return err
		}
	}
	work := workPerRead*len(access.Reads) + workPerRange*len(access.Ranges)
	if err := executor.chargeWork(work * executor.window.countGenerations(snapshotHeight)); err != nil {
		return err
	}
	var scratch [generationsPerWindow + 2]*tableWrites
	generations, err := executor.window.appendWrites(scratch[:0], executor.writer, read, snapshotHeight)
	if err != nil {
		return err
	}
	return findConflict(read.Schema, access, snapshotHeight, generations)
}

// hasSchemaChanged reports whether current, which is nil for a dropped table, is not the table that access saw.
func hasSchemaChanged(current *catalog.Table, access *txbody.TableAccess, snapshotHeight proof.Height) bool {
	return current == nil || current.Schema.Version != access.SchemaVersion || current.SchemaHeight > snapshotHeight
}

// findConflict aborts if a write of generations above snapshotHeight intersects a read of access.
func findConflict(schema *table.Schema, access *txbody.TableAccess, snapshotHeight proof.Height, generations []*tableWrites) error {
	for _, lookup := range access.Reads {
		for _, writes := range generations {
			if winner, isFound := writes.FindRowConflict(snapshotHeight, lookup.Key, conflict.Mask{Columns: lookup.Columns, Presence: true}); isFound {
				return newAbort(proof.OutcomeConflict, "").withRow(access.ID, winner.Key).withWinner(winner.Position)
			}
		}
	}
	for _, scanned := range access.Ranges {
		index := schema.GetIndex(scanned.Index)
		if index == nil {
			return newAbort(proof.OutcomeMalformed, "index of a range").withTable(access.ID)
		}
		mask := conflict.Mask{Columns: scanned.Columns, Presence: true}
		for _, writes := range generations {
			if winner, isFound := writes.FindRangeConflict(snapshotHeight, scanned.Index, scanned.Lower, scanned.Upper, mask); isFound {
				return newAbort(proof.OutcomeConflict, index.Name).withRow(access.ID, winner.Key).withWinner(winner.Position)
			}
		}
	}
	return nil
}
