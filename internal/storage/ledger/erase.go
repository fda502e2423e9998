package ledger

import (
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// maxErasedBatchBytes bounds what the read of one sealed header must hash.
const maxErasedBatchBytes = 4 << 10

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
			eraseRoots(record[:len(record)-len(unread)])
		}
	}
}

func eraseRoots(record []byte) {
	header, err := proof.DecodeHeader(record[recordOverhead:])
	if err != nil {
		return
	}
	header.TransactionRoot, header.SubmissionRoot = proof.Hash{}, proof.Hash{}
	header.Append(record[:recordOverhead])
	clear(record[durable.RecordHeaderSize-durable.ChecksumSize : durable.RecordHeaderSize])
	record[durable.RecordHeaderSize] = byte(recordErasedBatch)
}

// restoreRoots is the inverse of eraseRoots.
func restoreRoots(record []byte) error {
	header, err := proof.DeriveHeader(record[recordOverhead:])
	if err != nil {
		return markCorrupt(err)
	}
	header.Append(record[:recordOverhead])
	record[durable.RecordHeaderSize] = byte(recordBatch)
	durable.SealRecord(record)
	return nil
}
