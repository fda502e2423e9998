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
	case storage.MaxLocalMiB != 0 && runtime.Self.Role == proof.RoleLog:
		return 0, errors.New("storage.max_local_mib applies only to replica nodes and verifiers; storage.history_retention bounds the local batches of a log node")
	case storage.HistoryRetention != 0:
		return storage.HistoryRetention, nil
	case storage.ArchiveURL != "" && runtime.Self.Role != proof.RoleReplica, storage.MaxLocalMiB != 0:
		return defaultRetention, nil
	case errors.Is(err, fs.ErrNotExist):
		return nodeconfig.RetainAll, nil
	}
	return defaultRetention, err
}

// GetExcessHeight returns the height up to which data must leave the local disk for storage.max_local_mib, whatever its age.
func (runtime *Runtime) GetExcessHeight() proof.Height {
	return proof.Height(runtime.excessHeight.Load())
}

// SetExcessHeight sets the result of GetExcessHeight.
func (runtime *Runtime) SetExcessHeight(height proof.Height) {
	runtime.excessHeight.Store(uint64(height))
}

// ChoosePassInterval returns the time between two passes that delete, seal or upload history.
func (runtime *Runtime) ChoosePassInterval() time.Duration {
	const limitedInterval, urgentInterval = time.Second, 200 * time.Millisecond
	switch {
	case runtime.Config.Storage.MaxLocalMiB == 0:
		return runtime.Retention.ChoosePassInterval()
	case runtime.Disk.GetUrgency() > 0:
		return urgentInterval
	}
	return limitedInterval
}
