package witness

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// cacheBytes is equal at all nodes, because an origin omits what the newer half of its own cache has.
	cacheBytes        = 48 << 20
	itemOverheadBytes = 320
	// maxSharedAge bounds the time for which origins omit an entry that a restarted node lacks.
	maxSharedAge = 30 * time.Second
	// LeavesPerPage is the number of leaves that FindLeaves reports together.
	LeavesPerPage = 64
)

// Cache has the verified entries that were added last. All nodes add the same witnesses in about the same order, so their
// caches are about equal. The zero value is empty. It is safe for concurrent use.
type Cache struct {
	// addedBytes is written under mutex.
	addedBytes atomic.Uint64

	mutex sync.RWMutex
	items map[ID]*item
	// newestVersions has the item with the highest index for each primary key.
	newestVersions map[rowKey]*item
	// pages maps the ID of a page's first leaf to a bit for each of its leaves in items.
	pages map[ID]uint64
	// queue has the oldest item first, also replaced ones.
	queue []*item
}

type rowKey struct {
	table table.ID
	key   string
}

// item is immutable.
type item struct {
	Entry
	key rowKey
	// offset is Cache.addedBytes before the item.
	offset    uint64
	addedTime time.Time
}

func locateLeaf(id ID) (page ID, bit uint64) {
	page = id
	page.Index -= id.Index % LeavesPerPage
	return page, 1 << (id.Index % LeavesPerPage)
}

// Add takes a verified entry, and for a version its primary key. It copies Content and retains Path.
func (cache *Cache) Add(entry Entry, primaryKey []byte) {
	added := &item{Entry: entry, key: rowKey{entry.Section.Table, string(primaryKey)}, addedTime: time.Now()}
	added.Content = bytes.Clone(entry.Content)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.items == nil {
		cache.items, cache.newestVersions, cache.pages = map[ID]*item{}, map[rowKey]*item{}, map[ID]uint64{}
	}
	if replaced := cache.items[entry.ID]; replaced != nil && len(replaced.Content) > len(entry.Content) {
		return // A reference must not evict the content.
	}
	cache.items[entry.ID], cache.queue, added.offset = added, append(cache.queue, added), cache.addedBytes.Load()
	if entry.Kind == KindLeaf {
		page, bit := locateLeaf(entry.ID)
		cache.pages[page] |= bit
	} else if newest := cache.newestVersions[added.key]; newest == nil || newest.Index <= entry.Index {
		cache.newestVersions[added.key] = added
	}
	addedBytes := cache.addedBytes.Add(uint64(itemOverheadBytes + len(entry.Content) + merkle.HashSize*len(entry.Path) + len(primaryKey)))
	for addedBytes-cache.queue[0].offset > cacheBytes {
		cache.removeOldest()
	}
}

func (cache *Cache) removeOldest() {
	oldest := cache.queue[0]
	cache.queue[0], cache.queue = nil, cache.queue[1:]
	if cache.newestVersions[oldest.key] == oldest {
		delete(cache.newestVersions, oldest.key)
	}
	if cache.items[oldest.ID] != oldest {
		return
	}
	delete(cache.items, oldest.ID)
	if page, bit := locateLeaf(oldest.ID); cache.pages[page] == bit {
		delete(cache.pages, page)
	} else if oldest.Kind == KindLeaf {
		cache.pages[page] &^= bit
	}
}

// isEmpty saves a network without witnesses the mutex. It accepts a nil receiver, as do the methods that read.
func (cache *Cache) isEmpty() bool { return cache == nil || cache.addedBytes.Load() == 0 }

func (cache *Cache) findItem(id ID) *item {
	if cache.isEmpty() {
		return nil
	}
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	return cache.items[id]
}

// GetContent returns immutable bytes, which are empty unless the cache has the content of id.
func (cache *Cache) GetContent(id ID) []byte {
	if found := cache.findItem(id); found != nil {
		return found.Content
	}
	return nil
}

// FindEntry returns an immutable entry, or nil. isShared says that it is so recent that the other nodes still have it.
func (cache *Cache) FindEntry(id ID) (entry *Entry, isShared bool) {
	found := cache.findItem(id)
	if found == nil {
		return nil, false
	}
	return &found.Entry, cache.addedBytes.Load()-found.offset < cacheBytes/2 && time.Since(found.addedTime) < maxSharedAge
}

// FindVersion returns the highest cached index of a version with primaryKey. A later version may exist.
func (cache *Cache) FindVersion(id table.ID, primaryKey []byte) (index uint64, isFound bool) {
	if cache.isEmpty() {
		return 0, false
	}
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	if newest := cache.newestVersions[rowKey{id, string(primaryKey)}]; newest != nil {
		return newest.Index, true
	}
	return 0, false
}

// FindLeaves returns a bit for each cached leaf of the page that starts with firstLeaf.
func (cache *Cache) FindLeaves(firstLeaf ID) (mask uint64) {
	if cache.isEmpty() {
		return 0
	}
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	return cache.pages[firstLeaf]
}
