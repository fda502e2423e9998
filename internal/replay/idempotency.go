package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (run *commandRun) fenceIdempotencyKey(key []byte) error {
	if len(key) == 0 || len(key) > proof.MaxIdempotencyKeyBytes {
		return newAbort(proof.OutcomeMalformed, "idempotency key length")
	}
	fenced := catalog.NewIdempotencyKey(run.party.ID, key, run.rules.ExpiresIdempotencyKeys())
	record, err := run.readIdempotencyRecord(&fenced)
	run.affectedRows = uint64(record.Position)
	if err != nil || record.Position != 0 {
		return err
	}
	return run.stageIdempotencyRecord(&fenced, catalog.IdempotencyRecord{FenceHeight: run.header.Height})
}

// DetailFenced is the detail of an OutcomeExpired for an attempt that precedes a fence of its key.
const DetailFenced = "fenced"

// DetailExpiredKey is the detail of an OutcomeExpired for an idempotency key outside its days of validity.
const DetailExpiredKey = "idempotency key"

// readIdempotencyRecord returns the state of a key of the current party. It aborts if that is no longer known.
func (executor *executor) readIdempotencyRecord(key *catalog.IdempotencyKey) (catalog.IdempotencyRecord, error) {
	if !key.IsExpiring() || key.Day.IsValidAt(executor.header.Timestamp) {
		return key.ReadRecord(executor.getData)
	}
	record, err := key.ReadPermanentRecord(executor.getData)
	if err == nil && record.Position == 0 {
		return record, newAbort(proof.OutcomeExpired, DetailExpiredKey)
	}
	return record, err
}

func (executor *executor) stageIdempotencyRecord(key *catalog.IdempotencyKey, record catalog.IdempotencyRecord) error {
	row := key.EncodeRow(record)
	if !key.IsExpiring() {
		return executor.stageSystemRow(row)
	}
	if executor.keyBucket == nil || executor.keyBucket.ID != row.Table {
		executor.keyBucket = catalog.NewKeyBucketSchema(row.Table)
	}
	executor.changes.stageChange(executor.keyBucket, row.Key, nil, row.Data, table.AllColumns)
	return executor.chargeWork(workPerLookup + len(row.Data))
}
