package state

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/table"
)

const countedMarkerName = "indexes-counted"

// checkIndexCountsOnce compares the number of entries in each secondary index with that of the rows, if a join may have built the
// index. No root covers an index, and the scrub reaches it only after the store has answered queries.
func (store *Store) checkIndexCountsOnce() error {
	fileSystem := store.options.FS
	markerPath := fileSystem.PathJoin(store.options.Directory, countedMarkerName)
	if _, err := fileSystem.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if store.BaseHeight() > 0 {
		if err := store.Snapshot().checkIndexCounts(); err != nil {
			return err
		}
	} else if store.options.ChunkBytes == 0 {
		return nil
	}
	return durable.WriteFile(fileSystem, markerPath, nil)
}

// setIndexesCounted with false makes the next Open count the entries.
func (store *Store) setIndexesCounted(isCounted bool) error {
	fileSystem, directory := store.options.FS, store.options.Directory
	if isCounted {
		return durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, countedMarkerName), nil)
	}
	return errors.Join(fileSystem.RemoveAll(fileSystem.PathJoin(directory, countedMarkerName)), durable.SyncDirectory(fileSystem, directory))
}

func (snapshot *Snapshot) checkIndexCounts() error {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range snapshot.ListTableIDs() {
		if schema := snapshot.catalog.GetSchema(id); schema != nil {
			for _, index := range schema.Indexes {
				checks.Go(func() error { return snapshot.checkIndexCount(id, index.ID) })
			}
		}
	}
	return checks.Wait()
}

func (snapshot *Snapshot) checkIndexCount(id table.ID, indexID table.IndexID) error {
	entries, entryCount := snapshot.Scan(id, Range{Index: indexID, isOccasional: true}), uint64(0)
	defer entries.Close()
	for entries.NextEntry() != nil {
		entryCount++
	}
	if err := entries.Err(); err != nil {
		return err
	}
	return snapshot.compareEntryCount(id, indexID, entryCount)
}

func (snapshot *Snapshot) compareEntryCount(id table.ID, indexID table.IndexID, entryCount uint64) error {
	if expected := snapshot.RowCount(id); expected != entryCount {
		return fmt.Errorf("%w: table=%d index=%d: expected %d entries, actual %d", ErrCorrupt, id, indexID, expected, entryCount)
	}
	return nil
}
