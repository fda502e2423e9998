package ordering

import (
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// payloadLog is a consensus.Log whose encoded batches are followed by their payloads.
type payloadLog struct {
	*ledger.Store
	payloads *payload.Store
	now      func() time.Time
}

// removeIncompleteTail brings both stores to one height after a crash. The two are synced together, so the node has never
// acknowledged a batch whose payloads are torn. It removes such a batch or, if that is committed, fetches the payloads later.
func (log payloadLog) removeIncompleteTail() error {
	if err := log.payloads.SkipBatches(log.payloads.Height(), log.payloads.FindLastHeightWithoutAttachments()); err != nil {
		return err
	}
	for height := log.payloads.Height() + 1; height <= log.Height(); height++ {
		batch, err := log.ReadBatch(height)
		switch isCommitted := height <= log.CommittedHeight(); {
		case err != nil && isCommitted: // The scrub repairs the batch, and a majority has its payloads.
			err = log.payloads.SkipBatches(height-1, height)
		case err != nil:
		case !isCommitted && !batch.HasAllPayloads():
			err = log.TruncateAfter(height - 1)
		default:
			err = log.appendPayloads(batch)
		}
		if err != nil {
			return err
		}
	}
	return log.Sync()
}

func (log payloadLog) Append(batch *proof.Batch) error {
	if err := log.Store.Append(batch); err != nil {
		return err
	}
	return log.appendPayloads(batch)
}

// appendPayloads reserves no space for a batch that is so old that its sender has deleted the payloads.
func (log payloadLog) appendPayloads(batch *proof.Batch) error {
	header := &batch.Header
	if batch.AttachedBytes > 0 && len(batch.EncodeWithContents()) == len(batch.Encoded) && log.now().Sub(header.Timestamp.Time()) > payloadsync.LogRetention {
		return log.payloads.SkipBatches(header.Height-1, header.Height)
	}
	return log.payloads.AppendBatch(batch)
}

func (log payloadLog) TruncateAfter(height proof.Height) error {
	if err := log.Store.TruncateAfter(height); err != nil {
		return err
	}
	return log.payloads.TruncateAfter(height)
}

func (log payloadLog) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	return log.payloads.ReadEncodedBatch(height)
}

func (log payloadLog) AttachContents(encoded []byte) []byte {
	return log.payloads.AttachContents(encoded)
}

// Sync runs the two syncs at once, so a commit waits only for the slower one.
func (log payloadLog) Sync() error {
	if !log.payloads.HasUnsyncedWrites() {
		return log.Store.Sync()
	}
	payloadErrors := make(chan error, 1)
	go func() { payloadErrors <- log.payloads.Sync() }()
	err := log.Store.Sync()
	return errors.Join(err, <-payloadErrors)
}
