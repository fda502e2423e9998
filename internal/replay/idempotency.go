package replay

import (
	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (run *commandRun) fenceIdempotencyKey(key []byte) error {
	if len(key) == 0 || len(key) > proof.MaxIdempotencyKeyBytes {
		return newAbort(proof.OutcomeMalformed, "idempotency key length")
	}
	record, err := run.readIdempotencyRecord(key)
	run.affectedRows = uint64(record.Position)
	if err != nil || record.Position != 0 {
		return err
	}
	return run.stageIdempotencyRecord(key, catalog.IdempotencyRecord{FenceHeight: run.header.Height})
}

// DetailExpiredKey is the detail of an OutcomeExpired for an idempotency key outside its days of validity.
const DetailExpiredKey = "idempotency key"

func (executor *executor) parseExpiringKey(key []byte) (proof.Day, bool) {
	day, isExpiring := proof.ParseExpiringKey(key)
	return day, isExpiring && executor.rules.ExpiresIdempotencyKeys()
}

// readIdempotencyRecord returns the state of a key of the current party. It aborts if that is no longer known.
func (executor *executor) readIdempotencyRecord(key []byte) (catalog.IdempotencyRecord, error) {
	day, isExpiring := executor.parseExpiringKey(key)
	if isExpiring && day.IsValidAt(executor.header.Timestamp) {
		return catalog.ReadExpiringRecord(executor.getData, executor.party.ID, key, day)
	}
	record, err := catalog.ReadIdempotencyRecord(executor.getData, executor.party.ID, key)
	if err == nil && isExpiring && record.Position == 0 {
		return record, newAbort(proof.OutcomeExpired, DetailExpiredKey)
	}
	return record, err
}

func (executor *executor) stageIdempotencyRecord(key []byte, record catalog.IdempotencyRecord) error {
	day, isExpiring := executor.parseExpiringKey(key)
	if !isExpiring {
		return executor.stageSystemRow(record.EncodeRow(executor.party.ID, key))
	}
	row := record.EncodeRow(executor.party.ID, proof.GetExpiringKeySuffix(key))
	if id := catalog.GetKeyBucketID(day); executor.keyBucket == nil || executor.keyBucket.ID != id {
		executor.keyBucket = catalog.NewKeyBucketSchema(id)
	}
	executor.changes.stage(executor.keyBucket, row.Key, nil, row.Data, table.AllColumns)
	return executor.chargeWork(workPerLookup + len(row.Data))
}

func (executor *executor) requestIdempotencyRecord(party proof.PartyID, key []byte) {
	rowKey := catalog.EncodeIdempotencyKey(party, key)
	executor.requestRow(catalog.IdempotencyKeysID, rowKey, 0)
	if day, isExpiring := executor.parseExpiringKey(key); isExpiring && day.IsValidAt(executor.header.Timestamp) {
		executor.requestRow(catalog.GetKeyBucketID(day), catalog.EncodeIdempotencyKey(party, proof.GetExpiringKeySuffix(key)), 0)
	}
}
