package recordlog

import (
	"encoding/binary"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// Prefetcher loads up to cpucache.GroupLength records into the CPU cache. Reading a record is a
// chain of dependent cache misses; the Prefetcher advances all chains together, so that their misses
// overlap. It performs no I/O, and skips records that would need some. The zero value is empty.
type Prefetcher struct {
	logs        [cpucache.GroupLength]*Log
	indexes     [cpucache.GroupLength]uint64
	recordCount int
}

// AddRecord adds a record whose Append happened before.
func (prefetcher *Prefetcher) AddRecord(log *Log, index uint64) {
	prefetcher.logs[prefetcher.recordCount], prefetcher.indexes[prefetcher.recordCount] = log, index
	prefetcher.recordCount++
}

// estimateSeekBytes guesses the distance from the nearest stored offset to the end of the record at index.
func estimateSeekBytes(index uint64) int {
	const typicalRecordBytes = 128
	return int(index%recordsPerOffset+1) * typicalRecordBytes
}

// LoadRecords prefetches the added records, with those that a Cursor skips to reach them, and empties the
// Prefetcher.
func (prefetcher *Prefetcher) LoadRecords() {
	var buffer [cpucache.GroupLength]appendfile.Span
	spans := buffer[:prefetcher.recordCount]
	for number := range spans {
		offset := prefetcher.indexes[number] / recordsPerOffset * offsetSize
		spans[number] = appendfile.Span{File: prefetcher.logs[number].offsets, Offset: offset, Length: offsetSize}
	}
	appendfile.PrefetchSpans(spans)
	recordSpans := spans[:0]
	for number := range spans {
		if data := spans[number].Data; len(data) == offsetSize {
			length := estimateSeekBytes(prefetcher.indexes[number])
			recordSpans = append(recordSpans, appendfile.Span{File: prefetcher.logs[number].records, Offset: binary.BigEndian.Uint64(data), Length: length})
		}
	}
	appendfile.PrefetchSpans(recordSpans)
	prefetcher.recordCount = 0
}
