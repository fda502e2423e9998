package payload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const progressFileName = "progress"

var progressFormat = durable.Format{Name: "vinterdb payload progress", Version: 1}

// progress says that the records up to height are synced, and that the ledger then durably had a committed batch there.
type progress struct {
	height, checkedHeight proof.Height
	// lastRecordHeight is that of the last record up to height.
	lastRecordHeight proof.Height
	// headerHash is zero if the ledger could not tell it.
	headerHash proof.Hash
}

func (store *Store) getProgress() progress {
	source := store.options.Ledger
	height := max(store.SavedHeight(), min(source.SyncedHeight(), source.CommittedHeight(), store.Height()))
	return progress{height: height, checkedHeight: min(height, store.CheckedHeight())}
}

// SavedHeight returns the height from which a restart would read the ledger again.
func (store *Store) SavedHeight() proof.Height { return proof.Height(store.savedHeight.Load()) }

// SaveProgress syncs the store, records how far a restart can trust it, and finishes the segments that no longer change.
func (store *Store) SaveProgress() error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	next := store.getProgress()
	if err := store.Sync(); err != nil {
		return err
	}
	if next.height != store.saved.height || next.checkedHeight != store.saved.checkedHeight {
		if err := store.recordFailure(store.writeProgress(next)); err != nil {
			return err
		}
	}
	return store.finishSegments()
}

func (store *Store) writeProgress(next progress) error {
	next.headerHash, _ = store.findHeaderHash(next.height)
	store.indexMutex.RLock()
	for _, segment := range store.open {
		if count := segment.countRecordsUpTo(next.height); count > 0 {
			next.lastRecordHeight = segment.records[count-1].height
		}
	}
	store.indexMutex.RUnlock()
	store.setSaved(next)
	encoded := canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(nil, next.height), next.checkedHeight), next.lastRecordHeight)
	encoded = append(encoded, next.headerHash[:]...)
	return progressFormat.WriteFile(store.options.FS, store.getPath(progressFileName), encoded)
}

func (store *Store) setSaved(saved progress) {
	store.saved = saved
	store.savedHeight.Store(uint64(saved.height))
}

// readProgress returns false if the file is missing or damaged.
func (store *Store) readProgress() (_ progress, found bool, _ error) {
	encoded, err := progressFormat.ReadFile(store.options.FS, store.getPath(progressFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return progress{}, false, nil
	} else if err != nil {
		return progress{}, false, err
	}
	reader := canon.NewReader(encoded)
	saved := progress{proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), proof.ReadHash(&reader)}
	return saved, true, reader.Finish()
}

// findHeaderHash returns false if the header is not intact on the local disk.
func (store *Store) findHeaderHash(height proof.Height) (_ proof.Hash, found bool) {
	source := store.options.Ledger
	if height <= source.PrunedHeight() || height > source.Height() || source.IsSealed(height) {
		return proof.Hash{}, false
	}
	header, err := source.ReadHeader(height)
	if err != nil {
		return proof.Hash{}, false
	}
	return header.Hash(), true
}

// isAbandoned reports whether the ledger is known to lack the batch with headerHash, which may be zero.
func (store *Store) isAbandoned(height proof.Height, headerHash proof.Hash) bool {
	actual, found := store.findHeaderHash(height)
	return height > store.options.Ledger.Height() || found && !headerHash.IsZero() && actual != headerHash
}

func (store *Store) recoverFiles() error {
	if err := durable.MakeDirectory(store.options.FS, store.options.Directory); err != nil {
		return err
	}
	if err := store.loadJournal(); err != nil {
		return err
	}
	saved, hasProgress, err := store.readProgress()
	if err != nil {
		return err
	}
	finished, openStarts, err := store.listSegments()
	if err != nil {
		return err
	}
	store.finished.Store(&finished)
	isRolledBack := store.isAbandoned(saved.height, saved.headerHash)
	if err := store.discardUnerasable(isRolledBack); err != nil {
		return err
	}
	if isRolledBack {
		if openStarts, err = store.reopenAbandonedSegments(openStarts); err != nil {
			return err
		}
	}
	if finished := *store.finished.Load(); len(openStarts) > 0 && (len(finished) > 0 || store.options.IsLogNode) {
		store.finishedHeight = min(openStarts[0].firstHeight-1, store.options.Ledger.Height())
		if hasProgress { // A crash can lose a new segment and keep its successor.
			store.finishedHeight = min(store.finishedHeight, saved.height)
		}
	} else if len(finished) > 0 {
		content, err := store.loadSummary(finished[len(finished)-1])
		if err != nil {
			return err
		}
		store.finishedHeight = content.lastHeight
	}
	loader := segmentLoader{Store: store, saved: saved, isRolledBack: isRolledBack}
	for _, start := range openStarts {
		if err := loader.loadSegment(start); err != nil {
			return err
		}
	}
	lastHeight := loader.findHeight(hasProgress)
	store.height.Store(uint64(lastHeight))
	store.checkedHeight.Store(uint64(min(saved.checkedHeight, lastHeight)))
	store.isDirectoryDirty = true
	if err := store.Sync(); err != nil {
		return err
	}
	if store.setSaved(saved); !hasProgress || isRolledBack || lastHeight < saved.height {
		height := min(lastHeight, store.options.Ledger.CommittedHeight())
		return store.writeProgress(progress{height: height, checkedHeight: min(height, store.CheckedHeight())})
	}
	return nil
}

// discardUnerasable deletes the saved abandoned payloads that no request can reach. Only a rollback can replace a damaged index by one
// that lacks some of them.
func (store *Store) discardUnerasable(isRolledBack bool) error {
	if store.options.IsErasable == nil {
		return store.visitAbandonedFiles(store.options.FS.Remove)
	} else if !isRolledBack {
		return nil
	}
	return store.eraseInAbandonedFiles(func(_ *Record, reference Reference) (bool, error) { return !store.options.IsErasable(reference), nil })
}

// listSegments lists a lost first segment as finished, and also one that has lost its summary, so that the scrub rebuilds them.
func (store *Store) listSegments() (finished []*finishedSegment, openStarts []segmentStart, _ error) {
	names, err := store.options.FS.List(store.options.Directory)
	slices.Sort(names)
	for _, name := range names {
		if start, isSegment := parseSegmentName(name, segmentSuffix); isSegment {
			openStarts = append(openStarts, start)
		} else if start, isSummary := parseSegmentName(name, summarySuffix); isSummary {
			for _, start := range slices.Compact(append(openStarts, start)) {
				finished = append(finished, &finishedSegment{segmentStart: start})
			}
			openStarts = nil
		} else if name != progressFileName && name != journalFileName { // A crash has left a temporary file, which can hold payloads.
			err = errors.Join(err, store.options.FS.RemoveAll(store.getPath(name)))
		}
	}
	if len(finished) > 0 && finished[0].firstHeight > 1 && !store.options.IsLogNode {
		finished = slices.Insert(finished, 0, &finishedSegment{segmentStart: segmentStart{1, 1}})
	}
	return finished, openStarts, err
}

// reopenAbandonedSegments makes open segments of the last finished ones, as far as they have records of abandoned batches. It
// reopens one more, whose successor may have no surviving record.
func (store *Store) reopenAbandonedSegments(openStarts []segmentStart) ([]segmentStart, error) {
	for finished, isAbandoned := *store.finished.Load(), true; len(finished) > 0 && isAbandoned; {
		segment := finished[len(finished)-1]
		// An unreadable segment counts as empty, so its payloads are fetched again.
		var file []byte
		var object *objectReader
		if reader, err := store.openReader(segment); err == nil {
			isAbandoned = store.isAbandoned(reader.lastHeight, reader.lastHeaderHash)
			if file, err = reader.readFile(context.Background()); err != nil {
				file = nil
			}
			if isAbandoned && store.options.Archive != nil && !store.options.KeepsAbandonedObjects {
				object = newObjectReader(store.options.Archive, reader.summary, segment.segmentStart)
			}
			file = file[:min(int64(len(file)), reader.recordBytes)]
			reader.release()
			store.openFiles.closeFile(segment)
		}
		if err := durable.WriteFile(store.options.FS, store.getPath(segment.formatName(segmentSuffix)), file); err != nil {
			return nil, err
		}
		if err := store.removeFiles(segment.formatName(summarySuffix)); err != nil {
			return nil, err
		}
		if object != nil { // During an outage it stays, because the node must start. EraseAbandoned then finds it.
			_ = object.archive.RemoveObject(context.Background(), object.object.Name)
		}
		finished, openStarts = finished[:len(finished)-1], slices.Insert(openStarts, 0, segment.segmentStart)
		store.finished.Store(&finished)
	}
	return openStarts, nil
}

// segmentLoader keeps the records of the open segments up to the first one that is torn, damaged or abandoned.
type segmentLoader struct {
	*Store
	saved        progress
	isRolledBack bool
	// isCut says that a kept record lacks its successor, and hasFoundAbandoned that this one is of an abandoned batch.
	isCut, hasFoundAbandoned bool
}

var errTornRecord = errors.New("torn payload record")

func (loader *segmentLoader) loadSegment(start segmentStart) error {
	name := start.formatName(segmentSuffix)
	content, err := durable.ReadFile(loader.options.FS, loader.getPath(name))
	if err != nil {
		return err
	}
	segment := &openSegment{segmentStart: start}
	var abandoned []Record
	loader.isCut = loader.isCut || loader.getLastRecordHeight()+1 != start.firstHeight
	err = visitRecords(bytes.NewReader(content), int64(len(content)), func(record Record, end int64) error {
		isSynced := record.Height <= loader.saved.height
		if loader.hasFoundAbandoned || (loader.isRolledBack || !isSynced) && loader.isAbandoned(record.Height, record.HeaderHash) {
			loader.hasFoundAbandoned = loader.hasFoundAbandoned || !loader.isCut
			loader.isCut, abandoned = true, append(abandoned, record)
		} else if !isSynced && slices.ContainsFunc(record.Payloads, func(slot Payload) bool { return slot.State == StateDamaged }) {
			return errTornRecord
		} else if !loader.isCut {
			loader.missingCount.Add(int64(segment.addRecord(&record, end)))
		}
		return nil
	})
	if err != nil && !errors.Is(err, errTornRecord) && !errors.Is(err, durable.ErrCorrupt) {
		return fmt.Errorf("%s: %w", name, err)
	}
	if err := loader.saveAbandoned(abandoned); err != nil {
		return err
	}
	if len(segment.records) == 0 {
		loader.isCut = true
		return loader.removeFiles(name)
	}
	file, err := loader.options.FS.OpenReadWrite(loader.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	segment.file, loader.open = newSharedFile(file), append(loader.open, segment)
	// After a failed sync, Linux keeps the pages readable but never writes them.
	syncedEnd, _ := segment.getEnds(segment.countRecordsUpTo(loader.saved.height))
	if syncedEnd == int64(len(segmentHeader)) {
		syncedEnd = 0
	}
	clear(content[segment.getSize():])
	return segment.writeAt(content[syncedEnd:], syncedEnd)
}

func (loader *segmentLoader) saveAbandoned(records []Record) error {
	directory := loader.options.AbandonedDirectory
	if len(records) == 0 || directory == "" || !loader.isRolledBack || loader.options.IsErasable == nil {
		return nil
	}
	content := slices.Clone(segmentHeader)
	for index := range records {
		for ordinal, slot := range records[index].Payloads {
			if !loader.options.IsErasable(slot.Reference) {
				records[index].Payloads[ordinal] = Payload{Reference: slot.Reference, State: StateDiscarded}
			}
		}
		loader.maskErased(records[index].Payloads)
		content = records[index].Append(content)
	}
	name := fmt.Sprintf("%012d-%x%s", records[0].Height, records[0].HeaderHash[:8], abandonedSuffix)
	if err := durable.MakeDirectory(loader.options.FS, directory); err != nil {
		return err
	}
	return durable.WriteFile(loader.options.FS, loader.options.FS.PathJoin(directory, name), content)
}

// findHeight returns the height up to which the loaded records are all that the ledger declares.
func (loader *segmentLoader) findHeight(hasProgress bool) proof.Height {
	source, lastHeight := loader.options.Ledger, loader.getLastRecordHeight()
	hasSavedRecords := lastHeight >= loader.saved.lastRecordHeight
	switch {
	case loader.options.IsLogNode && (!hasProgress || loader.isRolledBack):
		// A rebuilt log has no payloads. The parties have those of the surviving branch.
		return max(lastHeight, source.CommittedHeight())
	case !loader.isRolledBack && (hasSavedRecords || loader.options.IsLogNode && len(loader.open) == 0):
		return max(lastHeight, loader.saved.height)
	case loader.saved.height > source.Height() && (hasSavedRecords || loader.hasFoundAbandoned):
		return source.Height()
	}
	return lastHeight
}
