package state

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// importGroupBytes is the size from which authenticated heights are worth a goroutine.
const importGroupBytes = 256 << 10

// maxImportPrefetchCount keeps the frames of two groups within the archive's cache.
const maxImportPrefetchCount = 4096

// Importer applies untrusted results of ExportHeight without replaying their batches. Its caller's goroutine
// authenticates heights while another applies the earlier ones. Nothing else may write to the store until Finish.
type Importer struct {
	store *Store
	// height, frontiers and summaries describe the state after the last authenticated height.
	height    proof.Height
	frontiers map[table.ID]merkle.Frontier
	summaries digestTree

	group      []*importedHeight
	groupBytes int
	applying   errgroup.Group
}

// NewImporter returns an importer that starts at Height()+1.
func (store *Store) NewImporter() *Importer {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	importer := &Importer{store: store, height: store.Height(), frontiers: map[table.ID]merkle.Frontier{}}
	for _, counts := range store.Snapshot().tables {
		importer.frontiers[counts.id] = counts.table.log.CopyExtent().Frontier
		importer.summaries.setTable(&counts.table.summary)
	}
	return importer
}

// ImportHeight imports a single height. If the error wraps ErrUnauthentic, the store is unchanged.
func (store *Store) ImportHeight(exported []byte, leafHash proof.Hash) error {
	importer := store.NewImporter()
	addErr := importer.AddHeight(exported, leafHash)
	finishErr := importer.Finish()
	return cmp.Or(addErr, finishErr)
}

// AddHeight queues the next height, and retains exported. leafHash is the trusted hash of that height's
// result leaf. After an error, only Finish may be called.
func (importer *Importer) AddHeight(exported []byte, leafHash proof.Hash) error {
	imported, err := decodeImportedHeight(exported, leafHash)
	if err == nil {
		err = importer.authenticateVersions(imported)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthentic, err)
	}
	if err := imported.decodeVersions(); err != nil {
		return err
	}
	importer.group = append(importer.group, imported)
	importer.groupBytes += len(exported)
	if importer.groupBytes < importGroupBytes {
		return nil
	}
	return importer.startGroup()
}

// Finish returns once every height that AddHeight has accepted is applied, or applying one has failed.
func (importer *Importer) Finish() error {
	if err := importer.startGroup(); err != nil {
		return err
	}
	return importer.applying.Wait()
}

// prefetchPredecessors caches the evicted versions that the group replaces. A single height has too few to hide the archive's latency.
// It leaves errors for the Writer to find.
func (importer *Importer) prefetchPredecessors() {
	type versionLocation struct {
		table *tableStore
		index uint64
	}
	var evicted []versionLocation
	snapshot := importer.store.Snapshot()
	for _, imported := range importer.group {
		for _, changed := range imported.tables {
			target := snapshot.getCounts(changed.summary.Table).table
			if target == nil || target.isDiscarded() {
				continue
			}
			coldEnd := target.getColdEnd()
			for index := range changed.versions {
				if version := &changed.versions[index]; version.HasPrevious && uint64(version.Previous) < coldEnd && len(evicted) < maxImportPrefetchCount {
					evicted = append(evicted, versionLocation{target, uint64(version.Previous)})
				}
			}
		}
	}
	_ = runTasks(len(evicted), maxPrefetchReads, false, func(ordinal int) error {
		reader := evicted[ordinal].table.newVersionReader()
		reader.cursor.Limits = recordlog.Limits{MaxLength: maxSpeculativeLength}
		if err := reader.readVersion(evicted[ordinal].index); !errors.Is(err, recordlog.ErrRecordTooLong) {
			return err
		}
		return nil
	})
}

func (importer *Importer) startGroup() error {
	if len(importer.group) > 1 {
		importer.prefetchPredecessors() // This overlaps the previous group.
	}
	if err := importer.applying.Wait(); err != nil {
		return err
	}
	group := importer.group
	importer.group, importer.groupBytes = nil, 0
	importer.applying.Go(func() error {
		for _, imported := range group {
			if err := importer.store.applyImportedHeight(imported); err != nil {
				return err
			}
		}
		return nil
	})
	return nil
}

// authenticateVersions checks the summaries against the digest and the versions against the summaries.
func (importer *Importer) authenticateVersions(imported *importedHeight) error {
	importer.height++
	if imported.leaf.Height != importer.height {
		return fmt.Errorf("expected height=%d, actual %d", importer.height, imported.leaf.Height)
	}
	for index := range imported.tables {
		changed := &imported.tables[index]
		frontier := importer.frontiers[changed.summary.Table]
		for reader := canon.NewReader(changed.encodedVersions); reader.Remaining() > 0; {
			frontier.Append(proof.HashVersion(reader.ReadBytes()))
		}
		if frontier.Size() != changed.summary.VersionCount || frontier.Root() != changed.summary.VersionRoot {
			return fmt.Errorf("the versions of table=%d do not have root %s", changed.summary.Table, changed.summary.VersionRoot)
		}
		importer.frontiers[changed.summary.Table] = frontier
		importer.summaries.setTable(&changed.summary)
	}
	if actual := importer.summaries.computeDigest(); actual != imported.leaf.StateDigest {
		return fmt.Errorf("expected state digest %s, actual %s", imported.leaf.StateDigest, actual)
	}
	return nil
}
