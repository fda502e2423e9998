package baserun

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/offheap"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// The local file of a run has the directories of its sections, then the sections, and their length as a uint32. The
// archive has the sections as one frame of an object that is written last, so that it marks the run as complete.
const (
	trailerBytes    = 4
	maxSectionBytes = 128
)

func appendTrailer(encodedSections []byte) []byte {
	return binary.BigEndian.AppendUint32(encodedSections, uint32(len(encodedSections)))
}

func encodeSections(sections []keyrun.BaseSection) (encoded []byte) {
	for _, section := range sections {
		encoded = section.Append(encoded)
	}
	return encoded
}

func decodeSections(descriptor keyrun.BaseRun, encoded []byte) (sections []keyrun.BaseSection, _ error) {
	reader := canon.NewReader(encoded)
	for reader.Remaining() > 0 && reader.Err() == nil {
		sections = append(sections, keyrun.ReadBaseSection(&reader))
	}
	if actual := merkle.ComputeRoot(merkle.HashLeaves(sections)); reader.Err() != nil || actual != descriptor.SectionRoot {
		return nil, newCorruptionError(descriptor.Span, "expected section root %s, actual %s", descriptor.SectionRoot, actual)
	}
	return sections, nil
}

// Open returns the run that descriptor, which must be trusted, describes. It downloads the directory if the local file is
// missing or damaged. The error wraps archive.ErrObjectMissing if the archive lacks the run.
func (storage *Storage) Open(ctx context.Context, descriptor keyrun.BaseRun) (*Run, error) {
	run, err := storage.openFile(descriptor)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		if err = storage.downloadFile(ctx, descriptor); err == nil {
			run, err = storage.openFile(descriptor)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open base run %s: %w", descriptor.Span, err)
	}
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for _, pack := range run.packs {
		loads.Go(pack.openFile)
	}
	return run, loads.Wait()
}

func (storage *Storage) openFile(descriptor keyrun.BaseRun) (*Run, error) {
	region, err := offheap.MapFile(storage.FS, storage.getPath(descriptor.Span, directoryObjectKind))
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(region)
	end := len(region.Bytes) - trailerBytes
	if end < 0 || int(binary.BigEndian.Uint32(region.Bytes[end:])) > end {
		return nil, newCorruptionError(descriptor.Span, "its local file is truncated")
	}
	start := end - int(binary.BigEndian.Uint32(region.Bytes[end:]))
	sections, err := decodeSections(descriptor, region.Bytes[start:end])
	if err != nil {
		return nil, err
	}
	return storage.newRun(descriptor, sections, region.Bytes[:start], region)
}

func newSectionObject(descriptor keyrun.BaseRun) *storedObject {
	return &storedObject{Object: archive.Object{
		Name: newRootObjectName(sectionObjectKind, descriptor, 0), MaxFrameBytes: int(min(descriptor.SectionCount, archive.MaxObjectBytes/maxSectionBytes) * maxSectionBytes),
		VerifyFrame: func(_ int, content []byte) error {
			_, err := decodeSections(descriptor, content)
			return err
		},
	}, frameCount: 1}
}

// HasRun reports whether objects has the last object of a run.
func HasRun(ctx context.Context, objects *archive.Archive, descriptor keyrun.BaseRun) (bool, error) {
	return objects.HasObject(ctx, newSectionObject(descriptor).Name)
}

// listDirectoryObjects returns objects whose frames are checked only for their length. newRun verifies them together.
func listDirectoryObjects(descriptor keyrun.BaseRun, directoryLength uint64) (objects []*storedObject) {
	const objectBytes = directoryFramesPerObject * directoryFrameBytes
	for offset := uint64(0); offset < directoryLength; offset += objectBytes {
		length := int(min(directoryLength-offset, objectBytes))
		objects = append(objects, &storedObject{Object: archive.Object{
			Name: newRootObjectName(directoryObjectKind, descriptor, len(objects)), MaxFrameBytes: directoryFrameBytes,
			VerifyFrame: func(frame int, content []byte) error {
				if expected := min(length-frame*directoryFrameBytes, directoryFrameBytes); len(content) != expected {
					return fmt.Errorf("expected %d bytes, actual %d", expected, len(content))
				}
				return nil
			},
		}, frameCount: (length + directoryFrameBytes - 1) / directoryFrameBytes})
	}
	return objects
}

// fetchSections returns the encoded sections of a run, and the objects of their directories.
func (storage *Storage) fetchSections(ctx context.Context, descriptor keyrun.BaseRun) (encoded []byte, objects []*storedObject, err error) {
	err = storage.Archive.ReadFrames(ctx, &newSectionObject(descriptor).Object, 0, 1, func(_ int, content []byte) error {
		encoded = append(encoded, content...)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	sections, err := decodeSections(descriptor, encoded)
	var directoryLength uint64
	for index := range sections {
		directoryLength += sections[index].DirectoryLength
	}
	return encoded, listDirectoryObjects(descriptor, directoryLength), err
}

func (storage *Storage) downloadFile(ctx context.Context, descriptor keyrun.BaseRun) error {
	encodedSections, objects, err := storage.fetchSections(ctx, descriptor)
	if err == nil {
		err = durable.MakeDirectory(storage.FS, storage.Directory)
	}
	if err != nil {
		return err
	}
	return durable.StreamFile(storage.FS, storage.getPath(descriptor.Span, directoryObjectKind), func(file io.Writer) error {
		for _, object := range objects {
			if err := storage.Archive.ReadFrames(ctx, &object.Object, 0, object.frameCount, func(_ int, content []byte) error {
				_, err := file.Write(content)
				return err
			}); err != nil {
				return err
			}
		}
		_, err := file.Write(appendTrailer(encodedSections))
		return err
	})
}

func (run *Run) listDataObjects() (objects []*storedObject) {
	for _, object := range run.leafObjects {
		objects = append(objects, &object.storedObject)
	}
	for _, pack := range run.packs {
		objects = append(objects, &pack.storedObject)
	}
	return objects
}

// ListObjectNames returns the names of all objects of the run.
func (run *Run) ListObjectNames() (names []string) {
	for _, object := range slices.Concat(run.listDataObjects(), listDirectoryObjects(run.BaseRun, uint64(len(run.directory))), []*storedObject{newSectionObject(run.BaseRun)}) {
		names = append(names, string(object.Name))
	}
	return names
}

// Remove deletes a run from the archive and the local directory. It can be repeated after a failure. The objects that a
// damaged directory lists stay.
func (storage *Storage) Remove(ctx context.Context, descriptor keyrun.BaseRun) error {
	var objects []*storedObject
	run, openErr := storage.Open(ctx, descriptor)
	if openErr == nil {
		objects = run.listDataObjects()
	}
	_, directoryObjects, fetchErr := storage.fetchSections(ctx, descriptor)
	for _, err := range []error{openErr, fetchErr} {
		if err != nil && !errors.Is(err, durable.ErrCorrupt) {
			return err
		}
	}
	for _, object := range append(append(objects, directoryObjects...), newSectionObject(descriptor)) {
		if err := storage.Archive.RemoveObject(ctx, object.Name); err != nil {
			return err
		}
	}
	return storage.RemoveFiles(func(span string, _ bool) bool { return span == descriptor.String() })
}

// VerifyFiles checks the mapped files again, which another process could have changed. An error from throttle, which is
// called before each section and pack, ends it.
func (run *Run) VerifyFiles(throttle func() error) error {
	defer runtime.KeepAlive(run)
	for _, section := range run.Sections {
		if err := throttle(); err != nil {
			return err
		} else if err := verifyDirectories(run.Span, []keyrun.BaseSection{section.BaseSection}, run.directory[section.pages[0].recordOffset:]); err != nil {
			return err
		}
	}
	for _, pack := range run.packs {
		if region := pack.loaded.Load(); region != nil {
			if err := errors.Join(throttle(), pack.verifyRegion(region)); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareStoredDirectory returns an error that wraps durable.ErrCorrupt unless another node could download the directory.
func (run *Run) compareStoredDirectory(throttle func() error) error {
	defer runtime.KeepAlive(run)
	storage, expected := run.storage, run.directory
	_, objects, err := storage.fetchSections(storage.lifetime, run.BaseRun)
	for ; len(objects) > 0 && err == nil; objects = objects[1:] {
		if err = throttle(); err != nil {
			break
		}
		err = storage.Archive.ReadFrames(storage.lifetime, &objects[0].Object, 0, objects[0].frameCount, func(_ int, content []byte) error {
			var isEqual bool
			if expected, isEqual = bytes.CutPrefix(expected, content); !isEqual {
				return newCorruptionError(run.Span, "the archive object %s was altered", objects[0].Name)
			}
			return nil
		})
	}
	return err
}
