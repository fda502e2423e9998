package main

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

const archiveDirectoryName = "archive"

// configureBaseRuns gives the state a local archive, and the role of a verifier, if --base-mib is set.
func (node *partyNode) configureBaseRuns(options *options, stateOptions *state.Options) (err error) {
	if node.buildsBaseRuns = options.baseMiB > 0; node.buildsBaseRuns {
		stateOptions.BaseRunRole = state.BuildsBaseRuns
		stateOptions.Archive, err = archive.New(archive.Options{
			FS: vfs.Default, Directory: filepath.Join(options.dataDirectory, archiveDirectoryName), CacheBytes: options.cacheMiB << 20 / 4,
		})
	}
	return err
}

func (node *partyNode) hasPendingBaseRuns() bool {
	runs := node.store.BaseRuns()
	return node.buildsBaseRuns && (keyrun.CountBases(runs.ListActive()) < node.store.Snapshot().VersionCount(catalog.BasesID) || len(runs.ListDueMerges()) > 0)
}

// buildBaseRuns acts as a verifier whose runs take effect at once. They have no transaction hashes, because the ledger is not kept.
func (node *partyNode) buildBaseRuns(ctx context.Context) (err error) {
	runs := node.store.BaseRuns()
	for err == nil {
		_, err = runs.BuildNext(ctx, func(context.Context, proof.Height, proof.Height, func(uint64, proof.Position) bool) error { return nil })
		if bases := runs.ListDueMerges(); len(bases) > 0 && err == nil {
			err = runs.Merge(ctx, bases[0])
		}
		if err == nil {
			err = runs.RemoveObsolete(ctx, runs.ListActive(), time.Now(), 0)
		}
		if err == nil {
			err = notify.Sleep(ctx, 10*time.Millisecond)
		}
	}
	return err
}
