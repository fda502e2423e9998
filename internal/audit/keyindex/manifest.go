package keyindex

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

var manifestFormat = durable.Format{Name: "vinterdb key index manifest", Version: 1}

// manifest is what a restart recovers.
type manifest struct {
	*layout
	// mergeOutputs holds, by input level, finished merges that have not taken effect. Without them, a
	// restart shortly before a large merge takes effect would delay countersigning by its whole duration.
	mergeOutputs map[int]*run
}

func (storage *storage) getManifestPath() string {
	return storage.FS.PathJoin(storage.Directory, "manifest")
}

func (manifest manifest) listAllRuns() []*run {
	return slices.AppendSeq(manifest.listRuns(), maps.Values(manifest.mergeOutputs))
}

// writeManifest makes the runs of next durable and then replaces previous with it.
func (storage *storage) writeManifest(previous, next manifest) error {
	runs := next.listAllRuns()
	for _, run := range runs {
		if !run.isPersisted.Swap(true) && run.file != nil {
			if err := run.file.Sync(); err != nil {
				return fmt.Errorf("sync %s: %w", storage.getRunPath(run.fileNumber), err)
			}
		}
	}
	if err := durable.SyncDirectory(storage.FS, storage.Directory); err != nil {
		return err
	}
	if err := manifestFormat.WriteFile(storage.FS, storage.getManifestPath(), next.encode()); err != nil {
		return err
	}
	for _, run := range previous.listAllRuns() {
		run.isPersisted.Store(slices.Contains(runs, run))
	}
	return nil
}

func appendBackfills(buffer []byte, backfills []backfill) []byte {
	buffer = canon.AppendCount(buffer, len(backfills))
	for _, job := range backfills {
		for _, field := range []uint64{uint64(job.Table), uint64(job.Index), uint64(job.next), uint64(job.end)} {
			buffer = canon.AppendUvarint(buffer, field)
		}
	}
	return buffer
}

func readBackfills(reader *canon.Reader) (backfills []backfill) {
	for range reader.ReadCount(4) {
		id := keyrun.SectionID{Table: table.ID(reader.ReadUvarint()), Index: table.IndexID(reader.ReadUvarint32())}
		backfills = append(backfills, backfill{id, proof.VersionIndex(reader.ReadUvarint()), proof.VersionIndex(reader.ReadUvarint())})
	}
	return backfills
}

func (manifest manifest) encode() []byte {
	buffer := canon.AppendUvarint(canon.AppendUvarint(nil, manifest.height), manifest.intervalCount)
	buffer = appendBackfills(buffer, manifest.backfills)
	buffer = canon.AppendCount(buffer, len(manifest.levels))
	for level, runs := range manifest.levels {
		buffer = canon.AppendCount(buffer, len(runs))
		for _, run := range runs {
			buffer = run.append(buffer)
		}
		output := manifest.mergeOutputs[level]
		buffer = canon.AppendBool(buffer, output != nil)
		if output != nil {
			buffer = output.append(buffer)
		}
	}
	if len(manifest.baseRuns) > 0 {
		buffer = keyrun.AppendBaseRuns(buffer, manifest.baseRuns)
		for _, run := range manifest.listRuns() {
			buffer = appendBackfills(buffer, run.initialBackfills)
		}
	}
	return buffer
}

func (run *run) append(buffer []byte) []byte {
	buffer = canon.AppendBytes(canon.AppendUvarint(buffer, run.fileNumber), run.content)
	buffer = canon.AppendCount(buffer, len(run.sections))
	for index, section := range run.sections {
		buffer = run.roots[index].append(section.Append(buffer))
	}
	return canon.AppendUvarint(canon.AppendUvarint(buffer, run.FirstHeight), run.LastHeight)
}

// decodeManifest returns runs that have one reference and whose files are not open.
func (storage *storage) decodeManifest(encoded []byte) (manifest, error) {
	reader := canon.NewReader(encoded)
	decoded := manifest{&layout{height: proof.Height(reader.ReadUvarint()), intervalCount: reader.ReadUvarint()}, map[int]*run{}}
	decoded.backfills = readBackfills(&reader)
	decoded.levels = make([][]*run, reader.ReadCount(2))
	for level := range decoded.levels {
		for range reader.ReadCount(5) {
			decoded.levels[level] = append(decoded.levels[level], storage.readRun(&reader))
		}
		if reader.ReadBool() {
			decoded.mergeOutputs[level] = storage.readRun(&reader)
		}
	}
	if reader.Remaining() > 0 {
		decoded.baseRuns = keyrun.ReadBaseRuns(&reader)
	}
	for runs := decoded.listRuns(); len(runs) > 0 && reader.Remaining() > 0; runs = runs[1:] {
		runs[0].initialBackfills = readBackfills(&reader)
	}
	for level, output := range decoded.mergeOutputs {
		if inputs := decoded.getMergeInputs(level); inputs != nil {
			output.initialBackfills = inputs[0].initialBackfills
		}
	}
	if err := reader.Finish(); err != nil {
		return manifest{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, storage.getManifestPath(), err)
	}
	return decoded, nil
}

func (storage *storage) readRun(reader *canon.Reader) *run {
	decoded := &run{storage: storage, fileNumber: reader.ReadUvarint(), content: slices.Clone(reader.ReadBytes())}
	for range reader.ReadCount(len(proof.Hash{})) {
		decoded.sections = append(decoded.sections, keyrun.ReadSection(reader))
		decoded.roots = append(decoded.roots, readExtent(reader))
	}
	return decoded.seal(proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()))
}

// loadManifest returns the stored manifest with its files open, or an empty one if there is none.
func (storage *storage) loadManifest() (manifest, error) {
	encoded, err := manifestFormat.ReadFile(storage.FS, storage.getManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest{layout: new(layout)}, nil
	} else if err != nil {
		return manifest{}, err
	}
	loaded, err := storage.decodeManifest(encoded)
	if err != nil {
		return manifest{}, err
	}
	for _, run := range loaded.listAllRuns() {
		run.isPersisted.Store(true)
		if run.fileNumber == 0 {
			continue
		}
		storage.lastFileNumber.Store(max(storage.lastFileNumber.Load(), run.fileNumber))
		file, err := storage.FS.Open(storage.getRunPath(run.fileNumber))
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err != nil {
			releaseRuns(loaded.listAllRuns()...)
			return manifest{}, err
		}
		run.file = file
	}
	return loaded, nil
}

// DiscardFrom removes the closed index in directory, unless it ends below height.
func DiscardFrom(fileSystem vfs.FS, directory string, height proof.Height) error {
	encoded, err := manifestFormat.ReadFile(fileSystem, (&storage{Options: Options{FS: fileSystem, Directory: directory}}).getManifestPath())
	if reader := canon.NewReader(encoded); err == nil && proof.Height(reader.ReadUvarint()) < height {
		return nil
	}
	return durable.RemoveDirectory(fileSystem, directory)
}

// removeOrphans deletes the run files that current does not name.
func (storage *storage) removeOrphans(current manifest) error {
	isNamed := map[string]bool{}
	for _, run := range current.listAllRuns() {
		isNamed[storage.getRunPath(run.fileNumber)] = true
	}
	names, err := storage.FS.List(storage.Directory)
	for _, name := range names {
		if path := storage.FS.PathJoin(storage.Directory, name); strings.HasSuffix(name, runFileSuffix) && !isNamed[path] {
			err = errors.Join(err, storage.FS.Remove(path))
		}
	}
	return err
}
