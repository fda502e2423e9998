package state

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// With Options.MaxLocalBytes, a table's versions pass through three states, which docs/internals/cold-storage.md describes:
// local, offloaded to an object, and evicted from the local disk. This file has the objects of a table.

func (store *Store) newColdLog(id table.ID) *coldlog.Log {
	if store.options.Archive == nil {
		return nil
	}
	return coldlog.NewLog(coldlog.Options{
		Archive: store.options.Archive, HashPayload: hashVersionPayload, QueuePayload: queueVersionPayload, ListLargeValues: listLargeValues, OnFetch: store.disk.recordRemoteRead,
		GetWitnessed: func(index uint64) []byte { return store.witnesses.cache.GetContent(witness.NewVersionID(id, index)) },
	})
}

func listLargeValues(payload []byte) (values []coldlog.Span, previous uint64, hasPrevious bool) {
	if len(payload) <= table.MinSharedValueBytes {
		return nil, 0, false
	}
	version, err := proof.DecodeVersion(payload[1:])
	if err != nil {
		return nil, 0, false
	}
	rowStart := len(payload) - len(version.Row)
	for value := range table.ScanLargeValues(version.Row) {
		values = append(values, coldlog.Span{Start: rowStart + value.Start, End: rowStart + value.End})
	}
	return values, uint64(version.Previous), version.HasPrevious
}

// UsesObjects reports whether Offload must run. Once a store has an object, that holds also without Options.MaxLocalBytes.
func (store *Store) UsesObjects() bool {
	return store.options.MaxLocalBytes > 0 || store.offloader.hasObjects.Load()
}

func (target *tableStore) loadObjects() error {
	var decodeErr error
	err := target.store.lsm.VisitRange(newSpace(spaceColdObject, target.id, 0), nil, nil, func(key, value []byte) {
		reader := canon.NewReader(key)
		description, err := coldlog.DecodeDescription(reader.ReadUint64(), value)
		if target.store.offloader.hasObjects.Store(true); err == nil && target.cold != nil {
			err = target.cold.Append(description)
		}
		if err != nil && decodeErr == nil {
			decodeErr = fmt.Errorf("%w: object of table=%d: %w", ErrCorrupt, target.id, err)
		}
	})
	if target.cold == nil && target.isEvicted.Load() {
		return fmt.Errorf("table=%d has versions in an archive, but none is configured", target.id)
	}
	return errors.Join(err, decodeErr)
}

func writeObjects(writer *lsm.Writer, id table.ID, descriptions []coldlog.Description) {
	for _, description := range descriptions {
		writer.Set(newSpace(spaceColdObject, id, 0), canon.AppendUint64(nil, description.First), description.Encode())
	}
}

// commitObjects takes durable objects that follow the table's last one.
func (target *tableStore) commitObjects(descriptions []coldlog.Description) error {
	store := target.store
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	err := store.commitBetweenSyncPoints(func(writer *lsm.Writer) { writeObjects(writer, target.id, descriptions) })
	for store.offloader.hasObjects.Store(true); len(descriptions) > 0 && err == nil; descriptions = descriptions[1:] {
		err = target.cold.Append(descriptions[0])
	}
	return err
}

// listObjectSubtrees returns a prefix without records that covers the objects and the table's own prefix, up to end.
func (target *tableStore) listObjectSubtrees(end uint64) (prefix recordlog.Prefix, _ error) {
	for end = min(end, max(target.cold.End(), target.log.GetPrefix().End())); prefix.End() < end; {
		first, level := prefix.End(), findMaxObjectLevel(prefix.End(), end)
		if first < target.cold.End() {
			level = min(level, target.cold.FindSubtree(first).Level)
		}
		root, err := target.store.readNode(target.getLogID(), target.log, level, first>>level)
		if err != nil {
			return prefix, err
		}
		prefix.Segments = append(prefix.Segments, recordlog.Segment{Subtree: recordlog.Subtree{First: first, Level: level, Root: root}})
	}
	return prefix, nil
}

// writeObject writes an object from the store's own versions, which may come from Options.History.
func (target *tableStore) writeObject(ctx context.Context, options coldlog.WriterOptions, throttle func() error) (coldlog.Description, error) {
	writer := target.cold.NewWriter(ctx, options)
	err := target.log.VisitRecords(options.Subtree.First, options.Subtree.End(), func(index uint64, payload []byte, err error) error {
		if errors.Is(err, recordlog.ErrPruned) {
			payload, err = target.store.fetchRecord(target.getLogID(), index)
		}
		if err != nil {
			return target.reportReadError(err)
		}
		if err := writer.AddRecord(payload); err != nil || index%recordlog.GroupLength != 0 {
			return err
		}
		return throttle()
	})
	if err != nil {
		return coldlog.Description{}, err
	}
	return writer.Finish()
}

// checkObject reads the whole object with the version at index. It calls throttle, unless nil, after each group.
func (target *tableStore) checkObject(index uint64, throttle func() error) error {
	subtree := target.cold.FindSubtree(index)
	var throttleErr error
	_, err := target.cold.VisitObject(context.Background(), subtree, func(index uint64, _ []byte) error {
		if throttle != nil && index%recordlog.GroupLength == 0 {
			throttleErr = throttle()
		}
		return throttleErr
	})
	if throttleErr == nil && errors.Is(err, durable.ErrCorrupt) {
		return &DamageError{Table: target.id, Index: proof.VersionIndex(subtree.First), Cause: fmt.Errorf("%w: %w", ErrCorrupt, err), source: recordlog.SourceCold}
	}
	return err
}

// scrubObjects checks the objects from the cursor's objectIndex on.
func (pass *scrubPass) scrubObjects(target *tableStore) error {
	for cursor := &pass.cursor; cursor.objectIndex < target.cold.End() && !target.isDiscarded(); {
		err := target.checkObject(cursor.objectIndex, func() error { return pass.hooks.Throttle(pass.saveCursor) })
		if damage, isDamage := errors.AsType[*DamageError](err); isDamage && damage.source == recordlog.SourceCold {
			err = pass.hooks.Repair(damage) // A rebuild would not help an archive that keeps losing objects.
		}
		if err != nil {
			return err
		}
		cursor.objectIndex = target.cold.FindSubtree(cursor.objectIndex).End()
	}
	return nil
}

// repairObject writes the object with the version at index again, unless another node of the party has done so.
func (target *tableStore) repairObject(index uint64, peer Peer) error {
	if err := target.checkObject(index, nil); !errors.Is(err, ErrCorrupt) {
		return err
	}
	ctx, subtree := context.Background(), target.cold.FindSubtree(index)
	if subtree.First >= target.log.GetPrefix().End() {
		if _, err := target.writeObject(ctx, coldlog.WriterOptions{Subtree: subtree, IsRepair: true}, func() error { return nil }); err == nil {
			return nil
		}
	}
	return target.store.copyObject(ctx, target.cold, target.id, coldlog.WriterOptions{Subtree: subtree, IsRepair: true}, peer)
}

// copyObject writes the object of a trusted subtree from the versions of peer.
func (store *Store) copyObject(ctx context.Context, log *coldlog.Log, id table.ID, options coldlog.WriterOptions, peer Peer) error {
	writer, subtree := log.NewWriter(ctx, options), options.Subtree
	selection := recordlog.Selection{Subtree: recordlog.Subtree(subtree), OnRecord: func(_ uint64, payload []byte) error { return writer.AddRecord(payload) }}
	for index := subtree.First; index < subtree.End(); index++ {
		selection.Indexes = append(selection.Indexes, index)
	}
	err := requestSegment(id, selection, peer, func(entries io.Reader) error {
		return recordlog.VisitSegment(store.getVersionLogOptions(id), selection, entries)
	})
	if err == nil {
		_, err = writer.Finish()
	}
	return err
}

func isColdDamage(err error) bool {
	corruption, isCorruption := errors.AsType[*recordlog.CorruptionError](err)
	return isCorruption && corruption.Source == recordlog.SourceCold
}

var errObjectDamaged = fmt.Errorf("%w until an object is repaired", archive.ErrUnavailable)

// reportColdDamage starts the repair of an object, until which the reader sees an outage. The local state is intact.
func (target *tableStore) reportColdDamage(err error) error {
	return fmt.Errorf("%w: %s", errObjectDamaged, target.reportReadError(err).Error())
}

// SetFallbackSource lets WaitForArchive call fetch, which returns true if it has passed the record to AddFallbackRecords.
func (store *Store) SetFallbackSource(fetch func(SealedRecord) bool) {
	store.fallbackSource.Store(&fetch)
}

// WaitForArchive is for a reader that cannot fail, such as replay. It returns false unless err wraps archive.ErrUnavailable
// and the archive is still open. Otherwise it returns once the read is worth repeating.
func (store *Store) WaitForArchive(err error) (canRetry bool) {
	if !isArchiveOutage(err) || store.Err() != nil {
		return false
	}
	select {
	case <-store.closing:
		return false
	default:
	}
	if page, isPage := errors.AsType[*baserun.UnavailablePageError](err); isPage && page.FetchPage() {
		return true
	}
	unavailable, isRecord := errors.AsType[*UnavailableError](err)
	if fetch := store.fallbackSource.Load(); isRecord && fetch != nil && (*fetch)(unavailable.SealedRecord) {
		return true
	}
	return store.options.Archive.WaitForRetry()
}

// authenticateSubtree checks a subtree's root against a trusted extent that covers it.
func authenticateSubtree(tree merkle.NodeReader, subtree coldlog.Subtree, extent *recordlog.Extent) error {
	frontier, err := merkle.LoadFrontier(tree, subtree.First)
	if err != nil {
		return err
	}
	frontier.AppendSubtree(subtree.Level, subtree.Root, nil)
	cover, err := merkle.AppendCover(nil, tree, subtree.End(), extent.RecordCount())
	if err != nil {
		return err
	}
	return frontier.VerifyRoot(extent.RecordCount(), cover, extent.Frontier.Root())
}
