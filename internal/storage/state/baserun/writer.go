package baserun

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// maxUploads is the number of objects of one run that are in memory beside those being filled.
const maxUploads = 2

// Writer encodes the sections of one run, in bounded memory. The first error makes later calls no-ops.
type Writer struct {
	storage *Storage
	// ctx ends with the first error of an upload.
	ctx    context.Context
	cancel context.CancelCauseFunc
	pacer  *pacing.Pacer
	span   keyrun.Span
	err    error

	sections        []keyrun.BaseSection
	section         keyrun.BaseSection
	filtering       Filtering
	pageTree        merkle.Frontier
	directory       *bufio.Writer
	directoryHash   hash.Hash
	file            vfs.File
	directoryLength uint64

	leaf      keyrun.LeafWriter
	lastKey   []byte
	hasEntry  bool // In the current section.
	record    pageRecord
	leaves    pageLeaves
	keyHashes []uint64
	buffer    []byte

	leafOutput, filterOutput objectOutput
	uploads                  sync.WaitGroup
	uploadSlots              chan struct{}
	idleBuilders             chan *archive.ObjectBuilder

	// inputHash is zero unless the writer saves checkpoints. isResuming is set until WriteSection continues the section of one.
	inputHash  proof.Hash
	isResuming bool
	// packFilters has each filter of filterOutput as bytes.
	packFilters []byte
}

// objectOutput is the object of one kind that is being filled.
type objectOutput struct {
	kind      string
	ordinal   int
	builder   *archive.ObjectBuilder
	hashes    []byte
	byteCount int
}

// Write durably stores the run whose sections fill adds, and opens it. It waits out outages of the archive.
func (storage *Storage) Write(ctx context.Context, span keyrun.Span, lastHeight proof.Height, pacer *pacing.Pacer, fill func(*Writer) error) (*Run, error) {
	return storage.newWriter(span, pacer).write(ctx, lastHeight, fill)
}

func (storage *Storage) newWriter(span keyrun.Span, pacer *pacing.Pacer) *Writer {
	return &Writer{
		storage: storage, pacer: pacer, span: span, directoryHash: sha256.New(), idleBuilders: make(chan *archive.ObjectBuilder, maxUploads+2),
		leafOutput: objectOutput{kind: leafObjectKind}, filterOutput: objectOutput{kind: filterObjectKind},
	}
}

// writeDirectory creates the run's local file, or continues that of a checkpoint.
func (writer *Writer) writeDirectory(fill func(*Writer) error) (err error) {
	fileSystem, partialPath := writer.storage.FS, writer.storage.getPath(writer.span, partialSuffix)
	if writer.isResuming {
		writer.file, err = fileSystem.OpenReadWrite(partialPath, vfs.WriteCategoryUnspecified)
	} else if err = durable.MakeDirectory(fileSystem, writer.storage.Directory); err == nil {
		writer.file, err = fileSystem.Create(partialPath, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	writer.directory = bufio.NewWriterSize(io.NewOffsetWriter(writer.file, int64(writer.directoryLength)), directoryFrameBytes)
	if err = fill(writer); err == nil && writer.err == nil {
		writer.uploadObject(&writer.leafOutput)
		writer.uploadObject(&writer.filterOutput)
		_, _ = writer.directory.Write(appendTrailer(encodeSections(writer.sections))) // Flush repeats the error.
		err = writer.syncOutput()
	}
	if err := cmp.Or(writer.err, err, writer.file.Close()); err != nil {
		return err
	} else if err := writer.removeCheckpoint(); err != nil {
		return err
	} else if err := fileSystem.Rename(partialPath, writer.storage.getPath(writer.span, directoryObjectKind)); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, writer.storage.Directory)
}

// syncOutput makes the directory so far and the complete objects durable.
func (writer *Writer) syncOutput() error {
	err := cmp.Or(writer.directory.Flush(), writer.file.Sync())
	writer.uploads.Wait()
	return cmp.Or(context.Cause(writer.ctx), err)
}

func (writer *Writer) write(ctx context.Context, lastHeight proof.Height, fill func(*Writer) error) (*Run, error) {
	storage, span := writer.storage, writer.span
	writer.ctx, writer.cancel = context.WithCancelCause(ctx)
	writer.uploadSlots = make(chan struct{}, maxUploads)
	err := writer.writeDirectory(fill)
	writer.cancel(nil)
	if writer.uploads.Wait(); err != nil {
		return nil, fmt.Errorf("write base run %s: %w", span, err)
	}
	run, err := storage.openFile(keyrun.BaseRun{
		Span: span, LastHeight: lastHeight, SectionCount: uint64(len(writer.sections)), SectionRoot: merkle.ComputeRoot(merkle.HashLeaves(writer.sections)),
	})
	if err != nil {
		return nil, err
	}
	return run, run.uploadDirectory(ctx)
}

func (storage *Storage) putObject(ctx context.Context, name archive.ObjectName, builder *archive.ObjectBuilder) error {
	defer builder.Reset()
	return retryDuringOutage(ctx, func() error { return storage.Archive.PutObject(ctx, name, builder) })
}

func (run *Run) uploadDirectory(ctx context.Context) error {
	defer runtime.KeepAlive(run)
	var builder archive.ObjectBuilder
	frames := slices.Collect(slices.Chunk(run.directory, directoryFrameBytes))
	for _, object := range listDirectoryObjects(run.BaseRun, uint64(len(run.directory))) {
		for _, frame := range frames[:object.frameCount] {
			builder.AddRawFrame(frame)
		}
		if err := run.storage.putObject(ctx, object.Name, &builder); err != nil {
			return err
		}
		frames = frames[object.frameCount:]
	}
	builder.AddRawFrame(encodeSections(run.describeSections()))
	return run.storage.putObject(ctx, newSectionObject(run.BaseRun).Name, &builder)
}

// addFrame stores content uncompressed: keys have lost their shared prefixes, and compression would double the cost of a run.
func (writer *Writer) addFrame(output *objectOutput, content []byte, hash proof.Hash) {
	if output.builder == nil {
		select {
		case output.builder = <-writer.idleBuilders:
		default:
			output.builder = new(archive.ObjectBuilder)
		}
	}
	output.builder.AddRawFrame(content)
	output.hashes, output.byteCount = append(output.hashes, hash[:]...), output.byteCount+len(content)
}

func (writer *Writer) uploadObject(output *objectOutput) {
	if builder := output.builder; builder != nil {
		name := newObjectName(output.kind, writer.span, output.ordinal, output.hashes)
		*output = objectOutput{kind: output.kind, ordinal: output.ordinal + 1, hashes: output.hashes[:0]}
		writer.uploadSlots <- struct{}{}
		writer.uploads.Go(func() {
			if err := writer.storage.putObject(writer.ctx, name, builder); err != nil {
				writer.cancel(err)
			}
			writer.idleBuilders <- builder
			<-writer.uploadSlots
		})
	}
}

// WriteSection adds the entries that next returns until it returns nil, unless there are none. The sections and the keys
// of each must ascend. It omits the removals that override nothing, and returns the writer's first error.
func (writer *Writer) WriteSection(id keyrun.BaseSectionID, filtering Filtering, next func() *sortedrun.Entry) error {
	if last := len(writer.sections) - 1; last >= 0 && writer.sections[last].Compare(id) >= 0 {
		return fmt.Errorf("section %+v is not above %+v", id, writer.sections[last].BaseSectionID)
	}
	if !writer.isResuming {
		writer.section, writer.hasEntry, writer.pageTree = keyrun.BaseSection{BaseSectionID: id}, false, merkle.Frontier{}
		writer.directoryHash.Reset()
	}
	writer.filtering, writer.isResuming = filtering, false
	for isPageEmpty := true; writer.err == nil; {
		entry := next()
		if entry == nil {
			break
		}
		entry.IsNew = id.Kind == keyrun.KindCurrent && (entry.IsNew || writer.span.FirstBase == 0)
		if entry.IsRemoved && entry.IsNew {
			continue
		} else if isPageEmpty {
			writer.record = pageRecord{firstKey: append(writer.record.firstKey[:0], entry.Key...)}
		}
		if isPageEmpty = writer.addEntry(entry) && writer.finishLeaf(); isPageEmpty && writer.isCheckpointDue() {
			writer.err = writer.saveCheckpoint()
		}
	}
	if writer.err == nil && writer.hasEntry {
		writer.finishLeaf()
		writer.finishPage()
		writer.appendToDirectory(canon.AppendUvarint(canon.AppendBytes(writer.buffer[:0], writer.lastKey), filtering))
		writer.section.LeafRoot, writer.section.DirectoryHash = writer.pageTree.Root(), proof.Hash(writer.directoryHash.Sum(nil))
		writer.sections = append(writer.sections, writer.section)
	}
	return writer.err
}

func (writer *Writer) addEntry(entry *sortedrun.Entry) (isLeafFull bool) {
	key, sharedLength := entry.Key, 0
	if writer.hasEntry {
		sharedLength = sortedrun.CountSharedBytes(writer.lastKey, key)
		if sharedLength == len(key) || sharedLength < len(writer.lastKey) && key[sharedLength] < writer.lastKey[sharedLength] {
			writer.err = fmt.Errorf("key=%x is not above the previous key=%x", string(key), writer.lastKey)
		}
	}
	writer.lastKey, writer.hasEntry = append(writer.lastKey[:sharedLength], key[sharedLength:]...), true
	writer.record.maxVersion = max(writer.record.maxVersion, entry.Version)
	if writer.filtering != Unfiltered {
		writer.keyHashes = append(writer.keyHashes, sortedrun.HashKey(writer.filtering.cutKey(key)))
	}
	return writer.leaf.Add(keyrun.LeafEntry{Key: key, Version: entry.Version, IsRemoved: entry.IsRemoved, IsNew: entry.IsNew}, sharedLength)
}

func (writer *Writer) finishLeaf() (hasFinishedPage bool) {
	if leaf := writer.leaf.Finish(); len(leaf) > 0 {
		writer.leaves.appendLeaf(leaf)
		writer.section.LeafCount++
	}
	if writer.leaves.count < leavesPerPage {
		return false
	}
	writer.finishPage()
	return true
}

func (writer *Writer) finishPage() {
	if writer.leaves.count == 0 {
		return
	}
	record := &writer.record
	record.root, record.length = writer.leaves.computeRoot(0, writer.leaves.count), uint64(len(writer.leaves.content))
	// Only the last page is incomplete, so the tree over the page roots has the root of that over the leaves.
	writer.pageTree.Append(record.root)
	if writer.addFrame(&writer.leafOutput, writer.leaves.content, record.root); writer.leafOutput.byteCount >= leafObjectBytes {
		writer.uploadObject(&writer.leafOutput)
	}
	if writer.filtering != Unfiltered {
		bitsPerKey := laterBitsPerKey
		if writer.span.FirstBase == 0 {
			bitsPerKey = oldestBitsPerKey
		}
		writer.buffer = buildFilter(writer.buffer, writer.keyHashes, bitsPerKey)
		record.filterBlockCount, record.filterHash = uint64(len(writer.buffer)/filterBlockBytes), sha256.Sum256(writer.buffer)
		writer.addFilter(writer.buffer, record.filterHash)
	}
	writer.buffer = record.append(writer.buffer[:0])
	writer.appendToDirectory(writer.buffer)
	writer.leaves.content, writer.leaves.count, writer.keyHashes = writer.leaves.content[:0], 0, writer.keyHashes[:0]
	writer.pacer.PauseIfDue()
}

func (writer *Writer) addFilter(filter []byte, hash proof.Hash) {
	writer.packFilters = canon.AppendBytes(writer.packFilters, filter)
	if writer.addFrame(&writer.filterOutput, filter, hash); writer.filterOutput.builder.CountFrames() == pagesPerPack {
		writer.uploadObject(&writer.filterOutput)
		writer.packFilters = writer.packFilters[:0]
	}
}

func (writer *Writer) appendToDirectory(encoded []byte) {
	writer.directoryHash.Write(encoded)
	writer.section.DirectoryLength += uint64(len(encoded))
	writer.directoryLength += uint64(len(encoded))
	_, err := writer.directory.Write(encoded)
	writer.err = cmp.Or(writer.err, err, context.Cause(writer.ctx))
}
