package ordering

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

// OfflineLedger is the ledger of a node that is not running.
type OfflineLedger struct {
	*ledger.Store
	lock io.Closer
}

// OpenOfflineLedger locks the data directory of a node of any role and opens or creates its ledger.
func OpenOfflineLedger(config nodeconfig.Config, genesis *proof.Genesis) (*OfflineLedger, error) {
	fileSystem := config.Machine.GetFS()
	if err := durable.MakeDirectory(fileSystem, config.DataDirectory); err != nil {
		return nil, err
	}
	sealed, err := config.NewArchive(fileSystem, nil)
	if err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(config.DataDirectory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("the node that uses %s must be stopped: %w", config.DataDirectory, err)
	}
	store, err := ledger.Open(newLedgerOptions(fileSystem, config, genesis, sealed))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &OfflineLedger{store, lock}, nil
}

// Close closes the ledger and releases the lock.
func (offline *OfflineLedger) Close() error {
	return errors.Join(offline.Store.Close(), offline.lock.Close())
}

// NewSourceConfig describes the storage of a stopped node. archiveLocations holds its archive_url, its archive_dir, or both.
func NewSourceConfig(dataDirectory string, archiveLocations []string) (nodeconfig.Config, error) {
	source := nodeconfig.Config{DataDirectory: dataDirectory}
	for _, location := range archiveLocations {
		setting := &source.Storage.ArchiveURL
		if !strings.Contains(location, "://") && location != "" {
			path, err := filepath.Abs(location)
			if err != nil {
				return source, err
			}
			setting, location = &source.Storage.ArchiveDirectory, path
		}
		if *setting != "" {
			return source, fmt.Errorf("--from-archive takes at most one URL and one directory, actual %q", archiveLocations)
		}
		*setting = location
	}
	return source, nil
}

// RebuildDataDirectory fills the ledger of the log node that config describes for the epoch that change starts.
// source names the directories of a stopped node, or of a copy, that holds the surviving branch.
func RebuildDataDirectory(ctx context.Context, config, source nodeconfig.Config, change *proof.ConfigChange, reportProgress func(proof.Height)) (err error) {
	genesis, err := proof.LoadGenesis(config.GenesisFile)
	if err != nil {
		return err
	}
	if _, err := source.Machine.GetFS().Stat(filepath.Join(source.DataDirectory, ledgerDirectoryName)); err != nil {
		return fmt.Errorf("%s is not a node's data directory: %w", source.DataDirectory, err)
	}
	sourceLedger, err := OpenOfflineLedger(source, genesis)
	if err != nil {
		return err
	}
	defer sourceLedger.Close()
	if height := sourceLedger.PrunedHeight(); height > 0 {
		return fmt.Errorf("%s has pruned the heights up to %d; use a verifier's data directory", source.DataDirectory, height)
	}
	destination, err := OpenOfflineLedger(config, genesis)
	if err != nil {
		return err
	}
	if err = Rebuild(ctx, destination.Store, sourceLedger.Store, change, reportProgress); err == nil {
		err = node.MarkNewDirectory(config.Machine.GetFS(), config.DataDirectory)
	}
	return errors.Join(err, destination.Close())
}

// Rebuild makes destination the log of a new epoch: the surviving branch from source, and then the
// batch that carries change, an approved fork recovery. The new log nodes agree on its approvals
// when they start. destination must be empty or hold a prefix of the surviving branch,
// such as an interrupted Rebuild leaves. reportProgress receives each copied height.
func Rebuild(ctx context.Context, destination, source *ledger.Store, change *proof.ConfigChange, reportProgress func(proof.Height)) error {
	recovery := change.Action.GetBranchChange()
	if recovery == nil {
		return errors.New("the proposal is not a fork recovery")
	}
	if root, err := source.RootAt(recovery.SurvivingHeight); err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	} else if root != recovery.SurvivingRoot {
		return fmt.Errorf("the source ledger does not hold the surviving branch: expected root=%s at height=%d", recovery.SurvivingRoot, recovery.SurvivingHeight)
	}
	if _, err := source.Membership().At(recovery.SurvivingHeight + 1).Apply(change); err != nil {
		return err
	}
	if last := destination.LastHeader(); destination.Membership().Latest().HasQuorumHash(change.ProposalHash()) {
		return nil
	} else if last.Height > 0 {
		expected, err := source.ReadHeader(min(last.Height, recovery.SurvivingHeight))
		if err != nil {
			return err
		}
		if expected != last {
			return errors.New("the log node's data_dir holds batches that are not on the surviving branch; move it aside")
		}
	}
	if err := CopyBatches(ctx, destination, source, recovery.SurvivingHeight, reportProgress); err != nil {
		return err
	}
	return writeRecoveryBatch(destination, change)
}

// CopyBatches extends destination, a prefix of source, up to lastHeight. It sets no checkpoint.
func CopyBatches(ctx context.Context, destination, source *ledger.Store, lastHeight proof.Height, reportProgress func(proof.Height)) error {
	for height := destination.Height() + 1; height <= lastHeight; height++ {
		batch, err := source.ReadBatch(height)
		if err == nil {
			err = destination.AppendCommitted([]*proof.Batch{batch}, nil)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("copy the batch at height=%d: %w", height, err)
		}
		reportProgress(height)
	}
	return nil
}
