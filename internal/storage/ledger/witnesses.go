package ledger

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// maxWitnessBytes lasts for about 40 s at 50,000 transactions per second.
const maxWitnessBytes, witnessOverheadBytes = 64 << 20, 64

// recentWitnesses keeps the witnesses of the newest batches for longer than batchCache does, so that a node which has
// fallen behind need not catch up through its archive. It is safe for concurrent use.
type recentWitnesses struct {
	mutex     sync.RWMutex
	batches   []batchWitnesses // In ascending order of height.
	byteCount int
}

type batchWitnesses struct {
	height proof.Height
	// contents has bytes for each declared witness, which are empty if the batch came without it.
	contents []byte
}

// addBatch replaces the batches from its height on.
func (recent *recentWitnesses) addBatch(batch *proof.Batch) {
	var contents []byte
	hasContent := false
	for _, attachment := range batch.AllAttachments() {
		if attachment.Kind == proof.AttachmentWitness {
			contents, hasContent = canon.AppendBytes(contents, attachment.Content), hasContent || attachment.Content != nil
		}
	}
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	for last := len(recent.batches) - 1; last >= 0 && recent.batches[last].height >= batch.Header.Height; last-- {
		recent.byteCount -= cap(recent.batches[last].contents) + witnessOverheadBytes
		recent.batches = recent.batches[:last]
	}
	if !hasContent {
		return
	}
	recent.batches = append(recent.batches, batchWitnesses{batch.Header.Height, contents})
	for recent.byteCount += cap(contents) + witnessOverheadBytes; recent.byteCount > maxWitnessBytes; recent.batches = recent.batches[1:] {
		recent.byteCount -= cap(recent.batches[0].contents) + witnessOverheadBytes
		recent.batches[0].contents = nil
	}
}

func (recent *recentWitnesses) findContents(height proof.Height) []byte {
	recent.mutex.RLock()
	defer recent.mutex.RUnlock()
	if index, isFound := slices.BinarySearchFunc(recent.batches, height, func(kept batchWitnesses, height proof.Height) int { return cmp.Compare(kept.height, height) }); isFound {
		return recent.batches[index].contents
	}
	return nil
}

// HasWitnesses is false if RestoreWitnesses would do nothing for the batch at height.
func (ledger *batchReader) HasWitnesses(height proof.Height) bool {
	return ledger.witnesses.findContents(height) != nil
}

// RestoreWitnesses sets the Content of the witnesses that the store has kept. It never changes the cached batch, which has them all.
func (ledger *batchReader) RestoreWitnesses(batch *proof.Batch) {
	if batch.AttachedBytes == 0 || len(batch.EncodeWithContents()) > len(batch.Encoded) {
		return
	}
	reader := canon.NewReader(ledger.witnesses.findContents(batch.Header.Height))
	for _, attachment := range batch.AllAttachments() {
		if attachment.Kind != proof.AttachmentWitness || reader.Remaining() == 0 {
			continue
		}
		// The contents may be those of a batch that this one has replaced.
		if content := reader.ReadBytes(); len(content) == int(attachment.Length) && sha256.Sum256(content) == attachment.Hash {
			attachment.Content = content
		}
	}
}
