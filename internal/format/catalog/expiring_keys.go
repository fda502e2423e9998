package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FirstKeyBucketID plus a proof.Day is the ID of the table with that day's expiring idempotency keys. It has the
// columns of IdempotencyKeys, and stores only their suffixes. Nothing reads it once they have expired, so a node can discard it whole.
const FirstKeyBucketID table.ID = 1 << 40

// keyBucket is ordered by suffix and then by party, so that generated keys are inserted near its end.
var keyBucket = func() *table.Schema {
	schema := IdempotencyKeys.Clone()
	schema.PrimaryKey = []table.ColumnID{IdempotencyKeys.PrimaryKey[1], IdempotencyKeys.PrimaryKey[0]}
	return finalizeSystemTable(schema)
}()

// GetKeyBucketID returns the ID of the table with the expiring idempotency keys of day.
func GetKeyBucketID(day proof.Day) table.ID { return FirstKeyBucketID + table.ID(day) }

// NewKeyBucketSchema returns the schema of the key bucket with the given ID.
func NewKeyBucketSchema(id table.ID) *table.Schema {
	schema := *keyBucket
	schema.ID = id
	return &schema
}

// IsExpiredKeyBucket reports whether id is a key bucket that replay will never access again, given the highest table
// ID of a state. A bucket is written from the day before its own to the day after.
func IsExpiredKeyBucket(id, highestID table.ID) bool {
	return id >= FirstKeyBucketID && highestID > id+2
}
