package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const payloadsPath = httpPath + "/payloads"

// fetchPayloadsFunc returns a checked payload for each reference. They fit in one request of package payloadsync.
type fetchPayloadsFunc func(ctx context.Context, references []payload.Reference) ([]payload.Payload, error)

// payloadSource is where a copy gets its payloads.
type payloadSource struct {
	fetch fetchPayloadsFunc
	// results has the outcomes up to resultHeight. If it is nil, the copy's own state has them.
	results      *state.Store
	resultHeight proof.Height
	// missingErr classifies the lack of a committed payload.
	missingErr error
}

func newRemotePayloadSource(client *apiclient.Client, manifest Manifest) payloadSource {
	return payloadSource{missingErr: payload.ErrUnavailable, resultHeight: manifest.getStateHeight(), fetch: func(ctx context.Context, references []payload.Reference) ([]payload.Payload, error) {
		stream, err := client.OpenStream(ctx, http.MethodPost, payloadsPath, payloadsync.EncodeRequest(references))
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		reply, err := io.ReadAll(io.LimitReader(stream, transport.MaxPayloadSize))
		if err != nil {
			return nil, err
		}
		return payloadsync.DecodeReply(reply, references)
	}}
}

func (source stores) newPayloadSource(manifest Manifest) payloadSource {
	return payloadSource{missingErr: durable.ErrCorrupt, results: source.state, resultHeight: manifest.getStateHeight(), fetch: func(_ context.Context, references []payload.Reference) (payloads []payload.Payload, _ error) {
		for _, reference := range references {
			content, state := source.payloads.Read(reference, nil)
			if state == payload.StateMissing { // A backup leaves the slot of a discarded payload so until it has the outcome.
				state = payload.StateDiscarded
			}
			payloads = append(payloads, payload.Payload{Reference: reference, State: state, Content: content})
		}
		return payloads, nil
	}}
}

// copyPayloads fills the payload store of destination, whose ledger has reached lastHeight.
func (copier Copier) copyPayloads(ctx context.Context, destination stores, source payloadSource, lastHeight proof.Height) error {
	const stepBytes = 4 << 20
	store, results := destination.payloads, cmp.Or(source.results, destination.state)
	if err := errors.Join(destination.ledger.Sync(), store.SkipBatches(store.Height(), store.FindLastHeightWithoutAttachments())); err != nil {
		return err
	}
	if err := applyErasures(ctx, destination, source.resultHeight); err != nil {
		return err
	}
	for after, isDone := (payload.Reference{}), false; !isDone; isDone = store.Height() >= lastHeight && len(store.ListMissing(after, lastHeight, 1)) == 0 {
		copier.ReportProgress("payloads: height %d of %d", store.Height(), lastHeight)
		for byteCount := 0; byteCount < stepBytes && store.Height() < lastHeight; {
			batch, err := destination.ledger.ReadBatch(store.Height() + 1)
			if err != nil {
				return err
			}
			if err := store.AppendBatch(batch); err != nil {
				return err
			}
			byteCount += batch.CountBytes()
		}
		err := store.DiscardAborted(source.resultHeight, func(height proof.Height) ([]proof.Outcome, error) {
			result, err := results.ReadResult(height)
			return result.Outcomes, err
		})
		if err == nil {
			after, err = fillSlots(ctx, store, source, after, lastHeight)
		}
		if err == nil && store.CanFinishSegment() {
			err = store.SaveProgress()
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// applyErasures deletes from destination the payloads that the requests in its state have erased up to a countersigned height.
// So a copy takes none of them from a source that lags, and loses those that an earlier copy has written.
func applyErasures(ctx context.Context, destination stores, countersignedHeight proof.Height) error {
	tracker := erasure.NewTracker(destination.state, destination.payloads, destination.ledger.Membership)
	_, err := tracker.Derive(ctx)
	if err == nil {
		_, err = tracker.Apply(ctx, countersignedHeight)
	}
	if err != nil {
		return err
	}
	return destination.payloads.DeleteErased(ctx)
}

// fillSlots fetches the missing payloads that follow after, and returns the last of them.
func fillSlots(ctx context.Context, store *payload.Store, source payloadSource, after payload.Reference, lastHeight proof.Height) (payload.Reference, error) {
	for {
		missing, references := payloadsync.ListRequestable(store, after, lastHeight)
		if len(missing) == 0 {
			return after, nil
		}
		fetched, err := source.fetch(ctx, references)
		if err != nil {
			return after, err
		}
		var kept []payload.Payload
		for index, slot := range fetched {
			if slot.State == payload.StatePresent || slot.State == payload.StateLost || slot.State == payload.StateErased {
				kept = append(kept, slot)
			} else if slot.State != payload.StateDiscarded || missing[index].Height <= store.CheckedHeight() {
				return after, fmt.Errorf("%w: the source lacks the %s", source.missingErr, slot.Reference)
			}
		}
		if err := store.WriteSlots(kept); err != nil {
			return after, err
		}
		after = references[len(references)-1]
	}
}

// scrubPayloads returns an error if a payload up to the manifest's checkpoint is damaged, or is missing although it has committed.
func scrubPayloads(ctx context.Context, store *payload.Store, manifest Manifest) error {
	for height, isLast := proof.Height(1), false; !isLast && height <= manifest.Checkpoint.Height; {
		span, records, err := store.ReadSpan(ctx, height)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, record := range records {
			for _, slot := range record.Payloads {
				if slot.State == payload.StateDamaged || slot.State == payload.StateMissing && record.Height <= min(manifest.getStateHeight(), store.CheckedHeight()) {
					return fmt.Errorf("%w: the %s does not match its hash", durable.ErrCorrupt, slot.Reference)
				}
			}
		}
		height, isLast = span.LastHeight+1, span.IsLast()
	}
	return nil
}

func newPayloadHandler(keeper *payloadsync.Keeper) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		encoded, err := io.ReadAll(http.MaxBytesReader(response, request.Body, payloadsync.MaxEncodedRequestBytes))
		var references []payload.Reference
		if err == nil {
			references, err = payloadsync.DecodeRequest(encoded)
		}
		if err != nil {
			httpapi.WriteError(response, http.StatusBadRequest, err)
			return
		}
		_, _ = response.Write(payloadsync.EncodeReply(keeper.CollectPayloads(request.Context(), references))) // The client notices a failure.
	}
}
