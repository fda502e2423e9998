package follower

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	defaultRetention = node.Retention(24 * time.Hour)
	// prunesByDefaultFileName is an empty file in a data directory that was created with pruning as the default. An
	// older directory keeps its history until its operator sets a retention.
	prunesByDefaultFileName = "prunes-by-default"
)

// MarkNewDirectory makes the default retention apply to a replica node's data directory.
func MarkNewDirectory(fileSystem vfs.FS, dataDirectory string) error {
	return durable.WriteFile(fileSystem, fileSystem.PathJoin(dataDirectory, prunesByDefaultFileName), nil)
}

// selectRetention must precede the creation of the ledger.
func selectRetention(runtime *node.Runtime) (node.Retention, error) {
	configured := runtime.Config.Storage.HistoryRetention
	if runtime.Self.Role != proof.RoleReplica {
		return node.RetainAll, nil
	}
	if _, err := runtime.FS.Stat(runtime.GetDataPath(LedgerDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		if err := MarkNewDirectory(runtime.FS, runtime.Config.DataDirectory); err != nil {
			return 0, err
		}
	}
	_, err := runtime.FS.Stat(runtime.GetDataPath(prunesByDefaultFileName))
	switch {
	case configured != 0:
		return configured, nil
	case errors.Is(err, fs.ErrNotExist):
		return node.RetainAll, nil
	}
	return defaultRetention, err
}

func (follower *Follower) prunesHistory() bool { return follower.retention != node.RetainAll }

// chooseChunkBytes returns the unit in which history is deleted, or 0 if none is. A short retention needs small files
// to take effect.
func (follower *Follower) chooseChunkBytes() uint64 {
	const bytesPerSecond, minBytes, maxBytes = 16 << 10, 64 << 10, 32 << 20
	if !follower.prunesHistory() {
		return 0
	}
	return min(max(uint64(time.Duration(follower.retention)/time.Second)*bytesPerSecond, minBytes), maxBytes)
}

// prunePeriodically only logs a failure, because it costs nothing but disk space. A failed store stops the node itself.
func (follower *Follower) prunePeriodically(ctx context.Context) error {
	const passesPerRetention, minInterval, maxInterval = 16, time.Second, 15 * time.Second
	interval := min(max(time.Duration(follower.retention)/passesPerRetention, minInterval), maxInterval)
	for delay, isFailing := interval, false; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		isDone, err := follower.pruneHistory(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			follower.runtime.Logger.Warn("pruning is suspended", "error", err)
		}
		delay, isFailing = interval, err != nil
		if !isDone && !isFailing {
			delay = 0
		}
	}
}

// pruneHistory deletes what is older than the retention, has a quorum's signatures, and is durable at the party's verifier.
func (follower *Follower) pruneHistory(ctx context.Context) (isDone bool, err error) {
	height, err := follower.Ledger.FindHeightByTime(proof.NewTimestamp(follower.runtime.Now().Add(-time.Duration(follower.retention))))
	// After a crash, replay needs the batches above the synced height.
	height = min(height, follower.roots.getConfirmedHeight(), follower.State.SyncedHeight())
	statement := follower.Verifier.GetQuorumStatement()
	if err != nil || height == 0 || statement == nil || follower.IsDisputed() {
		return true, err
	}
	// A verifier syncs its ledger before its state.
	height, err = follower.State.FetchDurableHeight(min(height, statement.LastHeight))
	if err != nil {
		return true, err
	}
	isDone, err = follower.State.Prune(ctx, height)
	return isDone, errors.Join(err, follower.Ledger.Prune(height), follower.Hashes.Prune())
}
