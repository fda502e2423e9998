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

const typicalRecordBytes = 128

// estimateSeekBytes guesses the distance from the nearest stored offset to the end of the record at index.
func estimateSeekBytes(index uint64) int { return int(index%recordsPerOffset+1) * typicalRecordBytes }

// LoadRecords prefetches the added records, with those that a Cursor skips to reach them, and empties the
// Prefetcher.
func (prefetcher *Prefetcher) LoadRecords() {
	var offsetBuffer, recordBuffer [cpucache.GroupLength]appendfile.Span
	var pages [cpucache.GroupLength]*offsetPage
	logs, offsetSpans, recordSpans := prefetcher.logs[:prefetcher.recordCount], offsetBuffer[:0], recordBuffer[:0]
	for number, log := range logs {
		index := prefetcher.indexes[number]
		if pages[number] = log.recent.findPage(index); pages[number] != nil {
			cpucache.PrefetchValue(&pages[number].distances[index%offsetPageLength])
		} else {
			offsetSpans = append(offsetSpans, appendfile.Span{File: log.offsets, Offset: index / recordsPerOffset * offsetSize, Length: offsetSize})
		}
	}
	appendfile.PrefetchSpans(offsetSpans)
	for number, log := range logs {
		index := prefetcher.indexes[number]
		if pages[number] != nil {
			offset, _ := pages[number].getOffset(index)
			recordSpans = append(recordSpans, appendfile.Span{File: log.records, Offset: offset, Length: typicalRecordBytes})
			continue
		}
		if data := offsetSpans[0].Data; len(data) == offsetSize {
			recordSpans = append(recordSpans, appendfile.Span{File: log.records, Offset: binary.BigEndian.Uint64(data), Length: estimateSeekBytes(index)})
		}
		offsetSpans = offsetSpans[1:]
	}
	appendfile.PrefetchSpans(recordSpans)
	prefetcher.recordCount = 0
}
