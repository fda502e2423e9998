package payloadsync

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
)

const (
	// readTimeout is how long a read of payloads that are not local waits for peers, in addition to the transfer.
	readTimeout    = 3 * time.Second
	readRetryDelay = 100 * time.Millisecond
)

// ReadPayload implements payload.Reader.
func (keeper *Keeper) ReadPayload(ctx context.Context, reference payload.Reference, buffer []byte) ([]byte, error) {
	if content, state := keeper.ReadInSequence(reference, buffer); state == payload.StatePresent {
		return content, nil
	}
	collected := &keeper.CollectPayloads(ctx, []payload.Reference{reference})[0]
	if collected.State == payload.StateDiscarded { // The transaction has committed, so replay on a damaged state has discarded it.
		sendIfEmpty(keeper.damageReports, reference.Position)
		fetchContext, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		keeper.fetchIntoSlots(fetchContext, []*payload.Payload{collected})
	}
	switch _, isErased := keeper.Erasures.FindErasure(reference); {
	case isErased:
		return nil, fmt.Errorf("%s: %w", reference, payload.ErrErased)
	case collected.State == payload.StatePresent:
		return append(buffer, collected.Content...), nil
	case collected.State == payload.StateLost:
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%s: %w", reference, payload.ErrLost))
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("%s: %w", reference, payload.ErrUnavailable))
}

// CollectPayloads is payload.Store.ReadPayloads, but asks peers for what the store lacks. references must fit in one request.
// A tombstone for which the node has derived no erasure counts as damage.
func (keeper *Keeper) CollectPayloads(ctx context.Context, references []payload.Reference) []payload.Payload {
	ctx, cancel := context.WithTimeout(ctx, readTimeout+estimateTransferTime(references))
	defer cancel()
	payloads := keeper.ReadPayloads(references)
	for {
		var absent []*payload.Payload
		for index := range payloads {
			slot := &payloads[index]
			if _, isErased := keeper.Erasures.FindErasure(slot.Reference); isErased && slot.State == payload.StateErased {
				continue
			} else if slot.State == payload.StateDamaged || slot.State == payload.StateErased {
				slot.State = payload.StateDamaged
				sendIfEmpty(keeper.damageReports, slot.Position)
			}
			if slot.State != payload.StatePresent && slot.State != payload.StateDiscarded {
				absent = append(absent, slot)
			}
		}
		keeper.fetchIntoSlots(ctx, absent)
		absent = slices.DeleteFunc(absent, func(slot *payload.Payload) bool {
			return slot.State == payload.StatePresent || slot.State == payload.StateLost
		})
		if len(absent) == 0 || notify.Sleep(ctx, readRetryDelay) != nil {
			return payloads
		}
		for _, slot := range absent {
			slot.Content, slot.State = keeper.Read(slot.Reference, nil)
		}
	}
}
