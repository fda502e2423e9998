package ordering

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	memoryBackedRoot = "/dev/shm"
	// A mark expires markLifetime after its node has stopped. The node may have run on another machine
	// since, and the mark would then vouch for the old disk that stayed on this one.
	markLifetime        = 10 * time.Minute
	markRefreshInterval = time.Minute
)

var markFormat = durable.Format{Name: "vinterdb high-water mark", Version: 1}

// markStore keeps a node's consensus.HighWaterMark in a memory-backed file. Without such storage it keeps
// nothing, and every start goes through recovery. It is not safe for concurrent use.
type markStore struct {
	fileSystem vfs.FS
	// path is empty if no mark is kept.
	path   string
	file   vfs.File
	logger *slog.Logger
}

// openMarkStore also removes the expired marks of all nodes. A nil fileSystem selects the operating system's.
func openMarkStore(fileSystem vfs.FS, root string, networkID proof.Hash, self proof.NodeID, logger *slog.Logger) *markStore {
	directory := getMarkDirectory(root)
	var err error
	if fileSystem == nil {
		fileSystem, err = vfs.Default, prepareMemoryBackedDirectory(directory)
	} else {
		err = fileSystem.MkdirAll(directory, 0o700)
	}
	if err == nil {
		err = removeExpiredMarks(fileSystem, directory)
	}
	if err != nil {
		logger.Warn("no memory-backed storage: after a process crash this node must recover from its peers", "error", err)
		return &markStore{}
	}
	return &markStore{fileSystem: fileSystem, path: filepath.Join(directory, fmt.Sprintf("%s-%d.mark", networkID, self)), logger: logger}
}

func getMarkDirectory(root string) string {
	return filepath.Join(root, fmt.Sprintf("vinterdb-%d", os.Getuid()))
}

func removeExpiredMarks(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if info, statErr := fileSystem.Stat(path); statErr == nil && filepath.Ext(name) == ".mark" && time.Since(info.ModTime()).Abs() > markLifetime {
			err = errors.Join(err, removeIfPresent(fileSystem, path))
		}
	}
	return err
}

func removeIfPresent(fileSystem vfs.FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// load returns nil if the mark is missing or damaged.
func (marks *markStore) load() *consensus.HighWaterMark {
	if marks.path == "" {
		return nil
	}
	content, err := durable.ReadFile(marks.fileSystem, marks.path)
	if err != nil {
		return nil
	}
	payload, _, err := markFormat.DecodeRecord(content)
	reader := canon.NewReader(payload)
	mark := &consensus.HighWaterMark{HardState: readHardState(&reader), Last: consensus.ReadEntryID(&reader), VoteFloor: consensus.ReadEntryID(&reader)}
	if err != nil || reader.Finish() != nil {
		return nil
	}
	return mark
}

// store replaces the mark. If it cannot, it removes the outdated one and keeps no more.
func (marks *markStore) store(mark consensus.HighWaterMark) (err error) {
	if marks.path == "" {
		return nil
	}
	if marks.file == nil {
		marks.file, err = marks.fileSystem.OpenReadWrite(marks.path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		payload := mark.VoteFloor.Append(mark.Last.Append(appendHardState(make([]byte, 0, 64), mark.HardState)))
		_, err = marks.file.WriteAt(markFormat.AppendRecord(nil, payload), 0)
	}
	if err != nil {
		marks.logger.Warn("cannot store the high-water mark", "error", err)
		err = marks.discard()
		marks.path = ""
	}
	return err
}

// refresh postpones the expiry by writing the mark again. A failure only makes the mark expire early.
func (marks *markStore) refresh() {
	if mark := marks.load(); mark != nil {
		_ = marks.store(*mark)
	}
}

func (marks *markStore) discard() error {
	marks.close()
	if marks.path == "" {
		return nil
	}
	return removeIfPresent(marks.fileSystem, marks.path)
}

func (marks *markStore) close() {
	if marks.file != nil {
		marks.file.Close()
		marks.file = nil
	}
}
