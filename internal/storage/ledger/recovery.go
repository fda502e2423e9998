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
func (appender *appender) recoverFiles() error {
	if err := durable.MakeDirectory(appender.options.FS, appender.options.Directory); err != nil {
		return err
	}
	point, err := appender.readSyncPoint()
	if err != nil {
		return err
	}
	if err := errors.Join(appender.loadAdoptedHeight(), appender.restoreSyncPoint(point)); err != nil {
		return err
	}
	syncMark, err := appender.readSyncMark()
	if err != nil {
		return err
	}
	// Until the Sync below, syncedEnd is the start of the bytes that may exist only in the page cache.
	appender.syncedEnd = max(syncMark, point.scanStart)
	hasTornTail, err := appender.scanSegments()
	if err != nil {
		return fmt.Errorf("%s: %w", appender.end, err)
	}
	if appender.end < syncMark {
		return fmt.Errorf("%w: the intact records end at %s, but were synced up to %s", durable.ErrCorrupt, appender.end, syncMark)
	}
	if err := appender.rewriteUnsyncedBytes(); err != nil {
		return err
	}
	if err := appender.activateSegment(hasTornTail); err != nil {
		return err
	}
	appender.syncedEnd = 0 // The first Sync includes the directory.
	appender.published.Store(new(appender.staged))
	if appender.end == point.scanStart && (appender.needsNewReader.Load() || !appender.options.IsPrunable) {
		return appender.Sync()
	}
	return appender.writeSyncPoint()
}

func (appender *appender) restoreSyncPoint(point syncPoint) (err error) {
	fileSystem := appender.options.FS
	appender.syncMark, err = syncMarkFormat.OpenFile(fileSystem, appender.getPath(syncMarkFileName))
	if err != nil {
		return err
	}
	appender.index, err = durable.OpenArray(fileSystem, appender.getPath(indexFileName), indexFormat, indexEntrySize)
	if err != nil {
		return err
	}
	discarded, err := appender.loadDiscardedFrontier(point.packedHeight)
	if err != nil {
		return err
	}
	appender.index.SkipTo(discarded.Size())
	if count := appender.index.Count(); count < uint64(point.height) {
		return fmt.Errorf("%w: the index has %d entries, but was synced up to height=%d", durable.ErrCorrupt, count, point.height)
	}
	appender.tree, err = hashtree.Open(hashtree.Options{
		FS: fileSystem, Path: appender.getPath(treeFileName), Size: uint64(point.height), Pruned: discarded, ReadPrunedNode: appender.readDiscardedNode,
	})
	if err != nil {
		return err
	}
	if appender.options.IsPrunable || point.packedHeight > 0 {
		appender.enableChunks()
	}
	appender.end, appender.staged = point.scanStart, head{history: point.history, committedHeight: point.height}
	if err := appender.applyTruncation(point.height); err != nil || point.checkpoint == nil {
		return err
	}
	if point.checkpoint.Height < appender.PrunedHeight() { // It was checked when it arrived, and its tree nodes are pruned.
		appender.staged.checkpoint = point.checkpoint
		return nil
	}
	return markCorrupt(appender.applyCheckpoint(*point.checkpoint))
}

// loadDiscardedFrontier returns the frontier of the heights that pruning or packing has removed from the index and the tree.
func (appender *appender) loadDiscardedFrontier(packedHeight proof.Height) (merkle.Frontier, error) {
	pruned, err := appender.loadBase()
	if err != nil {
		return merkle.Frontier{}, err
	}
	if packedHeight <= pruned.header.Height {
		return pruned.frontier, nil
	}
	appender.packedHeight.Store(uint64(packedHeight))
	files, err := appender.openPackedFiles()
	if err != nil {
		return merkle.Frontier{}, err
	}
	return files.loadFrontier(packedHeight)
}

// scanSegments applies records from end onward, advancing end, until one is missing or damaged. It
// reports whether nonzero bytes follow the last intact record in its segment.
func (appender *appender) scanSegments() (hasTornTail bool, err error) {
	var unread []byte
	if appender.end != 0 {
		content, err := appender.segments.readSegment(appender.end.segment())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if int64(len(content)) < appender.end.offset() {
			return false, fmt.Errorf("%w: the segment has %d bytes", durable.ErrCorrupt, len(content))
		}
		unread = content[appender.end.offset():]
	}
	for {
		for {
			payload, remainder, err := durable.DecodeRecord(unread)
			if err != nil {
				break
			}
			if err := appender.applyRecord(payload); err != nil {
				return false, err
			}
			appender.end += location(len(unread) - len(remainder))
			unread = remainder
		}
		records, found, err := appender.advanceToNextSegment()
		if err != nil || !found {
			return len(bytes.TrimLeft(unread, "\x00")) > 0, err
		}
		unread = records
	}
}

// advanceToNextSegment moves end to the first record of the segment that links to it, if there is one.
func (appender *appender) advanceToNextSegment() (records []byte, found bool, err error) {
	number := appender.end.segment() + 1
	var link []byte
	content, err := appender.segments.readSegment(number)
	if err == nil {
		link, records, err = segmentFormat.DecodeRecord(content)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return nil, false, nil
	}
	if err != nil || !bytes.Equal(link, encodeSegmentLink(appender.end, &appender.staged.header)) {
		return nil, false, err
	}
	if err := appender.rewriteUnsyncedBytes(); err != nil {
		return nil, false, err
	}
	appender.end = newLocation(number, len(content)-len(records))
	return records, true, nil
}

// rewriteUnsyncedBytes makes the scanned part of the segment at end durable. An archived segment already is.
func (appender *appender) rewriteUnsyncedBytes() error {
	start := max(appender.syncedEnd, newLocation(appender.end.segment(), 0))
	path := appender.getPath(formatSegmentName(appender.end.segment()))
	if _, err := appender.options.FS.Stat(path); start >= appender.end || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := appender.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(durable.RewriteRange(file, start.offset(), appender.end.offset()), file.Close())
}

func (appender *appender) applyRecord(payload []byte) (err error) {
	reader := canon.NewReader(payload)
	switch kind := recordKind(reader.ReadUint8()); kind {
	case recordBatch:
		err = appender.applyEncodedBatch(reader.ReadRaw(reader.Remaining()))
	case recordCheckpoint:
		if checkpoint := proof.ReadCheckpoint(&reader); reader.Finish() == nil {
			err = appender.applyCheckpoint(checkpoint)
		}
	case recordTruncation:
		if height := proof.Height(reader.ReadUint64()); reader.Finish() == nil {
			err = appender.applyTruncation(height)
		}
	case recordRepair:
		// A repair takes effect through the index, at the sync point that follows it.
	default:
		reader.Failf("unknown record kind=%d", kind)
	}
	if appender.Err() != nil {
		return appender.Err()
	}
	return markCorrupt(errors.Join(err, reader.Err()))
}

// applyEncodedBatch hashes no transactions, except in the rare batch that carries a ConfigChange.
func (appender *appender) applyEncodedBatch(encoded []byte) error {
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
	return appender.applyBatch(&header, change, appender.end, len(encoded))
}

// activateSegment opens the segment for the next write. A torn tail is never overwritten, because
// an intact record beyond the tear could then become readable again.
func (appender *appender) activateSegment(hasTornTail bool) (err error) {
	// The scan of a restored, older directory can end in the archive.
	path := appender.getPath(formatSegmentName(appender.end.segment()))
	if _, err := appender.options.FS.Stat(path); hasTornTail || errors.Is(err, fs.ErrNotExist) {
		return appender.startSegment()
	}
	if err := appender.segments.removeLocalSegment(appender.end.segment() + 1); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	appender.activeSegment, err = appender.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return err
}
