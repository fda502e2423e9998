package overlay

const (
	firstChunkLength = 8
	maxChunkLength   = 256
)

// Iterator visits a key range. It copies items out in chunks and holds no lock between calls, so
// it never blocks the writer for long. It returns every key that was in the range at its creation,
// with an entry at least that recent, and possibly keys added since.
type Iterator struct {
	tree         *Tree // nil once the range is exhausted.
	lower, upper []byte
	isReverse    bool
	chunk        []Item
	nextIndex    int
}

// NewIterator returns an iterator over [lower, upper). A nil upper is unbounded.
func (tree *Tree) NewIterator(lower, upper []byte, isReverse bool) Iterator {
	return Iterator{tree: tree, lower: lower, upper: upper, isReverse: isReverse}
}

// Next returns the next item, or nil at the end. The item is valid until the next call.
func (iterator *Iterator) Next() *Item {
	if iterator.nextIndex == len(iterator.chunk) && !iterator.fetchChunk() {
		return nil
	}
	iterator.nextIndex++
	return &iterator.chunk[iterator.nextIndex-1]
}

func (iterator *Iterator) fetchChunk() bool {
	tree := iterator.tree
	if tree == nil {
		return false
	}
	limit := firstChunkLength
	if length := len(iterator.chunk); length > 0 {
		limit = min(4*length, maxChunkLength)
		if lastKey := iterator.chunk[length-1].Key; iterator.isReverse {
			iterator.upper = append([]byte{}, lastKey...)
		} else {
			iterator.lower = append(lastKey, 0) // Copies: the capacity of a key equals its length.
		}
	}
	iterator.chunk, iterator.nextIndex = iterator.chunk[:0], 0
	lower, upper := newSearchKey(iterator.lower), newSearchKey(iterator.upper)
	tree.mutex.RLock()
	if len(tree.nodes) > 0 {
		iterator.collectItems(tree.nodes[tree.root], &lower, &upper, limit)
	}
	tree.mutex.RUnlock()
	if len(iterator.chunk) < limit {
		iterator.tree = nil
	}
	return len(iterator.chunk) > 0
}

func (iterator *Iterator) collectItems(current *node, lower, upper *searchKey, limit int) {
	tree := iterator.tree
	begin, end := 0, current.count
	if current.isLeaf {
		begin, _ = tree.searchSlots(current, 0, lower)
		if upper.key != nil {
			end, _ = tree.searchSlots(current, begin, upper)
		}
	} else {
		begin = tree.findChild(current, lower)
		if upper.key != nil {
			end, _ = tree.searchSlots(current, begin+1, upper)
		}
	}
	for step := 0; step < end-begin && len(iterator.chunk) < limit; step++ {
		item := &current.slots[begin+step]
		if iterator.isReverse {
			item = &current.slots[end-1-step]
		}
		if !current.isLeaf {
			iterator.collectItems(tree.nodes[item.value], lower, upper, limit)
			continue
		}
		if iterator.chunk == nil {
			iterator.chunk = make([]Item, 0, firstChunkLength)
		}
		iterator.chunk = append(iterator.chunk, Item{tree.getKey(item), unpackEntry(item.value)})
	}
}
