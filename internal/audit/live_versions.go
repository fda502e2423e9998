package audit

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// versionsPerKeyLookup is the number of sequential reads that cost as much as finding one key's version at a past height.
const versionsPerKeyLookup = 64

// countExportWorkers bounds the cores that exports take from a verifier's replay.
func countExportWorkers() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// findLiveVersions returns a set whose members below the table's version count in snapshot are the newest of their keys.
// It reads the table's earlier versions, its later ones or its keys, whichever is cheapest.
func findLiveVersions(ctx context.Context, store *state.Store, snapshot *state.Snapshot, id table.ID) (*claim.VersionSet, error) {
	newest := store.Snapshot()
	versionCount, newestCount := snapshot.VersionCount(id), newest.VersionCount(id)
	live, end := claim.NewVersionSet(versionCount), proof.VersionIndex(versionCount)
	rewindCost := newestCount - versionCount + proof.CountBitmapLeaves(versionCount)
	switch {
	case min(versionCount, rewindCost) > versionsPerKeyLookup*snapshot.RowCount(id):
		return live, snapshot.RebuildLiveBits(ctx, id, func(index proof.VersionIndex, isLive bool) {
			if isLive {
				live.Add(index)
			} else {
				live.Remove(index)
			}
		})
	case versionCount <= rewindCost:
		live.AddRange(0, end)
		return live, visitSuperseded(ctx, store, id, 0, end, live.Remove)
	}
	bitmap, err := store.OpenBitmap(id, newest.Height())
	if err != nil {
		return nil, err
	}
	defer bitmap.Close()
	for leafIndex := range proof.CountBitmapLeaves(versionCount) {
		leaf, err := bitmap.ReadLeaf(leafIndex)
		if err != nil {
			return nil, err
		}
		live.AddLeaf(leafIndex, &leaf)
	}
	bitmap.Close()
	return live, visitSuperseded(ctx, store, id, end, proof.VersionIndex(newestCount), func(index proof.VersionIndex) {
		if index < end {
			live.Add(index)
		}
	})
}

// visitSuperseded calls visit concurrently with the predecessor of each of the versions [begin, end).
func visitSuperseded(ctx context.Context, store *state.Store, id table.ID, begin, end proof.VersionIndex, visit func(proof.VersionIndex)) error {
	const versionsPerTask = 1 << 18
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(countExportWorkers())
	for first := begin; first < end && groupContext.Err() == nil; first += versionsPerTask {
		group.Go(func() error {
			for version, err := range store.ReadVersions(id, first, min(end, first+versionsPerTask)) {
				if err != nil {
					return err
				} else if version.HasPrevious {
					visit(version.Previous)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
