package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// recoverFiles restores the last sync point and applies the records that follow it.
func (store *Store) recoverFiles() error {
	if err := durable.MakeDirectory(store.options.FS, store.options.Directory); err != nil {
		return err
	}
	point, err := store.readSyncPoint()
	if err != nil {
		return err
	}
	if err := errors.Join(store.loadAdoptedHeight(), store.restoreSyncPoint(point)); err != nil {
		return err
	}
	syncMark, err := store.readSyncMark()
	if err != nil {
		return err
	}
	// Until the Sync below, syncedEnd is the start of the bytes that may exist only in the page cache.
	store.syncedEnd = max(syncMark, point.scanStart)
	hasTornTail, err := store.scanSegments()
	if err != nil {
		return fmt.Errorf("%s: %w", store.end, err)
	}
	if store.end < syncMark {
		return fmt.Errorf("%w: the intact records end at %s, but were synced up to %s", durable.ErrCorrupt, store.end, syncMark)
	}
	if err := store.rewriteUnsyncedBytes(); err != nil {
		return err
	}
	if err := store.activateSegment(hasTornTail); err != nil {
		return err
	}
	store.syncedEnd = 0 // The first Sync includes the directory.
	store.published.Store(new(store.staged))
	if store.end == point.scanStart && (store.needsNewReader.Load() || !store.options.IsPrunable) {
		return store.Sync()
	}
	return store.writeSyncPoint()
}

func (store *Store) restoreSyncPoint(point syncPoint) (err error) {
	fileSystem := store.options.FS
	store.syncMark, err = syncMarkFormat.OpenFile(fileSystem, store.getPath(syncMarkFileName))
	if err != nil {
		return err
	}
	store.index, err = durable.OpenArray(fileSystem, store.getPath(indexFileName), indexFormat, indexEntrySize)
	if err != nil {
		return err
	}
	discarded, err := store.loadDiscardedFrontier(point.packedHeight)
	if err != nil {
		return err
	}
	store.index.SkipTo(discarded.Size())
	if count := store.index.Count(); count < uint64(point.height) {
		return fmt.Errorf("%w: the index has %d entries, but was synced up to height=%d", durable.ErrCorrupt, count, point.height)
	}
	store.tree, err = hashtree.Open(hashtree.Options{
		FS: fileSystem, Path: store.getPath(treeFileName), Size: uint64(point.height), Pruned: discarded, ReadPrunedNode: store.readDiscardedNode,
	})
	if err != nil {
		return err
	}
	if store.options.IsPrunable || point.packedHeight > 0 {
		store.enableChunks()
	}
	store.end, store.staged = point.scanStart, head{history: point.history, committedHeight: point.height}
	if err := store.applyTruncation(point.height); err != nil || point.checkpoint == nil {
		return err
	}
	if point.checkpoint.Height < store.PrunedHeight() { // It was checked when it arrived, and its tree nodes are pruned.
		store.staged.checkpoint = point.checkpoint
		return nil
	}
	return markCorrupt(store.applyCheckpoint(*point.checkpoint))
}

// loadDiscardedFrontier returns the frontier of the heights that pruning or packing has removed from the index and the tree.
func (store *Store) loadDiscardedFrontier(packedHeight proof.Height) (merkle.Frontier, error) {
	pruned, err := store.loadBase()
	if err != nil {
		return merkle.Frontier{}, err
	}
	if packedHeight <= pruned.header.Height {
		return pruned.frontier, nil
	}
	store.packedHeight.Store(uint64(packedHeight))
	files, err := store.openPackedFiles()
	if err != nil {
		return merkle.Frontier{}, err
	}
	return files.loadFrontier(packedHeight)
}

// scanSegments applies records from end onward, advancing end, until one is missing or damaged. It
// reports whether nonzero bytes follow the last intact record in its segment.
func (store *Store) scanSegments() (hasTornTail bool, err error) {
	var unread []byte
	if store.end != 0 {
		content, err := store.segments.readSegment(store.end.segment())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if int64(len(content)) < store.end.offset() {
			return false, fmt.Errorf("%w: the segment has %d bytes", durable.ErrCorrupt, len(content))
		}
		unread = content[store.end.offset():]
	}
	for {
		for {
			payload, remainder, err := durable.DecodeRecord(unread)
			if err != nil {
				break
			}
			if err := store.applyRecord(payload); err != nil {
				return false, err
			}
			store.end += location(len(unread) - len(remainder))
			unread = remainder
		}
		records, found, err := store.advanceToNextSegment()
		if err != nil || !found {
			return len(bytes.TrimLeft(unread, "\x00")) > 0, err
		}
		unread = records
	}
}

// advanceToNextSegment moves end to the first record of the segment that links to it, if there is one.
func (store *Store) advanceToNextSegment() (records []byte, found bool, err error) {
	number := store.end.segment() + 1
	var link []byte
	content, err := store.segments.readSegment(number)
	if err == nil {
		link, records, err = segmentFormat.DecodeRecord(content)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return nil, false, nil
	}
	if err != nil || !bytes.Equal(link, encodeSegmentLink(store.end, &store.staged.header)) {
		return nil, false, err
	}
	if err := store.rewriteUnsyncedBytes(); err != nil {
		return nil, false, err
	}
	store.end = newLocation(number, len(content)-len(records))
	return records, true, nil
}

// rewriteUnsyncedBytes makes the scanned part of the segment at end durable. An archived segment already is.
func (store *Store) rewriteUnsyncedBytes() error {
	start := max(store.syncedEnd, newLocation(store.end.segment(), 0))
	path := store.getPath(formatSegmentName(store.end.segment()))
	if _, err := store.options.FS.Stat(path); start >= store.end || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := store.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(durable.RewriteRange(file, start.offset(), store.end.offset()), file.Close())
}

func (store *Store) applyRecord(payload []byte) (err error) {
	reader := canon.NewReader(payload)
	switch kind := recordKind(reader.ReadUint8()); kind {
	case recordBatch:
		err = store.applyEncodedBatch(reader.ReadRaw(reader.Remaining()))
	case recordCheckpoint:
		if checkpoint := proof.ReadCheckpoint(&reader); reader.Finish() == nil {
			err = store.applyCheckpoint(checkpoint)
		}
	case recordTruncation:
		if height := proof.Height(reader.ReadUint64()); reader.Finish() == nil {
			err = store.applyTruncation(height)
		}
	case recordRepair:
		// A repair takes effect through the index, at the sync point that follows it.
	default:
		reader.Failf("unknown record kind=%d", kind)
	}
	if store.Err() != nil {
		return store.Err()
	}
	return markCorrupt(errors.Join(err, reader.Err()))
}

// applyEncodedBatch hashes no transactions, except in the rare batch that carries a ConfigChange.
func (store *Store) applyEncodedBatch(encoded []byte) error {
	header, err := proof.DecodeHeader(encoded)
	if err != nil {
		return err
	}
	var change *proof.ConfigChange
	if !header.ConfigChangeHash.IsZero() {
		batch, err := proof.DecodeBatch(encoded)
		if err != nil {
			return err
		}
		change = batch.ConfigChange
	}
	return store.applyBatch(&header, change, store.end, len(encoded))
}

// activateSegment opens the segment for the next write. A torn tail is never overwritten, because
// an intact record beyond the tear could then become readable again.
func (store *Store) activateSegment(hasTornTail bool) (err error) {
	// The scan of a restored, older directory can end in the archive.
	path := store.getPath(formatSegmentName(store.end.segment()))
	if _, err := store.options.FS.Stat(path); hasTornTail || errors.Is(err, fs.ErrNotExist) {
		return store.startSegment()
	}
	if err := store.segments.removeLocalSegment(store.end.segment() + 1); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	store.activeSegment, err = store.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return err
}
