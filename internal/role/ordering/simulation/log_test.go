package simulation

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

type logEntry struct {
	batch    *proof.Batch
	frontier merkle.Frontier
	root     proof.Hash
}

// logImage is an immutable state of a log.
type logImage struct {
	entries    []logEntry
	checkpoint *proof.Checkpoint
	history    *proof.MembershipHistory
}

func (image *logImage) Checkpoint() *proof.Checkpoint        { return image.checkpoint }
func (image *logImage) Membership() *proof.MembershipHistory { return image.history }

func (image *logImage) CheckpointHeight() proof.Height {
	if image.checkpoint == nil {
		return 0
	}
	return image.checkpoint.Height
}

func (image *logImage) LastHeader() proof.Header {
	if len(image.entries) == 0 {
		return proof.Header{}
	}
	return image.entries[len(image.entries)-1].batch.Header
}

func (image *logImage) ReadHeader(height proof.Height) (proof.Header, error) {
	return image.entries[height-1].batch.Header, nil
}

func (image *logImage) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	return image.entries[height-1].batch.Encoded, nil
}

func (image *logImage) RootAt(height proof.Height) (proof.Hash, error) {
	return image.entries[height-1].root, nil
}

// contains reports whether the log holds the batches under checkpoint, which may be nil.
func (image *logImage) contains(checkpoint *proof.Checkpoint) bool {
	return checkpoint == nil || int(checkpoint.Height) <= len(image.entries) && image.entries[checkpoint.Height-1].root == checkpoint.Root
}

// memoryLog implements consensus.Log with the contract of ledger.Store: after a power loss the log is
// in its state after some write since the last sync.
type memoryLog struct {
	logImage
	// recoverable holds the state at the last sync and after each later write.
	recoverable []logImage
}

func newMemoryLog(image logImage) *memoryLog {
	image.entries = slices.Clip(image.entries)
	return &memoryLog{image, []logImage{image}}
}

func (log *memoryLog) Append(batch *proof.Batch) (err error) {
	if err := batch.Header.VerifyLink(log.history.Latest(), new(log.LastHeader())); err != nil {
		return err
	}
	log.history, err = log.history.Apply(batch.Header.Height, batch.ConfigChange)
	if err != nil {
		return err
	}
	var frontier merkle.Frontier
	if len(log.entries) > 0 {
		frontier = log.entries[len(log.entries)-1].frontier.Clone()
	}
	frontier.Append(batch.Header.Hash())
	log.entries = append(log.entries, logEntry{batch, frontier, frontier.Root()})
	log.recoverable = append(log.recoverable, log.logImage)
	return nil
}

func (log *memoryLog) TruncateAfter(height proof.Height) error {
	if height < log.CheckpointHeight() {
		return fmt.Errorf("truncation to height=%d, below the checkpoint at height=%d", height, log.CheckpointHeight())
	}
	log.entries, log.history = slices.Clip(log.entries[:height]), log.history.TruncateAfter(height)
	log.recoverable = append(log.recoverable, log.logImage)
	return nil
}

func (log *memoryLog) SetCheckpoint(checkpoint *proof.Checkpoint) error {
	if !log.contains(checkpoint) {
		return fmt.Errorf("the checkpoint at height=%d does not match the log", checkpoint.Height)
	}
	if checkpoint.Height > log.CheckpointHeight() {
		log.checkpoint = checkpoint
		log.recoverable = append(log.recoverable, log.logImage)
	}
	return nil
}
