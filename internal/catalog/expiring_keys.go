package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FirstKeyBucketID plus a proof.Day is the ID of the table with that day's expiring idempotency keys. It has the
// columns of IdempotencyKeys, and stores only their suffixes. Nothing reads it once they have expired, so a node can discard it whole.
const FirstKeyBucketID table.ID = 1 << 40

// GetKeyBucketID returns the ID of the table with the expiring idempotency keys of day.
func GetKeyBucketID(day proof.Day) table.ID { return FirstKeyBucketID + table.ID(day) }

// NewKeyBucketSchema returns the schema of the key bucket with the given ID.
func NewKeyBucketSchema(id table.ID) *table.Schema {
	schema := *IdempotencyKeys
	schema.ID = id
	return &schema
}

// IsExpiredKeyBucket reports whether id is a key bucket that replay will never access again, given the highest table
// ID of a state. A bucket is written from the day before its own to the day after.
func IsExpiredKeyBucket(id, highestID table.ID) bool {
	return id >= FirstKeyBucketID && highestID > id+2
}

// ReadExpiringRecord is ReadIdempotencyRecord for an expiring key, whose bucket must not have expired.
func ReadExpiringRecord(get Getter, party proof.PartyID, key []byte, day proof.Day) (IdempotencyRecord, error) {
	// Format version 1 stored every key permanently.
	permanent, err := ReadIdempotencyRecord(get, party, key)
	if err != nil || permanent.Position != 0 {
		return permanent, err
	}
	record, err := ReadIdempotencyRecord(func(_ table.ID, key []byte) ([]byte, error) { return get(GetKeyBucketID(day), key) },
		party, proof.GetExpiringKeySuffix(key))
	record.FenceHeight = max(record.FenceHeight, permanent.FenceHeight)
	return record, err
}

// readUnexpiredRecord reads a key of either kind. The record of an expired one is zero.
func readUnexpiredRecord(get Getter, party proof.PartyID, key []byte) (IdempotencyRecord, error) {
	if day, isExpiring := proof.ParseExpiringKey(key); isExpiring {
		// Every batch with a transaction stores its time in Usage.
		switch usage, _, err := readRow(get, Usage, table.NewUint(0)); {
		case err != nil:
			return IdempotencyRecord{}, err
		case !day.HasExpiredAt(proof.Timestamp(usage[1].Uint())):
			return ReadExpiringRecord(get, party, key, day)
		}
	}
	return ReadIdempotencyRecord(get, party, key)
}
