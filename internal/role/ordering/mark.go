package ordering

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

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
	// path is empty if no mark is kept.
	path   string
	file   *os.File
	logger *slog.Logger
}

// openMarkStore also removes the expired marks of all nodes.
func openMarkStore(root string, networkID proof.Hash, self proof.NodeID, logger *slog.Logger) *markStore {
	directory := getMarkDirectory(root)
	err := prepareMemoryBackedDirectory(directory)
	if err == nil {
		err = removeExpiredMarks(directory)
	}
	if err != nil {
		logger.Warn("no memory-backed storage: after a process crash this node must recover from its peers", "error", err)
		return &markStore{}
	}
	return &markStore{path: filepath.Join(directory, fmt.Sprintf("%s-%d.mark", networkID, self)), logger: logger}
}

func getMarkDirectory(root string) string {
	return filepath.Join(root, fmt.Sprintf("vinterdb-%d", os.Getuid()))
}

func removeExpiredMarks(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if info, statErr := entry.Info(); statErr == nil && filepath.Ext(entry.Name()) == ".mark" && time.Since(info.ModTime()).Abs() > markLifetime {
			err = errors.Join(err, removeIfPresent(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// load returns nil if the mark is missing or damaged.
func (marks *markStore) load() *consensus.HighWaterMark {
	content, err := os.ReadFile(marks.path)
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
		marks.file, err = os.OpenFile(marks.path, os.O_WRONLY|os.O_CREATE, 0o600)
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

// refresh postpones the expiry. A failure only makes the mark expire early.
func (marks *markStore) refresh() { _ = os.Chtimes(marks.path, time.Time{}, time.Now()) }

func (marks *markStore) discard() error {
	marks.close()
	if marks.path == "" {
		return nil
	}
	return removeIfPresent(marks.path)
}

func (marks *markStore) close() {
	if marks.file != nil {
		marks.file.Close()
		marks.file = nil
	}
}
