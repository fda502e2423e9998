package state

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/proof/table"
)

// uniqueKeyLookup is a key of a unique secondary index that a Prefetcher looks up in the LSM.
type uniqueKeyLookup struct {
	table *tableStore
	index *table.Index
	key   []byte
}

func (lookup *uniqueKeyLookup) getSpace() lsm.Space {
	return newSpace(spaceLive, lookup.table.id, lookup.index.ID)
}

// absentKeys holds unique keys that the LSM lacked at some time at which layers was current.
type absentKeys struct {
	layers *indexLayers
	keys   map[absentKey]bool
}

type absentKey struct {
	space lsm.Space
	key   string
}

// findAbsentKeys seeks the keys that no filter rules out, which would otherwise make the batch's Writer wait for the disk.
// This is not metered, so it avoids the indexes in which a seek has passed many removed entries. It overwrites keys.
func (store *Store) findAbsentKeys(keys []uniqueKeyLookup) absentKeys {
	layers, unfiltered := store.layers.Load(), keys[:0]
	unsynced := layers.omitSyncedBuffer(store)
	for group := range slices.Chunk(keys, cpucache.GroupLength) {
		for _, lookup := range group {
			unsynced.prefetchKey(store, lookup.getSpace(), lookup.key, lookup.table.hashUniqueKey(lookup.index, lookup.key))
		}
		for _, lookup := range group {
			if !store.lsm.IsPrefixKnownAbsent(lookup.getSpace(), lookup.key, len(lookup.index.Columns)) {
				unfiltered = append(unfiltered, lookup)
			}
		}
	}
	if len(unfiltered) == 0 {
		return absentKeys{}
	}
	isAbsent := make([]bool, len(unfiltered))
	_ = runTasks(len(unfiltered), minConcurrentReads, false, func(index int) error {
		if lookup := &unfiltered[index]; !store.lsm.HadLongSeek(lookup.getSpace()) {
			found, err := store.lsm.HasPrefix(lookup.getSpace(), lookup.key, len(lookup.index.Columns))
			isAbsent[index] = !found && err == nil // The Writer repeats a failed seek.
		}
		return nil
	})
	absent := absentKeys{layers, make(map[absentKey]bool, len(unfiltered))}
	for index, lookup := range unfiltered {
		absent.keys[absentKey{lookup.getSpace(), string(lookup.key)}] = isAbsent[index]
	}
	return absent
}
