package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// The manifest names the content of the database, and is replaced atomically. It has the last file number that was used, and lists the files, each with its
// number, length and checksum, and then the runs, of which the older ones of a space come first, each with its space, file number, offset, base and summary.
var manifestFormat = durable.Format{Name: "vinterdb run manifest", Version: 1}

const (
	manifestName    = "manifest"
	lockName        = "LOCK"
	runFileSuffix   = ".run"
	temporarySuffix = ".tmp"
)

func formatRunFileName(number uint64) string { return fmt.Sprintf("%06d%s", number, runFileSuffix) }

func (listed *view) listFiles() []*runFile {
	return slices.SortedFunc(maps.Keys(listed.usedBytes), func(left, right *runFile) int { return cmp.Compare(left.number, right.number) })
}

func (db *DB) writeManifest(written *view) error {
	const typicalBytesPerSpace = 128
	encoded := canon.AppendUvarint(make([]byte, 0, typicalBytesPerSpace*len(written.spaces)), db.lastFileNumber.Load())
	encoded = canon.AppendCount(encoded, len(written.usedBytes))
	for _, file := range written.listFiles() {
		encoded = canon.AppendUint32(canon.AppendUvarint(canon.AppendUvarint(encoded, file.number), file.length), file.checksum)
	}
	for space, content := range written.spaces {
		for _, run := range content.runs {
			encoded = canon.AppendUvarint(canon.AppendUvarint(append(encoded, space[:]...), run.file.number), uint64(run.Offset))
			encoded = sortedrun.AppendSummary(canon.AppendUvarint(encoded, run.base), &run.Summary)
		}
	}
	return manifestFormat.WriteFile(db.options.FS, db.getPath(manifestName), encoded)
}

// decodeManifest returns the runs of each space, and their files, which are not open.
func decodeManifest(encoded []byte) (runs map[Space][]*storedRun, files map[uint64]*runFile, lastFileNumber uint64, _ error) {
	reader := canon.NewReader(encoded)
	lastFileNumber = reader.ReadUvarint()
	runs, files = map[Space][]*storedRun{}, map[uint64]*runFile{}
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		file := &runFile{number: reader.ReadUvarint(), length: reader.ReadUvarint(), checksum: reader.ReadUint32()}
		files[file.number] = file
	}
	for reader.Remaining() > 0 && reader.Err() == nil {
		var space Space
		reader.ReadInto(space[:])
		file, offset, base := files[reader.ReadUvarint()], reader.ReadUvarint(), reader.ReadUvarint()
		summary, err := sortedrun.ReadSummary(&reader)
		if err != nil {
			return nil, nil, 0, err
		} else if file == nil || offset > file.length || summary.Length > file.length-offset {
			return nil, nil, 0, fmt.Errorf("a run of space=%x at offset=%d with length=%d is in no file", space, offset, summary.Length)
		}
		run := file.newRun(summary, offset)
		run.base, runs[space] = base, append(runs[space], run)
	}
	return runs, files, lastFileNumber, reader.Err()
}

// loadManifest opens the files that the manifest lists and deletes the others.
func (db *DB) loadManifest() error {
	fileSystem := db.options.FS
	names, err := fileSystem.List(db.options.Directory)
	if err != nil {
		return err
	}
	encoded, err := manifestFormat.ReadFile(fileSystem, db.getPath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, runFileSuffix) }) {
			return fmt.Errorf("%w: there are runs, but no file %q", durable.ErrCorrupt, manifestName)
		}
		encoded, err = []byte{0, 0}, db.writeManifest(&view{})
	} else if err == nil {
		// The process that renamed this manifest may have ended before that was durable.
		err = durable.SyncDirectory(fileSystem, db.options.Directory)
	}
	if err != nil {
		return err
	}
	runs, files, lastFileNumber, err := decodeManifest(encoded)
	if err != nil {
		return fmt.Errorf("%w: manifest: %w", durable.ErrCorrupt, err)
	}
	db.lastFileNumber.Store(lastFileNumber) // A VerifyProgress outlasts a restart, so no number is used twice.
	if err := db.removeUnlistedFiles(names, files); err != nil {
		return err
	}
	for _, file := range files {
		if err := db.openRunFile(file); err != nil {
			return err
		}
		defer file.release()
	}
	spaces := map[Space]*spaceView{}
	for space := range runs {
		spaces[space] = &spaceView{runs: runs[space], filter: db.getFilterState(space), gaps: newGapCache()}
	}
	db.current.Store(newView(spaces, 0))
	return nil
}

func (db *DB) removeUnlistedFiles(names []string, files map[uint64]*runFile) (err error) {
	for _, name := range names {
		digits, isRun := strings.CutSuffix(name, runFileSuffix)
		number, parseErr := strconv.ParseUint(digits, 10, 64)
		isRun = isRun && parseErr == nil
		if isRun {
			db.lastFileNumber.Store(max(db.lastFileNumber.Load(), number))
		}
		if isRun && files[number] == nil || strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, db.options.FS.RemoveAll(db.getPath(name)))
		}
	}
	return err
}
