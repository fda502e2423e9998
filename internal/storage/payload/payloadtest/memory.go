// Package payloadtest provides a payload.Reader for tests without a disk or peers.
package payloadtest

import (
	"context"
	"fmt"
	"sync"

	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// Memory is a payload.Reader. Its zero value is empty, and it is safe for concurrent use.
type Memory struct {
	// contents maps a payload.Reference to a []byte.
	contents sync.Map
}

// AddBatch retains the payloads of batch that have their content.
func (memory *Memory) AddBatch(batch *proof.Batch) {
	for id, attachment := range batch.AllAttachments() {
		if attachment.Kind == proof.AttachmentPayload && attachment.Content != nil {
			memory.contents.Store(payload.NewReference(id, attachment), attachment.Content)
		}
	}
}

// ReadPayload implements payload.Reader. A payload that was never added is lost.
func (memory *Memory) ReadPayload(_ context.Context, reference payload.Reference, buffer []byte) ([]byte, error) {
	content, found := memory.contents.Load(reference)
	if !found {
		return nil, fmt.Errorf("%s: %w", reference, payload.ErrLost)
	}
	return append(buffer, content.([]byte)...), nil
}
