package replay

import (
	"slices"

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
	if !key.IsExpiring() {
		return executor.stageSystemRow(key.EncodeRow(record))
	}
	if id := catalog.GetKeyBucketID(key.Day); executor.keyBucket == nil || executor.keyBucket.ID != id {
		executor.keyBucket = catalog.NewKeyBucketSchema(id)
	}
	executor.rowBuffer = record.AppendBucketRow(executor.rowBuffer[:0])
	executor.changes.stageChange(executor.keyBucket, key.BucketRowKey, nil, executor.retained.copyBytes(executor.rowBuffer), table.AllColumns)
	return executor.chargeWork(workPerLookup + len(executor.rowBuffer))
}

// buildIdempotencyKey encodes a transaction's key in the decoder's memory. The primary key that replay may write outlives that.
func (decoder *bodyDecoder) buildIdempotencyKey(party proof.PartyID, text []byte) catalog.IdempotencyKey {
	start, length := len(decoder.keyBytes), catalog.CountIdempotencyKeyBytes(text)
	decoder.keyBytes = slices.Grow(decoder.keyBytes, length)[:start+length]
	key := catalog.BuildIdempotencyKey(slices.Clip(decoder.keyBytes[start:]), party, text, decoder.Rules.ExpiresIdempotencyKeys())
	if key.IsExpiring() {
		key.BucketRowKey = decoder.keys.copyBytes(key.BucketRowKey)
	} else {
		key.PermanentRowKey = decoder.keys.copyBytes(key.PermanentRowKey)
	}
	return key
}
