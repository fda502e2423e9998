package ledger

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// The read of one sealed header hashes at most maxErasedChainLength batches of maxErasedBatchBytes.
const (
	maxErasedBatchBytes  = 4 << 10
	maxErasedChainLength = groupLength / 2
)

// eraseRedundantBytes zeroes the bytes of a segment that do not compress and that no read of a sealed one needs. Only
// recovery reads checkpoints, which starts in a later segment, and the newest checkpoint covers every batch.
func eraseRedundantBytes(segment []byte) {
	_, unread, err := segmentFormat.DecodeRecord(segment)
	for err == nil {
		record := unread
		var payload []byte
		payload, unread, err = durable.DecodeRecord(record)
		switch {
		case len(payload) == 0:
		case recordKind(payload[0]) == recordCheckpoint:
			clear(record[:len(record)-len(unread)])
		case recordKind(payload[0]) == recordBatch && len(payload) <= maxErasedBatchBytes:
			eraseHashes(record[:len(record)-len(unread)])
		}
	}
}

func eraseHashes(record []byte) {
	header, err := proof.DecodeHeader(record[recordOverhead:])
	if err != nil {
		return
	}
	header.TransactionRoot, header.SubmissionRoot = proof.Hash{}, proof.Hash{}
	if header.Height%maxErasedChainLength != 1 {
		header.PreviousHash = proof.Hash{}
	}
	header.Append(record[:recordOverhead])
	clear(record[durable.RecordHeaderSize-durable.ChecksumSize : durable.RecordHeaderSize])
	record[durable.RecordHeaderSize] = byte(recordErasedBatch)
}

// readRecord returns the first length bytes of the record at height, as it was before sealing.
func (ledger *batchReader) readRecord(height proof.Height, entry indexEntry, length int) ([]byte, error) {
	record := make([]byte, length)
	if err := ledger.segments.readAt(record, entry.start); err != nil || recordKind(record[durable.RecordHeaderSize]) != recordErasedBatch {
		return record, err
	}
	if !ledger.segments.isSealed(entry.start.segment()) { // Only the hash of a frame can replace the checksum.
		return nil, fmt.Errorf("%w: record kind=%d in a segment that is not sealed", durable.ErrCorrupt, recordErasedBatch)
	}
	record = make([]byte, recordOverhead+entry.encodedSize)
	if err := ledger.segments.readAt(record, entry.start); err != nil {
		return nil, err
	}
	return record[:length], ledger.restoreHashes(height, record)
}

// restoreHashes is the inverse of eraseHashes.
func (ledger *batchReader) restoreHashes(height proof.Height, record []byte) error {
	header, err := proof.DeriveHeader(record[recordOverhead:])
	if err != nil {
		return markCorrupt(err)
	}
	if height%maxErasedChainLength != 1 {
		previous, err := readOrFetch(ledger, height-1, ledger.readUncheckedHeader, ledger.fetchHeader)
		if err != nil {
			return err
		}
		header.PreviousHash = previous.Hash()
	}
	header.Append(record[:recordOverhead])
	record[durable.RecordHeaderSize] = byte(recordBatch)
	durable.SealRecord(record)
	return nil
}
