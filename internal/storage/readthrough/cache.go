package readthrough

import (
	"github.com/vinterhall/vinterdb/internal/base/recent"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// RecordID names a record in one of a store's sequences.
type RecordID struct{ Log, Index uint64 }

// RecordCache holds recently fetched records. The zero value is empty. It is safe for concurrent use.
type RecordCache struct {
	records recent.Cache[RecordID]
}

// Fetch returns a record. On a miss it requests the records from index first to that one or, for a sequential reader,
// that one and many after it. The reply to a result of buildRequest must have at least one record, each as bytes.
func (cache *RecordCache) Fetch(source Source, id RecordID, first uint64, buildRequest func(first, maxCount uint64) []byte) ([]byte, error) {
	const readAheadCount = 4096
	payload, found := cache.records.Get(id)
	if found {
		return payload, nil
	}
	end := id.Index + 1
	if _, isSequential := cache.records.Get(RecordID{id.Log, id.Index - 1}); isSequential {
		first, end = id.Index, id.Index+readAheadCount
	}
	readRecords := func(reply *canon.Reader) {
		for hasRecord := true; hasRecord; hasRecord = reply.Remaining() > 0 {
			received := reply.ReadBytes()
			if reply.Err() != nil {
				return
			}
			cache.records.Put(RecordID{id.Log, first}, received)
			if first == id.Index {
				payload = received
			}
			first++
		}
	}
	for first <= id.Index {
		if err := source.Call(buildRequest(first, end-first), readRecords); err != nil {
			return nil, err
		}
	}
	return payload, nil
}
