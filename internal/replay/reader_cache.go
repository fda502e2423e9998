package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// readerCache mirrors committed rows of catalog.ReaderSets and catalog.NewestReaderKeys for the serial executor. The commands
// that write them are alone in their bodies, so no transaction reads one that it has staged. The work is the same without the cache.
type readerCache struct {
	sets        map[proof.Position]*catalog.ReaderSet
	memberCount int
	newestKeys  map[proof.PartyID]catalog.NewestReaderKey
}

const maxCachedSetMembers = 1 << 16

// readUnmetered is a catalog.Getter for the state before the staged changes.
func (executor *executor) readUnmetered(id table.ID, key []byte) ([]byte, error) {
	row, _, err := executor.reader.Get(id, key)
	return row.Data, err
}

// getReaderSet returns a set without members if id has none.
func (executor *executor) getReaderSet(id proof.Position) (*catalog.ReaderSet, error) {
	cache := &executor.cells.cache
	set := cache.sets[id]
	if set == nil {
		set = new(catalog.ReaderSet)
		if err := set.Load(executor.readUnmetered, id); err != nil {
			return nil, err
		}
		if set.ID != 0 && !executor.isSpeculative() {
			if cache.memberCount += len(set.Members); cache.sets == nil || cache.memberCount > maxCachedSetMembers {
				cache.sets, cache.memberCount = map[proof.Position]*catalog.ReaderSet{}, len(set.Members)
			}
			cache.sets[id] = set
		}
	}
	return set, executor.chargeWork(workPerLookup + workPerColumn*len(set.Members))
}

func (executor *executor) getNewestReaderKey(party proof.PartyID) (key catalog.NewestReaderKey, err error) {
	cache := &executor.cells.cache
	key, isCached := cache.newestKeys[party]
	if !isCached {
		if key, err = catalog.ReadNewestReaderKey(executor.readUnmetered, party); err != nil {
			return key, err
		}
		if !executor.isSpeculative() {
			if cache.newestKeys == nil {
				cache.newestKeys = map[proof.PartyID]catalog.NewestReaderKey{}
			}
			cache.newestKeys[party] = key
		}
	}
	return key, executor.chargeWork(workPerLookup)
}
