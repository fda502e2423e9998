package dishonest

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// PayloadFault selects what the service does with payloads. Under any fault, new batches are sent without them.
type PayloadFault uint32

const (
	// PayloadsIntact is the behavior of an honest log.
	PayloadsIntact PayloadFault = iota
	// PayloadsMissing answers each request with the claim that the log lacks the payload.
	PayloadsMissing
	// PayloadsDamaged inverts a byte of each content.
	PayloadsDamaged
	// PayloadsSwapped answers with the content of another payload of the same length, if there is one.
	PayloadsSwapped
	// PayloadsErased answers each request with a tombstone.
	PayloadsErased
)

// payloadSet keeps every content for all branches, in which one can have different positions. The zero value is empty.
type payloadSet struct {
	fault atomic.Uint32
	// contents maps a proof.Hash to a []byte.
	contents sync.Map
}

// SetPayloadFault applies fault from now on.
func (service *Service) SetPayloadFault(fault PayloadFault) {
	service.payloads.fault.Store(uint32(fault))
}

// addBatch keeps the contents of batch, and returns the batch that subscribers get.
func (set *payloadSet) addBatch(batch *proof.Batch) (*proof.Batch, error) {
	for _, attachment := range batch.AllAttachments() {
		if attachment.Content != nil {
			set.contents.Store(attachment.Hash, attachment.Content)
		}
	}
	if PayloadFault(set.fault.Load()) == PayloadsIntact {
		return batch, nil
	}
	return proof.DecodeBatch(batch.Encoded)
}

// loadStored adds the payloads of a stopped log node.
func (set *payloadSet) loadStored(ctx context.Context, config nodeconfig.Config, source *ledger.Store) (err error) {
	fileSystem := config.Machine.GetFS()
	store, err := payload.Open(payload.Options{FS: fileSystem, Directory: fileSystem.PathJoin(config.DataDirectory, payload.DirectoryName), Ledger: source, IsLogNode: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for height, isLast := proof.Height(1), false; !isLast; {
		span, records, _ := store.ReadSpan(ctx, height) // Another log node has what is damaged here.
		for _, record := range records {
			for _, slot := range record.Payloads {
				if slot.State == payload.StatePresent {
					set.contents.Store(slot.Hash, slot.Content)
				}
			}
		}
		height, isLast = span.LastHeight+1, span.IsLast()
	}
	return nil
}

func (set *payloadSet) readPayloads(references []payload.Reference) (payloads []payload.Payload) {
	for _, reference := range references {
		slot := payload.Payload{Reference: reference, State: payload.StateMissing, Content: set.findContent(reference)}
		if slot.Content != nil {
			slot.State = payload.StatePresent
		} else if PayloadFault(set.fault.Load()) == PayloadsErased {
			slot.State = payload.StateErased
		}
		payloads = append(payloads, slot)
	}
	return payloads
}

func (set *payloadSet) findContent(reference payload.Reference) (content []byte) {
	stored, found := set.contents.Load(reference.Hash)
	switch fault := PayloadFault(set.fault.Load()); {
	case !found:
	case fault == PayloadsIntact:
		content = stored.([]byte)
	case fault == PayloadsDamaged:
		content = bytes.Clone(stored.([]byte))
		content[len(content)-1] ^= 0xff
	case fault == PayloadsSwapped:
		for hash, other := range set.contents.Range {
			if hash != reference.Hash && len(other.([]byte)) == int(reference.Length) {
				return other.([]byte)
			}
		}
	}
	return content
}
