package state

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// findTableWithVersion checks that a table has the version at index.
func (store *Store) findTableWithVersion(id table.ID, index proof.VersionIndex) (tableCounts, error) {
	counts := store.Snapshot().getCounts(id)
	if uint64(index) >= counts.versionCount {
		return counts, fmt.Errorf("table=%d has no version index=%d: versionCount=%d", id, index, counts.versionCount)
	}
	return counts, nil
}

// ReadVersion returns one version of an applied height.
func (store *Store) ReadVersion(id table.ID, index proof.VersionIndex) (Version, error) {
	counts, err := store.findTableWithVersion(id, index)
	if err != nil {
		return Version{}, err
	}
	reader := counts.table.newVersionReader()
	err = reader.readVersion(uint64(index))
	return reader.version, err
}

// ReadVersions yields the versions [begin, end) of a table. It stops after yielding an error.
func (store *Store) ReadVersions(id table.ID, begin, end proof.VersionIndex) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		if begin >= end {
			return
		}
		counts, err := store.findTableWithVersion(id, end-1)
		if err != nil {
			yield(Version{}, err)
			return
		}
		reader := counts.table.newVersionReader()
		for index := begin; index < end && err == nil; index++ {
			if err = reader.readVersion(uint64(index)); !yield(reader.version, err) {
				return
			}
		}
	}
}

// IsLive reports whether a version is the newest of its key. It may already reflect the batch that
// is being applied, so true also holds for every snapshot taken before the call that has the version.
func (store *Store) IsLive(id table.ID, index proof.VersionIndex) (bool, error) {
	counts, err := store.findTableWithVersion(id, index)
	if err != nil {
		return false, err
	}
	return counts.table.bitmap.IsSet(uint64(index))
}

// FindSuccessor returns the next version of a version's key, if an applied height has one. The cost
// is logarithmic in the number of the key's versions.
func (store *Store) FindSuccessor(id table.ID, version Version) (successor Version, found bool, err error) {
	counts, err := store.findTableWithVersion(id, version.Index)
	if err != nil {
		return Version{}, false, err
	}
	newest, found, err := counts.table.findNewestVersion(version.Key, 0)
	if !found || newest <= uint64(version.Index) {
		return Version{}, false, err
	}
	reader := counts.table.newVersionReader()
	if err := reader.findOldestVersionFrom(newest, uint64(version.Index)+1); err != nil || uint64(reader.version.Index) >= counts.versionCount {
		return Version{}, false, err
	}
	return reader.version, true, nil
}

// FindFirstVersion returns the oldest version of key, if an applied height has one.
func (store *Store) FindFirstVersion(id table.ID, key []byte) (first Version, found bool, err error) {
	newest, found, err := store.Snapshot().GetVersion(id, key)
	if !found {
		return Version{}, false, err
	}
	reader := store.Snapshot().getCounts(id).table.newVersionReader()
	err = reader.findOldestVersionFrom(uint64(newest.Index), 0)
	return reader.version, err == nil, err
}

// VersionTree returns a table's version tree over the heights applied so far.
func (store *Store) VersionTree(id table.ID) merkle.NodeReader {
	return store.getTree(logID(id) + 1)
}

// Change is a version with the row that it replaced.
type Change struct {
	Table table.ID
	Version
	// OldRow is nil if the row did not exist.
	OldRow []byte
}

// changeSource holds the next change of one table.
type changeSource struct {
	reader versionReader
	end    uint64
	// preloadedEnd follows the versions whose predecessors are preloaded.
	preloadedEnd uint64
}

// readChange adds the old row to the version that the reader has just read.
func (source *changeSource) readChange() (Change, error) {
	const preloadCount = 256
	target := source.reader.table
	change := Change{Table: target.id, Version: source.reader.version}
	if !change.HasPrevious {
		return change, nil
	}
	if uint64(change.Index) >= source.preloadedEnd {
		source.preloadedEnd = min(uint64(change.Index)+preloadCount, source.end)
		target.preloadPredecessors(uint64(change.Index), source.preloadedEnd)
	}
	previous := target.newVersionReader()
	err := previous.readVersion(uint64(change.Previous))
	change.OldRow = previous.version.Row
	return change, err
}

// AwaitChanges yields the versions [begin, end) of a table with their old rows. It waits during an outage of the archive,
// and stops after yielding an error.
func (store *Store) AwaitChanges(id table.ID, begin, end proof.VersionIndex) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		if begin >= end {
			return
		}
		counts, err := store.findTableWithVersion(id, end-1)
		if err != nil {
			yield(Change{}, err)
			return
		}
		source := changeSource{reader: counts.table.newVersionReader(), end: uint64(end)}
		for index := uint64(begin); index < source.end; {
			var change Change
			if err = source.reader.readVersion(index); err == nil {
				change, err = source.readChange()
			}
			if store.WaitForArchive(err) {
				continue
			}
			if index++; !yield(change, err) || err != nil {
				return
			}
		}
	}
}

func compareChangeSources(left, right *changeSource) int {
	return cmp.Or(
		cmp.Compare(left.reader.version.Height, right.reader.version.Height),
		cmp.Compare(left.reader.version.Position, right.reader.version.Position),
		cmp.Compare(left.reader.table.id, right.reader.table.id))
}

// ReadChanges yields the changes to the given tables in the heights [firstHeight, lastHeight], in
// order of (height, position, table, version index). It stops after yielding an error.
func (store *Store) ReadChanges(ids []table.ID, firstHeight, lastHeight proof.Height) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		sources, err := store.openChangeSources(ids, max(firstHeight, 1), lastHeight)
		for err == nil && len(sources) > 0 {
			source := slices.MinFunc(sources, compareChangeSources)
			var change Change
			if change, err = source.readChange(); err != nil {
				break
			}
			if !yield(change, nil) {
				return
			}
			if next := uint64(change.Index) + 1; next < source.end {
				err = source.reader.readVersion(next)
			} else {
				sources = slices.DeleteFunc(sources, func(other *changeSource) bool { return other == source })
			}
		}
		if err != nil {
			yield(Change{}, err)
		}
	}
}

func (store *Store) openChangeSources(ids []table.ID, firstHeight, lastHeight proof.Height) (sources []*changeSource, err error) {
	if firstHeight > lastHeight {
		return nil, nil
	}
	after, err := store.readCounts(lastHeight)
	if err != nil {
		return nil, err
	}
	before, err := store.readCounts(firstHeight - 1)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if counts, begin := after.getCounts(id), before.VersionCount(id); begin < counts.versionCount {
			source := &changeSource{counts.table.newVersionReader(), counts.versionCount, 0}
			if err := source.reader.readVersion(begin); err != nil {
				return nil, err
			}
			sources = append(sources, source)
		}
	}
	return sources, nil
}
