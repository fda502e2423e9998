package ledger

import (
	"fmt"
	"math"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

var indexFormat = durable.Format{Name: "vinterdb ledger index", Version: 1}

const indexEntrySize = 32

// indexEntry locates the record of one batch. That of height h is entry h-1.
type indexEntry struct {
	start        location
	encodedSize  uint32
	nextPosition proof.Position
	timestamp    proof.Timestamp
}

func newIndexEntry(header *proof.Header, start location, encodedSize int) indexEntry {
	return indexEntry{start, uint32(encodedSize), header.NextPosition(), header.Timestamp}
}

func (entry indexEntry) encode() []byte {
	buffer := canon.AppendUint64(make([]byte, 0, indexEntrySize), entry.start)
	buffer = canon.AppendUint32(buffer, entry.encodedSize)
	buffer = canon.AppendUint64(buffer, entry.nextPosition)
	buffer = canon.AppendUint64(buffer, uint64(entry.timestamp))
	return durable.AppendChecksum(buffer, 0)
}

func (ledger *batchReader) readIndexEntry(height proof.Height) (entry indexEntry, err error) {
	isPacked := height <= ledger.PackedHeight()
	if !isPacked {
		entry, err = ledger.readUnpackedEntry(uint64(height - 1))
	}
	if isPacked || err != nil && height <= ledger.PackedHeight() { // Packing may have overlapped the read.
		entry, err = ledger.readPackedEntry(uint64(height - 1))
	}
	if err != nil {
		return indexEntry{}, ledger.describeReadError(height, fmt.Errorf("index: %w", err))
	}
	return entry, nil
}

func (ledger *batchReader) readUnpackedEntry(leafIndex uint64) (indexEntry, error) {
	entry := make([]byte, indexEntrySize)
	err := ledger.index.Read(leafIndex, entry)
	if err == nil {
		_, err = durable.VerifyChecksum(entry)
	}
	reader := canon.NewReader(entry)
	return indexEntry{
		location(reader.ReadUint64()), reader.ReadUint32(), proof.Position(reader.ReadUint64()), proof.Timestamp(reader.ReadUint64()),
	}, err
}

// FindHeightByPosition returns the height of the batch that holds the transaction at position.
func (ledger *batchReader) FindHeightByPosition(position proof.Position) (proof.Height, error) {
	last := &ledger.published.Load().header
	if position == 0 || position >= last.NextPosition() {
		return 0, fmt.Errorf("position=%d is %w, which has %d transactions", position, ErrNotFound, last.NextPosition()-1)
	}
	height, err := ledger.findLastHeight(last.Height, indexEntry{nextPosition: position, timestamp: math.MaxInt64})
	return height + 1, err
}

// FindHeightByTime returns the highest height whose timestamp is at most timestamp, or 0.
func (ledger *batchReader) FindHeightByTime(timestamp proof.Timestamp) (proof.Height, error) {
	return ledger.findLastHeight(ledger.Height(), indexEntry{nextPosition: math.MaxUint64, timestamp: timestamp})
}

func (entry indexEntry) isWithin(limit indexEntry) bool {
	return entry.nextPosition <= limit.nextPosition && entry.timestamp <= limit.timestamp
}

// findLastHeight returns the highest height up to upper whose position and timestamp are within limit, or 0.
func (ledger *batchReader) findLastHeight(upper proof.Height, limit indexEntry) (proof.Height, error) {
	for {
		pruned := ledger.base.Load()
		last := &pruned.header
		if last.Height > 0 && !(indexEntry{nextPosition: last.NextPosition(), timestamp: last.Timestamp}).isWithin(limit) {
			return ledger.fetchLastHeight(limit)
		}
		if height, err := ledger.searchIndex(last.Height, upper, limit); ledger.base.Load() == pruned {
			return height, err
		}
	}
}

// searchIndex is findLastHeight for a result of at least lower. It steps back from upper in doubling strides
// before it bisects, so a search for a recent batch stays within the entries that are in memory.
func (ledger *batchReader) searchIndex(lower, upper proof.Height, limit indexEntry) (proof.Height, error) {
	var stride proof.Height
	for lower < upper {
		stride = min(stride, (upper-lower)/2)
		height := upper - stride
		entry, err := ledger.readIndexEntry(height)
		if err != nil {
			return 0, err
		}
		if entry.isWithin(limit) {
			lower = height
		} else {
			upper = height - 1
		}
		stride = 2*stride + 1
	}
	return lower, nil
}
