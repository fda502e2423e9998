package payload

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// A copy is a file or an object in the format of a segment, which no summary of this store describes: the records of an abandoned
// branch, or the object of a node whose segments end at other heights. An erasure reads all of a copy, and writes it again.

// slotSelector reports whether to erase a slot of record.
type slotSelector func(record *Record, reference Reference) (bool, error)

// eraseInCopy writes tombstones over the selected slots in the first size bytes of file.
func eraseInCopy(file []byte, size int64, isSelected slotSelector) (isChanged bool, _ error) {
	err := visitRecords(bytes.NewReader(file), size, func(record Record, end int64) error {
		slot := slotRange{end: end - record.countSlotBytes()}
		for _, stored := range record.Payloads {
			slot = slotRange{slot.end, slot.end + 1 + int64(stored.Length)}
			if stored.State != StatePresent && stored.State != StateDamaged {
				continue
			} else if isErased, err := isSelected(&record, stored.Reference); err != nil {
				return err
			} else if isErased {
				copy(file[slot.start:], slot.newTombstone())
				isChanged = true
			}
		}
		return nil
	})
	return isChanged, err
}

// EraseAbandoned durably deletes payloads from the records of abandoned batches, in Options.AbandonedDirectory and in the archive.
// It changes no record of the ledger's batches, although one may declare the same payload.
func (store *Store) EraseAbandoned(ctx context.Context, references []Reference) error {
	isListed := map[Reference]bool{}
	for _, reference := range references {
		isListed[reference] = true
	}
	if err := store.eraseInAbandonedFiles(func(_ *Record, reference Reference) (bool, error) { return isListed[reference], nil }); err != nil {
		return err
	}
	if err := store.objectMutex.LockContext(ctx); err != nil {
		return err
	}
	defer store.objectMutex.Unlock()
	return store.eraseInOtherObjects(ctx, references, 0, func(record *Record, reference Reference) (bool, error) {
		if !isListed[reference] || record.Height > store.options.Ledger.Height() {
			return isListed[reference], nil
		}
		header, err := store.options.Ledger.ReadHeader(record.Height)
		if err != nil { // The error must not look like damage to the object.
			return false, fmt.Errorf("read the header at height=%d: %s", record.Height, err.Error())
		}
		return header.Hash() != record.HeaderHash, nil
	})
}

// eraseInAbandonedFiles removes a file that has a damaged header, since it cannot find the later slots.
func (store *Store) eraseInAbandonedFiles(isSelected slotSelector) error {
	fileSystem := store.options.FS
	return store.visitAbandonedFiles(func(path string) error {
		file, err := durable.ReadFile(fileSystem, path)
		if err != nil {
			return err
		}
		isChanged, err := eraseInCopy(file, int64(len(file)), isSelected)
		if errors.Is(err, durable.ErrCorrupt) || !strings.HasSuffix(path, abandonedSuffix) {
			return fileSystem.Remove(path)
		} else if err != nil || !isChanged {
			return err
		}
		return durable.WriteFile(fileSystem, path, file)
	})
}

// visitAbandonedFiles also visits the temporary files that a crash has left, and then syncs the directory.
func (store *Store) visitAbandonedFiles(visit func(path string) error) error {
	fileSystem, directory := store.options.FS, store.options.AbandonedDirectory
	if directory == "" {
		return nil
	}
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, abandonedSuffix) }); len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) { // A write of a file replaces its temporary file.
		if err := visit(fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(fileSystem, directory)
}

// objectExtent is the start of an object's hash, so that a listing of the archive shows which objects can hold a payload.
type objectExtent struct {
	firstPosition, lastPosition proof.Position
	recordBytes                 uint32
}

func (extent objectExtent) writeTo(hash *proof.Hash) {
	binary.BigEndian.PutUint64(hash[0:], uint64(extent.firstPosition))
	binary.BigEndian.PutUint64(hash[8:], uint64(extent.lastPosition))
	binary.BigEndian.PutUint32(hash[16:], extent.recordBytes)
}

func readObjectExtent(hash proof.Hash) objectExtent {
	return objectExtent{proof.Position(binary.BigEndian.Uint64(hash[0:])), proof.Position(binary.BigEndian.Uint64(hash[8:])), binary.BigEndian.Uint32(hash[16:])}
}

// objectListing has the objects that eraseInOtherObjects has not visited since time.
type objectListing struct {
	time    time.Time
	objects []archive.ListedObject
}

// eraseInOtherObjects visits the copies in the archive whose extent has the position of one of references. Within maxListingAge
// of a listing it reuses that, and visits no object twice. It requires objectMutex.
func (store *Store) eraseInOtherObjects(ctx context.Context, references []Reference, maxListingAge time.Duration, isSelected slotSelector) error {
	shared := store.options.Archive
	if shared == nil || !shared.IsRemote() || store.options.IsLogNode {
		return nil
	}
	if time.Since(store.listing.time) >= maxListingAge {
		objects, err := shared.ListObjects(ctx, objectKind)
		if err != nil {
			return err
		}
		store.listing = objectListing{time.Now(), objects}
	}
	positions := make([]proof.Position, len(references))
	for index := range references {
		positions[index] = references[index].Position
	}
	slices.Sort(positions)
	var failures []error
	store.listing.objects = slices.DeleteFunc(store.listing.objects, func(object archive.ListedObject) bool {
		extent := readObjectExtent(object.Hash)
		if index, _ := slices.BinarySearch(positions, extent.firstPosition); index == len(positions) || positions[index] > extent.lastPosition {
			return false
		}
		if object.IsPartial {
			failures = append(failures, shared.RemovePartialObject(ctx, object.Name))
		} else if !store.hasObjectHash(extent.firstPosition, object.Hash) {
			failures = append(failures, store.eraseInOtherObject(ctx, object.Name, extent, isSelected))
		}
		return true
	})
	return errors.Join(failures...)
}

// hasObjectHash reports whether the finished segment at position has that hash, or would have it in the archive.
func (store *Store) hasObjectHash(position proof.Position, hash proof.Hash) bool {
	segment := store.findFinishedSegment(position)
	if segment == nil {
		return false
	}
	content, err := store.loadSummary(segment)
	return err == nil && content.getObjectHash(segment.segmentStart) == hash
}

// eraseInOtherObject removes a damaged object, which may have no owner to repair it. An owner fetches its payloads again.
func (store *Store) eraseInOtherObject(ctx context.Context, name archive.ObjectName, extent objectExtent, isSelected slotSelector) error {
	object := &objectReader{archive: store.options.Archive, object: archive.Object{
		Name: name, MaxFrameBytes: frameBytes + durable.ChecksumSize,
		VerifyFrame: func(_ int, frame []byte) error {
			_, err := durable.VerifyChecksum(frame)
			return err
		},
	}}
	var file []byte
	isChanged := false
	frameCount, err := object.archive.CountFrames(ctx, &object.object)
	if err == nil && frameCount > maxObjectFrames {
		err = fmt.Errorf("%w: %d frames, expected at most %d", durable.ErrCorrupt, frameCount, maxObjectFrames)
	} else if err == nil {
		err = object.archive.ReadFrames(ctx, &object.object, 0, frameCount, func(_ int, frame []byte) error {
			file = append(file, frame[:len(frame)-durable.ChecksumSize]...)
			return nil
		})
	}
	if err == nil {
		isChanged, err = eraseInCopy(file, int64(extent.recordBytes), isSelected)
	}
	switch {
	case errors.Is(err, archive.ErrObjectMissing):
		return nil
	case errors.Is(err, durable.ErrCorrupt):
		return object.archive.RemoveObject(ctx, name)
	case err != nil:
		return fmt.Errorf("erase in the object %s: %w", name, err)
	case !isChanged:
		return nil
	}
	return object.putFile(ctx, file)
}
