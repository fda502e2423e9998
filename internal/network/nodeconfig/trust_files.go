package nodeconfig

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
)

// A party node's anchor and record each have two copies. That in trustDirectoryName, beside the key file, survives the
// loss of the data directory. That in the data directory serves a node that may not write beside its key.
const (
	trustDirectoryName = "trust"
	anchorFileName     = "anchor"
	recordFileName     = "branch-record"
)

var recordFormat = durable.Format{Name: "vinterdb branch record", Version: 1}

type trustFile struct {
	fileSystem vfs.FS
	path       string
}

func (config *Config) getTrustFileBesideKey(name string) trustFile {
	directory, keyName := filepath.Split(config.KeyFile)
	return trustFile{vfs.Default, filepath.Join(directory, trustDirectoryName, keyName+"."+name)}
}

func (config *Config) listTrustFiles(name string) []trustFile {
	files := []trustFile{config.getTrustFileBesideKey(name)}
	if config.DataDirectory != "" {
		files = append(files, trustFile{config.Machine.GetFS(), filepath.Join(config.DataDirectory, name)})
	}
	return files
}

func (file trustFile) write(content []byte) error {
	if err := durable.MakeDirectory(file.fileSystem, filepath.Dir(file.path)); err != nil {
		return err
	}
	return durable.WriteFile(file.fileSystem, file.path, content)
}

// ErrSingleCopy is wrapped by the error of a write that stored only one of a file's two copies.
var ErrSingleCopy = errors.New("only one of the two copies was written")

func (config *Config) writeTrustFiles(name string, content []byte) error {
	var failures []error
	files := config.listTrustFiles(name)
	for _, file := range files {
		if err := file.write(content); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 && len(failures) < len(files) {
		return fmt.Errorf("%w: %w", ErrSingleCopy, failures[0])
	}
	return errors.Join(failures...)
}

// InstallAnchor writes the copy beside the key file. The node makes the other one, because it owns its data directory.
// If the key file is on a read-only mount, it writes that other copy instead.
func (config *Config) InstallAnchor(installed *anchor.Anchor) error {
	content, err := json.Marshal(installed)
	if err != nil {
		return err
	}
	var failures []error
	for _, file := range config.listTrustFiles(anchorFileName) {
		if err = file.write(content); err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// SaveAnchor durably replaces each copy that is not newer than saved.
func (config *Config) SaveAnchor(saved *anchor.Anchor) error {
	stored, copyCount, err := config.loadAnchor(saved.NetworkID)
	if err != nil || stored != nil && (stored.IssuedAt > saved.IssuedAt || stored.IssuedAt == saved.IssuedAt && copyCount == len(config.listTrustFiles(anchorFileName))) {
		return err
	}
	content, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return config.writeTrustFiles(anchorFileName, content)
}

// loadAnchor returns the newest unverified anchor for networkID, or nil, and the number of its copies.
func (config *Config) loadAnchor(networkID proof.Hash) (newest *anchor.Anchor, copyCount int, _ error) {
	for _, file := range config.listTrustFiles(anchorFileName) {
		content, err := durable.ReadFile(file.fileSystem, file.path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		stored := new(anchor.Anchor)
		if err == nil {
			err = proof.UnmarshalStrict(content, stored)
		}
		switch {
		case err != nil:
			return nil, 0, fmt.Errorf("anchor %s: %w; delete the file if the node has another copy or a sibling, or else repeat `vinterdb anchor`", file.path, err)
		case stored.NetworkID != networkID:
		case newest == nil || stored.IssuedAt > newest.IssuedAt:
			newest, copyCount = stored, 1
		case stored.IssuedAt == newest.IssuedAt:
			copyCount++
		}
	}
	return newest, copyCount, nil
}

// SaveRecord durably replaces both copies.
func (config *Config) SaveRecord(record anchor.Record) error {
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return config.writeTrustFiles(recordFileName, recordFormat.AppendRecord(nil, content))
}

// HasRecordInDataDirectory is false if the ledger comes from an earlier release, a backup or a join point.
func (config *Config) HasRecordInDataDirectory() bool {
	_, err := config.Machine.GetFS().Stat(filepath.Join(config.DataDirectory, recordFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// loadRecord returns the newest intact copy for networkID, or the zero value. Peers can replace all that a record holds.
func (config *Config) loadRecord(networkID proof.Hash) (newest anchor.Record) {
	for _, file := range config.listTrustFiles(recordFileName) {
		var stored anchor.Record
		content, err := recordFormat.ReadFile(file.fileSystem, file.path)
		if err == nil && json.Unmarshal(content, &stored) == nil && stored.NetworkID == networkID && stored.Revision > newest.Revision {
			newest = stored
		}
	}
	return newest
}

// RemoveTrustFiles makes a stopped node forget its anchor and its record.
func (config *Config) RemoveTrustFiles() error {
	for _, file := range append(config.listTrustFiles(anchorFileName), config.listTrustFiles(recordFileName)...) {
		err := file.fileSystem.Remove(file.path)
		if err == nil {
			err = durable.SyncDirectory(file.fileSystem, filepath.Dir(file.path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
