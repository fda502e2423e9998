package payloadsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	defaultScrubMiBPerSecond = 4
	// The pause after a pass is scrubPauseFactor times its duration, within these bounds.
	scrubPauseFactor             = 20
	minScrubPause, maxScrubPause = 15 * time.Second, time.Hour
	// minRepairInterval limits the scrubs that failed reads start.
	minRepairInterval = time.Second
)

// scrubPeriodically starts at a random height, so that a pass which takes days need not survive restarts.
func (keeper *Keeper) scrubPeriodically(ctx context.Context) error {
	bytesPerSecond := cmp.Or(keeper.runtime.Config.Storage.ScrubMiBPerSecond, defaultScrubMiBPerSecond) << 20
	nextHeight, passDuration := 1+rand.N(keeper.Height()+1), time.Duration(0)
	for timer := time.NewTimer(minScrubPause); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case position := <-keeper.damageReports:
			if height, err := keeper.ledger.FindHeightByPosition(position); err == nil {
				keeper.scrubSpan(ctx, height)
			}
			if err := notify.Sleep(ctx, minRepairInterval); err != nil {
				return err
			}
		case <-timer.C:
			isLastSpan, lastHeight, byteCount := keeper.scrubSpan(ctx, nextHeight)
			delay := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
			if nextHeight, passDuration = lastHeight+1, passDuration+delay; isLastSpan {
				delay, nextHeight, passDuration = min(max(scrubPauseFactor*passDuration, minScrubPause), maxScrubPause), 1, 0
			}
			timer.Reset(delay)
		}
	}
}

// scrubSpan checks and repairs the span that contains height. It only logs a failure, because the next pass tries again.
func (keeper *Keeper) scrubSpan(ctx context.Context, height proof.Height) (isLast bool, lastHeight proof.Height, byteCount int) {
	checkedHeight := min(keeper.CheckedHeight(), keeper.state.Height())
	span, records, err := keeper.ReadSpan(ctx, height)
	if span.IsFinished() && span.LastHeight > checkedHeight { // The state is being copied or replayed again.
		return span.IsLast(), span.LastHeight, payload.DefaultMaxSegmentBytes
	}
	records = slices.DeleteFunc(records, func(record payload.Record) bool { return record.Height > checkedHeight })
	needsRebuild := errors.Is(err, durable.ErrCorrupt) && span.IsFinished()
	if needsRebuild {
		if err = keeper.raiseDamage(err); err == nil {
			records, err = keeper.rebuildRecords(ctx, span)
		}
	}
	if err == nil {
		// A failed write of a tombstone must not prevent the repair.
		err = errors.Join(keeper.checkTombstones(ctx, records), keeper.repairSlots(ctx, span, records, needsRebuild))
	}
	if err != nil && ctx.Err() == nil {
		keeper.runtime.Logger.Warn("scrub the payloads", "first_height", span.FirstHeight, "last_height", span.LastHeight, "error", err)
	}
	for index := range records {
		for _, slot := range records[index].Payloads {
			byteCount += int(slot.Length) + proof.AttachmentOverheadBytes
		}
	}
	return span.IsLast(), span.LastHeight, byteCount
}

// rebuildRecords takes the declarations of a span from the ledger, and the contents that are still readable from the store.
func (keeper *Keeper) rebuildRecords(ctx context.Context, span payload.Span) (records []payload.Record, _ error) {
	for height := max(span.FirstHeight, keeper.FindLastHeightWithoutAttachments()+1); height <= span.LastHeight; height++ {
		batch, err := keeper.ledger.ReadBatch(height)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if record, hasPayloads := payload.NewRecord(batch); hasPayloads {
			for index := range record.Payloads {
				slot := &record.Payloads[index]
				if slot.Content, slot.State = keeper.Read(slot.Reference, nil); slot.State != payload.StatePresent && slot.State != payload.StateErased {
					slot.Content, slot.State = nil, payload.StateDamaged
				}
			}
			records = append(records, record)
		}
	}
	return records, nil
}

func isDamaged(slot payload.Payload) bool { return slot.State == payload.StateDamaged }

// findDamage compares record with the outcomes of its batch, and returns the slots that must be written again.
func (keeper *Keeper) findDamage(ctx context.Context, record *payload.Record) (damaged []*payload.Payload, _ error) {
	// Checking the discarded slots of a pruned height would take a request to the verifier for each record.
	isLocal := record.Height > keeper.state.BaseHeight()
	if !slices.ContainsFunc(record.Payloads, func(slot payload.Payload) bool {
		return isDamaged(slot) || isLocal && slot.State == payload.StateDiscarded
	}) {
		return nil, nil
	}
	outcomes, err := keeper.readOutcomes(ctx, record.Height)
	if err != nil {
		return nil, err
	}
	stored := slices.Clone(record.Payloads)
	record.ApplyOutcomes(outcomes)
	for index, slot := range record.Payloads {
		if isDamaged(slot) || slot.State != stored[index].State {
			damaged = append(damaged, &record.Payloads[index])
		}
	}
	return damaged, nil
}

// repairSlots fetches the damaged and the lost payloads of records, and stores the result.
func (keeper *Keeper) repairSlots(ctx context.Context, span payload.Span, records []payload.Record, isRebuilt bool) error {
	var damaged, lost []*payload.Payload
	for index := range records {
		record := &records[index]
		slots, err := keeper.findDamage(ctx, record)
		if err != nil {
			return err
		}
		damaged = append(damaged, slots...)
		for index, slot := range record.Payloads {
			if slot.State == payload.StateLost {
				lost = append(lost, &record.Payloads[index])
			}
		}
	}
	if len(damaged) > 0 && !isRebuilt {
		if err := keeper.raiseDamage(fmt.Errorf("%w: the slot of the %s", durable.ErrCorrupt, damaged[0].Reference)); err != nil {
			return err
		}
	}
	slots := slices.Concat(damaged, lost)
	hasFetched, isConclusive := keeper.fetchIntoSlots(ctx, slices.DeleteFunc(slices.Clone(slots), func(slot *payload.Payload) bool { return slot.State == payload.StateDiscarded }))
	if len(damaged) == 0 && !isRebuilt && !hasFetched {
		return nil
	}
	var changed []payload.Payload
	for _, slot := range slots {
		switch {
		case !isDamaged(*slot):
		case !span.IsFinished():
			slot.State = payload.StateMissing
		case !isConclusive || ctx.Err() != nil:
			return fmt.Errorf("%s: %w", slot.Reference, payload.ErrUnavailable)
		default:
			slot.State = payload.StateLost
		}
		changed = append(changed, *slot)
	}
	defer keeper.repairedCount.Add(1)
	if span.IsFinished() {
		return keeper.ReplaceRecords(span, records)
	}
	return keeper.WriteSlots(changed)
}

// fetchIntoSlots leaves a slot unchanged if no peer has its payload.
func (keeper *Keeper) fetchIntoSlots(ctx context.Context, slots []*payload.Payload) (hasFetched, isConclusive bool) {
	references := make([]payload.Reference, len(slots))
	for index, slot := range slots {
		references[index] = slot.Reference
	}
	for isConclusive = true; len(slots) > 0; {
		count := countRequestable(references)
		result := keeper.client.fetchPayloads(ctx, references[:count])
		for index, fetched := range result.payloads {
			if fetched.State == payload.StatePresent {
				*slots[index], hasFetched = fetched, true
			} else if !result.isConclusive {
				isConclusive = false
			}
		}
		slots, references = slots[count:], references[count:]
	}
	return hasFetched, isConclusive
}
