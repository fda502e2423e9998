package keyindex

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// syncStepBytes bounds the unsynced part of a large run. One sync of gigabytes at the end of a merge
// would delay the fsyncs of the ledger and of the countersignatures on the same disk.
const syncStepBytes = 32 << 20

// runWriter builds a run from sections and keys in ascending order, in O(log n) memory. It keeps its
// first error and reports it from finish. A small file is not synced until a manifest names it, so most
// runs are merged and deleted without ever reaching the disk.
type runWriter struct {
	run *run
	// unwritten follows the first writtenBytes of the run.
	unwritten                 []byte
	writtenBytes, syncedBytes uint64
	err                       error

	block      keyrun.BlockWriter
	blockCount uint64
	records    []openRecord // By depth.
	queue      *merkle.Queue
}

type openRecord struct {
	payload, firstKey []byte
	hashes            []proof.Hash
}

func (storage *storage) newRunWriter() *runWriter {
	return &runWriter{run: &run{storage: storage}, unwritten: runFormat.AppendRecord(nil, nil), queue: merkle.AcquireQueue()}
}

func (writer *runWriter) addEntry(key []byte, height proof.Height) {
	if writer.block.Add(key, height) {
		writer.finishBlock()
	}
}

func (writer *runWriter) finishBlock() {
	if block := writer.block.Finish(); len(block) > 0 {
		writer.blockCount++
		writer.addChild(0, child{data: block})
	}
}

func (writer *runWriter) addChild(depth int, element child) {
	if depth == len(writer.records) {
		writer.records = append(writer.records, openRecord{hashes: make([]proof.Hash, 0, fanout)})
	}
	if len(writer.records[depth].hashes) == fanout {
		writer.addChild(depth+1, writer.finishRecord(depth))
	}
	record := &writer.records[depth]
	if len(record.hashes) == 0 {
		record.firstKey = append(record.firstKey[:0], element.getFirstKey(depth)...)
	}
	record.payload = element.append(record.payload, depth)
	record.hashes = append(record.hashes, element.hash)
	if depth == 0 {
		writer.queue.AddLeaf(&record.hashes[len(record.hashes)-1], element.data)
	}
}

// finishRecord writes the open record at depth and returns its element for the parent record.
func (writer *runWriter) finishRecord(depth int) child {
	record, start := &writer.records[depth], len(writer.unwritten)
	writer.unwritten = durable.AppendRecord(writer.unwritten, record.payload)
	location := extent{writer.writtenBytes + uint64(start), uint64(len(writer.unwritten) - start)}
	writer.queue.Flush()
	element := child{record.firstKey, location, merkle.ComputeRoot(record.hashes)}
	record.payload, record.hashes = record.payload[:0], record.hashes[:0]
	if len(writer.unwritten) > writer.run.storage.InlineRunBytes {
		writer.flush()
	}
	return element
}

func (writer *runWriter) flush() {
	run := writer.run
	if run.file == nil && writer.err == nil {
		run.fileNumber = run.storage.lastFileNumber.Add(1)
		run.file, writer.err = run.storage.FS.OpenReadWrite(run.storage.getRunPath(run.fileNumber), vfs.WriteCategoryUnspecified)
	}
	if writer.err == nil {
		_, writer.err = run.file.WriteAt(writer.unwritten, int64(writer.writtenBytes))
	}
	writer.writtenBytes += uint64(len(writer.unwritten))
	writer.unwritten = writer.unwritten[:0]
	if writer.err == nil && writer.writtenBytes-writer.syncedBytes >= syncStepBytes {
		writer.err, writer.syncedBytes = run.file.SyncData(), writer.writtenBytes
	}
}

// finishSection ends the section that holds the entries added since the previous call.
func (writer *runWriter) finishSection(id keyrun.SectionID, completesIndex bool) {
	writer.finishBlock()
	if writer.blockCount == 0 && !completesIndex {
		return
	}
	root := child{hash: merkle.EmptyRoot()}
	isOpen := func(depth int) bool { return depth < len(writer.records) && len(writer.records[depth].hashes) > 0 }
	for depth := 0; isOpen(depth); depth++ {
		root = writer.finishRecord(depth)
		if isOpen(depth + 1) {
			writer.addChild(depth+1, root)
		}
	}
	section := keyrun.Section{SectionID: id, CompletesIndex: completesIndex, BlockCount: writer.blockCount, BlockRoot: root.hash}
	writer.run.sections, writer.run.roots = append(writer.run.sections, section), append(writer.run.roots, root.location)
	writer.blockCount = 0
}

// finish returns the run with one reference, or discards it after an error.
func (writer *runWriter) finish(firstHeight, lastHeight proof.Height) (*run, error) {
	if writer.queue.Release(); writer.run.file == nil {
		writer.run.content = slices.Clone(writer.unwritten)
	} else {
		writer.flush()
	}
	if writer.err != nil {
		writer.run.discard()
		return nil, fmt.Errorf("write the key index run of the heights [%d, %d]: %w", firstHeight, lastHeight, writer.err)
	}
	return writer.run.seal(firstHeight, lastHeight), nil
}
