package baserun

import (
	"crypto/sha256"
	"encoding"
	"errors"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A checkpoint is the state of a merge's Writer between two objects of leaves. The objects and the part of the directory
// that it counts are durable, so the merge continues there after a restart.
var checkpointFormat = durable.Format{Name: "vinterdb merge checkpoint", Version: 1}

const checkpointSuffix, partialSuffix = "checkpoint", "partial"

func (writer *Writer) getCheckpointPath() string {
	return writer.storage.getPath(writer.span, checkpointSuffix)
}

// isCheckpointDue requires that the last page is complete. An incomplete one may end at a failed read instead of the section's end.
func (writer *Writer) isCheckpointDue() bool {
	output := &writer.leafOutput
	return output.builder == nil && output.ordinal%writer.storage.objectsPerCheckpoint == 0 && !writer.inputHash.IsZero() && writer.err == nil
}

func (writer *Writer) saveCheckpoint() error {
	hashState, err := writer.directoryHash.(encoding.BinaryMarshaler).MarshalBinary()
	if err := errors.Join(err, writer.syncOutput()); err != nil {
		return err
	}
	encoded := canon.AppendCount(append([]byte(nil), writer.inputHash[:]...), len(writer.sections))
	encoded = writer.section.Append(append(encoded, encodeSections(writer.sections)...))
	encoded = canon.AppendCount(canon.AppendUvarint(encoded, writer.pageTree.Size()), len(writer.pageTree.SubtreeRoots()))
	for _, root := range writer.pageTree.SubtreeRoots() {
		encoded = append(encoded, root[:]...)
	}
	encoded = canon.AppendUvarint(canon.AppendBytes(canon.AppendBytes(encoded, hashState), writer.lastKey), writer.directoryLength)
	encoded = canon.AppendCount(canon.AppendCount(encoded, writer.leafOutput.ordinal), writer.filterOutput.ordinal)
	return checkpointFormat.WriteFile(writer.storage.FS, writer.getCheckpointPath(), append(encoded, writer.packFilters...))
}

// loadCheckpoint restores a new writer. If it returns false, the writer is unusable.
func (writer *Writer) loadCheckpoint() (isLoaded bool) {
	encoded, err := checkpointFormat.ReadFile(writer.storage.FS, writer.getCheckpointPath())
	reader := canon.NewReader(encoded)
	if err != nil || proof.ReadHash(&reader) != writer.inputHash {
		return false
	}
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		writer.sections = append(writer.sections, keyrun.ReadBaseSection(&reader))
	}
	writer.section = keyrun.ReadBaseSection(&reader)
	pageCount, roots := reader.ReadUvarint(), []proof.Hash(nil)
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		roots = append(roots, proof.ReadHash(&reader))
	}
	writer.pageTree, err = merkle.NewFrontier(pageCount, roots)
	err = errors.Join(err, writer.directoryHash.(encoding.BinaryUnmarshaler).UnmarshalBinary(reader.ReadBytes()))
	writer.lastKey, writer.directoryLength = append(writer.lastKey, reader.ReadBytes()...), reader.ReadUvarint()
	writer.leafOutput.ordinal, writer.filterOutput.ordinal = int(reader.ReadUvarint32()), int(reader.ReadUvarint32())
	for count := 1; count < pagesPerPack && reader.Remaining() > 0 && reader.Err() == nil; count++ {
		filter := reader.ReadBytes()
		writer.addFilter(filter, sha256.Sum256(filter))
	}
	writer.hasEntry, writer.isResuming = true, true
	return errors.Join(err, reader.Finish()) == nil
}

func (writer *Writer) removeCheckpoint() error {
	return writer.storage.FS.RemoveAll(writer.getCheckpointPath())
}
