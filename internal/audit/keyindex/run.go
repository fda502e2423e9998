package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const runFileSuffix = ".run"

var runFormat = durable.Format{Name: "vinterdb key index run", Version: 1}

// storage names the files of runs.
type storage struct {
	Options
	lastFileNumber atomic.Uint64
}

func (storage *storage) getRunPath(fileNumber uint64) string {
	return storage.FS.PathJoin(storage.Directory, fmt.Sprintf("%012d%s", fileNumber, runFileSuffix))
}

// extent locates one checksummed record of a run.
type extent struct{ offset, length uint64 }

// run is an immutable, reference-counted run. Its records are in content if it is small and in file otherwise.
type run struct {
	keyrun.Run
	sections []keyrun.Section
	roots    []extent // The root record of each section that has blocks.
	// initialBackfills are those before the first interval. A manifest has them only if it has base runs.
	initialBackfills []backfill

	storage    *storage
	content    []byte
	file       vfs.File
	fileNumber uint64

	referenceCount atomic.Int32
	// isPersisted is set while the manifest on disk may name the run, which keeps its file on release.
	isPersisted atomic.Bool
}

// seal completes the descriptor and gives the caller the first reference.
func (run *run) seal(firstHeight, lastHeight proof.Height) *run {
	run.Run = keyrun.Run{
		FirstHeight: firstHeight, LastHeight: lastHeight,
		SectionCount: uint64(len(run.sections)), SectionRoot: merkle.ComputeRoot(merkle.HashLeaves(run.sections)),
	}
	run.referenceCount.Store(1)
	return run
}

func retainRuns(runs ...*run) {
	for _, run := range runs {
		run.referenceCount.Add(1)
	}
}

func releaseRuns(runs ...*run) {
	for _, run := range runs {
		if run.referenceCount.Add(-1) == 0 {
			run.discard()
		}
	}
}

func (run *run) discard() {
	if run.file == nil {
		return
	}
	err := run.file.Close()
	if !run.isPersisted.Load() {
		err = errors.Join(err, run.storage.FS.Remove(run.storage.getRunPath(run.fileNumber)))
	}
	if err != nil {
		run.storage.Logger.Warn("cannot remove an obsolete key index run; the next start removes it", "error", err)
	}
}

// readRecord returns the verified payload of a record. It reuses and may grow *buffer.
func (run *run) readRecord(location extent, buffer *[]byte) (payload []byte, err error) {
	var source io.ReaderAt = run.file
	if run.file == nil {
		source = bytes.NewReader(run.content)
	}
	*buffer = slices.Grow((*buffer)[:0], int(location.length))[:location.length]
	if err = durable.ReadAt(source, *buffer, int64(location.offset)); err == nil {
		payload, _, err = durable.DecodeRecord(*buffer)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s at offset=%d: %w", run.storage.getRunPath(run.fileNumber), location.offset, err)
	}
	return payload, nil
}

// findSection returns the tree of a section, which is empty if the run lacks it.
func (run *run) findSection(id keyrun.SectionID) sectionTree {
	index, found := slices.BinarySearchFunc(run.sections, id, keyrun.Section.Compare)
	if !found {
		return sectionTree{}
	}
	return sectionTree{run.sections[index], run, run.roots[index]}
}
