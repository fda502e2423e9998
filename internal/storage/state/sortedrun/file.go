package sortedrun

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A run file has one run, a durable record with its summary, and the length of that record as one byte.
const (
	maxTrailerBytes = 256
	fileBufferBytes = 32 << 10
	// maxOpenRuns bounds the descriptors and buffers of one merge.
	maxOpenRuns = 512
)

// WriteFile durably replaces the file at path with the run that addEntries writes.
func WriteFile(fileSystem vfs.FS, path string, addEntries func(*Writer) error) error {
	return durable.StreamFile(fileSystem, path, func(file io.Writer) error {
		output := bufio.NewWriterSize(file, fileBufferBytes)
		writer := Writer{Output: output}
		if err := addEntries(&writer); err != nil {
			return err
		}
		summary, err := writer.Finish()
		trailer := durable.AppendRecord(nil, AppendSummary(nil, &summary))
		_, _ = output.Write(append(trailer, byte(len(trailer)))) // Flush repeats the error.
		return cmp.Or(err, output.Flush())
	})
}

func readTrailer(file vfs.File) (Summary, error) {
	info, err := file.Stat()
	if err != nil {
		return Summary{}, err
	}
	tail := make([]byte, min(max(info.Size(), 1), maxTrailerBytes))
	if err := durable.ReadAt(file, tail, max(info.Size()-int64(len(tail)), 0)); err != nil {
		return Summary{}, err
	}
	end := len(tail) - 1
	payload, _, decodeErr := durable.DecodeRecord(tail[max(end-int(tail[end]), 0):end])
	reader := canon.NewReader(payload)
	summary, err := ReadSummary(&reader)
	if err := cmp.Or(decodeErr, err); err != nil {
		return Summary{}, fmt.Errorf("%w: trailer: %w", durable.ErrCorrupt, err)
	}
	return summary, nil
}

// MergeFiles visits the entries of the run files at paths as a Merger does. If they are many, it leaves
// intermediate runs beside them. The error wraps durable.ErrCorrupt if a file is missing or damaged.
func MergeFiles(fileSystem vfs.FS, paths []string, visit func(*Entry) error) error {
	for len(paths) > maxOpenRuns {
		var mergedPaths []string
		for excessCount := len(paths) - maxOpenRuns; excessCount > 0 && len(paths) > 1; {
			count, mergedPath := min(maxOpenRuns, excessCount+1, len(paths)), paths[0]+"-merged"
			if err := WriteFile(fileSystem, mergedPath, func(writer *Writer) error {
				return MergeFiles(fileSystem, paths[:count], func(entry *Entry) error { writer.Add(entry); return writer.Err() })
			}); err != nil {
				return err
			}
			mergedPaths, paths, excessCount = append(mergedPaths, mergedPath), paths[count:], excessCount-count+1
		}
		paths = append(mergedPaths, paths...)
	}
	runs := make([]*Run, len(paths))
	for index, path := range paths {
		file, err := fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s is missing", durable.ErrCorrupt, path)
		} else if err != nil {
			return err
		}
		defer file.Close()
		runs[index] = &Run{File: file, FileID: uint64(index)}
		if runs[index].Summary, err = readTrailer(file); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	merger := NewSequentialMerger(runs, fileBufferBytes)
	for entry := merger.Next(); entry != nil; entry = merger.Next() {
		if err := visit(entry); err != nil {
			return err
		}
	}
	return merger.Err()
}
