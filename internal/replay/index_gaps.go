package replay

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	defaultMinGapScanTime = 100 * time.Microsecond
	maxGapBytes           = 16 << 20
	bytesPerGap           = 64
)

// indexGaps caches ranges of indexes that have no entries but were slow to scan. The store skips
// removed entries until it compacts them, which differs between nodes and so cannot be metered. With the cache,
// a party pays for that time once, by removing the entries. It affects no result.
type indexGaps struct {
	minScanTime time.Duration
	// tree holds disjoint gaps, and is nil while there are none.
	tree *btree.BTreeG[indexGap]
	// addedBytes bounds the size of tree.
	addedBytes int
	isReadOnly bool
	// mayHaveGaps is indexed by hashIndex. It saves the writes to other indexes a search of tree.
	mayHaveGaps [256]bool
}

func hashIndex(id table.ID, index table.IndexID) uint8 { return uint8(11*uint64(id) + uint64(index)) }

// indexGap is the range [lower, upper) of an index.
type indexGap struct {
	table        table.ID
	index        table.IndexID
	lower, upper []byte
}

func isGapLess(left, right indexGap) bool {
	switch {
	case left.table != right.table:
		return left.table < right.table
	case left.index != right.index:
		return left.index < right.index
	}
	return bytes.Compare(left.upper, right.upper) < 0
}

// copyReadOnly takes constant time. Several goroutines may read the copy while gaps changes.
func (gaps *indexGaps) copyReadOnly() indexGaps {
	if gaps.tree == nil {
		return indexGaps{isReadOnly: true}
	}
	return indexGaps{tree: gaps.tree.Copy(), isReadOnly: true}
}

// findGap returns the first gap of an index that ends after key.
func (gaps *indexGaps) findGap(id table.ID, index table.IndexID, key []byte) (found indexGap, isFound bool) {
	if gaps.tree != nil {
		gaps.tree.Ascend(indexGap{table: id, index: index, upper: key}, func(gap indexGap) bool {
			isSameIndex := gap.table == id && gap.index == index
			found, isFound = gap, isSameIndex && !bytes.Equal(gap.upper, key)
			return isSameIndex && !isFound
		})
	}
	return found, isFound
}

// addGap copies the bounds of added, and merges it with the gaps that it overlaps.
func (gaps *indexGaps) addGap(added indexGap) {
	if gaps.isReadOnly || bytes.Compare(added.lower, added.upper) >= 0 {
		return
	}
	if gaps.tree == nil || gaps.addedBytes > maxGapBytes {
		gaps.tree, gaps.addedBytes = btree.NewBTreeGOptions(isGapLess, btree.Options{NoLocks: true}), 0
	}
	for {
		gap, isFound := gaps.findGap(added.table, added.index, added.lower)
		if !isFound || bytes.Compare(gap.lower, added.upper) >= 0 {
			break
		}
		gaps.tree.Delete(gap)
		added.lower = slices.MinFunc([][]byte{added.lower, gap.lower}, bytes.Compare)
		added.upper = slices.MaxFunc([][]byte{added.upper, gap.upper}, bytes.Compare)
	}
	added.lower, added.upper = bytes.Clone(added.lower), bytes.Clone(added.upper)
	gaps.addedBytes += bytesPerGap + len(added.lower) + len(added.upper)
	gaps.tree.Set(added)
	gaps.mayHaveGaps[hashIndex(added.table, added.index)] = true
}

// excludeEntries splits the gaps at the entries that change adds.
func (gaps *indexGaps) excludeEntries(change *rowChange, list *entryList) {
	if gaps.tree == nil || change.oldRow == nil && change.newRow == nil {
		return
	} else if change.oldRow == nil {
		gaps.excludeKey(change.schema.ID, table.PrimaryIndex, change.key)
	}
	for _, entry := range list.entries[change.firstEntry:change.endEntry] {
		if entry.isMoved {
			gaps.excludeKey(change.schema.ID, entry.index, list.getKey(entry))
		}
	}
}

func (gaps *indexGaps) excludeKey(id table.ID, index table.IndexID, key []byte) {
	if !gaps.mayHaveGaps[hashIndex(id, index)] {
		return
	}
	if gap, isFound := gaps.findGap(id, index, key); isFound && bytes.Compare(gap.lower, key) <= 0 {
		gaps.tree.Delete(gap)
		gaps.addGap(indexGap{id, index, gap.lower, key})
		gaps.addGap(indexGap{id, index, computeSuccessor(key), gap.upper})
	}
}

func computeSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }
