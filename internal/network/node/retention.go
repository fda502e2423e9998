package node

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	defaultRetention = nodeconfig.Retention(24 * time.Hour)
	// DefaultRetentionFileName is an empty file in a data directory to which the default applies. A directory from
	// an earlier release stays as it is until its operator sets a retention.
	DefaultRetentionFileName = "default-retention"
	// LedgerDirectoryName is the subdirectory of every node's ledger.
	LedgerDirectoryName = "ledger"
)

// MarkNewDirectory makes the default retention apply to a data directory.
func MarkNewDirectory(fileSystem vfs.FS, dataDirectory string) error {
	return durable.WriteFile(fileSystem, fileSystem.PathJoin(dataDirectory, DefaultRetentionFileName), nil)
}

// selectRetention must precede the creation of the ledger.
func (runtime *Runtime) selectRetention() (nodeconfig.Retention, error) {
	if _, err := runtime.FS.Stat(runtime.GetDataPath(LedgerDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		if err := MarkNewDirectory(runtime.FS, runtime.Config.DataDirectory); err != nil {
			return 0, err
		}
	}
	storage := &runtime.Config.Storage
	_, err := runtime.FS.Stat(runtime.GetDataPath(DefaultRetentionFileName))
	switch {
	case storage.HistoryRetention != 0:
		return storage.HistoryRetention, nil
	case storage.ArchiveURL != "" && runtime.Self.Role != proof.RoleReplica:
		return defaultRetention, nil
	case errors.Is(err, fs.ErrNotExist):
		return nodeconfig.RetainAll, nil
	}
	return defaultRetention, err
}
