package readthrough

import (
	"sync"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// RecordID names a record in one of a store's sequences.
type RecordID struct{ Log, Index uint64 }

// RecordCache holds the last 4 to 8 MiB of fetched records. The zero value is empty. It is safe for concurrent use.
type RecordCache struct {
	mutex             sync.Mutex
	current, previous map[RecordID][]byte
	currentBytes      int
}

// Fetch returns a record. On a miss it requests the records from index first to that one or, for a sequential reader,
// that one and many after it. The reply to a result of buildRequest must have at least one record, each as bytes.
func (cache *RecordCache) Fetch(source Source, id RecordID, first uint64, buildRequest func(first, maxCount uint64) []byte) ([]byte, error) {
	const readAheadCount = 4096
	payload, found := cache.getRecord(id)
	if found {
		return payload, nil
	}
	end := id.Index + 1
	if _, isSequential := cache.getRecord(RecordID{id.Log, id.Index - 1}); isSequential {
		first, end = id.Index, id.Index+readAheadCount
	}
	readRecords := func(reply *canon.Reader) {
		for hasRecord := true; hasRecord; hasRecord = reply.Remaining() > 0 {
			received := reply.ReadBytes()
			if reply.Err() != nil {
				return
			}
			cache.putRecord(RecordID{id.Log, first}, received)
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

func (cache *RecordCache) getRecord(id RecordID) (payload []byte, found bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if payload, found = cache.current[id]; !found {
		payload, found = cache.previous[id]
	}
	return payload, found
}

func (cache *RecordCache) putRecord(id RecordID, payload []byte) {
	const generationBytes, entryOverheadBytes = 4 << 20, 64
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.current == nil || cache.currentBytes >= generationBytes {
		cache.current, cache.previous, cache.currentBytes = map[RecordID][]byte{}, cache.current, 0
	}
	cache.current[id] = payload
	cache.currentBytes += len(payload) + entryOverheadBytes
}
