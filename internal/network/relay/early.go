package relay

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A stream sends a batch early, while the log still replicates it, so that the transfer, the decoding and the
// signature checks are done when its checkpoint arrives. An early batch is only a claim of its source. It stays
// in memory until a checkpoint covers its header, and may be replaced by another at its height.
const (
	maxEarlyBatchCount = 32
	// maxEarlyBytes bounds one early batch, and what a stream sends ahead of its checkpoint.
	maxEarlyBytes = 1 << 20
)

// earlyBatches holds a party node's newest received batches, and decodes each once for all its streams.
// The zero value is ready for use.
type earlyBatches struct {
	// slots is indexed by height, modulo its length.
	slots   [maxEarlyBatchCount]atomic.Pointer[earlyBatch]
	changes notify.Signal
}

type earlyBatch struct {
	height  proof.Height
	encoded []byte
	decode  func() (*proof.Batch, error)
}

// peekHeader returns the header with which an encoded batch starts, without any check.
func peekHeader(encoded []byte) proof.Header {
	reader := canon.NewReader(encoded)
	return proof.ReadHeader(&reader)
}

// addBatch stores a copy of encoded, unless it has one.
func (early *earlyBatches) addBatch(height proof.Height, encoded []byte) (batch *earlyBatch, isNew bool) {
	for slot := &early.slots[height%maxEarlyBatchCount]; ; {
		existing := slot.Load()
		if existing != nil && bytes.Equal(existing.encoded, encoded) {
			return existing, false
		}
		copied := bytes.Clone(encoded)
		batch = &earlyBatch{height, copied, sync.OnceValues(func() (*proof.Batch, error) { return proof.DecodeBatchWithContents(copied) })}
		if slot.CompareAndSwap(existing, batch) {
			return batch, true
		}
	}
}

// findEncoded returns nil unless a well-formed batch at height has been received.
func (early *earlyBatches) findEncoded(height proof.Height) []byte {
	if batch := early.slots[height%maxEarlyBatchCount].Load(); batch != nil && batch.height == height {
		if _, err := batch.decode(); err == nil {
			return batch.encoded
		}
	}
	return nil
}

// decodeReceivedBatch returns only the header of a batch at a height that the ledger already has. It keeps no reference to encoded.
func (subscriber *Subscriber) decodeReceivedBatch(encoded []byte) (*proof.Batch, error) {
	config := &subscriber.config
	header, ledgerHeight := peekHeader(encoded), config.Store.Height()
	switch {
	case header.Height > 0 && header.Height <= ledgerHeight:
		return &proof.Batch{Header: header}, nil
	case header.Height > ledgerHeight+maxEarlyBatchCount || len(encoded) > maxEarlyBytes || config.Server == nil:
		return proof.DecodeBatchWithContents(bytes.Clone(encoded))
	}
	early, isNew := config.Server.early.addBatch(header.Height, encoded)
	batch, err := early.decode()
	if err == nil && isNew {
		if config.OnEarlyBatch != nil {
			config.OnEarlyBatch(batch)
		}
		config.Server.early.changes.Broadcast()
	}
	return batch, err
}
