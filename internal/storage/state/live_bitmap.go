package state

import (
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// markNewest appends the live bit of version and clears that of its predecessor.
func markNewest(tree *bitmap.Tree, version *Version) error {
	if err := tree.SetBit(uint64(version.Index), true); err != nil || !version.HasPrevious {
		return err
	}
	return tree.SetBit(uint64(version.Previous), false)
}

// unmarkNewest is the inverse of markNewest.
func unmarkNewest(tree *bitmap.Tree, version *Version) error {
	if err := tree.RemoveLastBit(); err != nil || !version.HasPrevious {
		return err
	}
	return tree.SetBit(uint64(version.Previous), true)
}

// Bitmap is a private copy of a table's live bitmap at one height. It implements merkle.NodeReader.
// It is not safe for concurrent use, and keeps compacted index files on disk until it is closed.
type Bitmap struct {
	store  *Store
	id     table.ID
	stored *lsm.Iterator
	tree   *bitmap.Tree
}

// OpenBitmap returns a table's live bitmap at any applied height. It reads the table's versions
// between height and the last sync point, so it is cheap for recent heights. For an old height,
// Snapshot.ScanVersions finds the set bits at a cost that follows the number of keys.
func (store *Store) OpenBitmap(id table.ID, height proof.Height) (*Bitmap, error) {
	const cacheBytes = 16 << 20
	stored, err := store.lsm.NewIterator(newSpace(spaceBitmap, id, 0))
	if err != nil {
		return nil, err
	}
	live := &Bitmap{store: store, id: id, stored: stored}
	live.tree, err = bitmap.Load(stored.VisitRange, bitmap.NewPool(cacheBytes))
	if err == nil {
		err = live.MoveToHeight(height)
	}
	if err != nil {
		stored.Close()
		return nil, err
	}
	return live, nil
}

// MoveToHeight changes the bitmap to another applied height, by reading the versions in between.
// After an error the bitmap must be closed.
func (live *Bitmap) MoveToHeight(height proof.Height) error {
	snapshot, err := live.store.readCounts(height)
	if err != nil {
		return err
	}
	size := snapshot.VersionCount(live.id)
	if size == live.tree.Size() {
		return nil
	}
	reader := live.store.Snapshot().getCounts(live.id).table.newVersionReader()
	for live.tree.Size() != size {
		index, changeBits := live.tree.Size(), markNewest
		if index > size {
			index, changeBits = index-1, unmarkNewest
		}
		if err := reader.readVersion(index); err != nil {
			return err
		}
		if err := changeBits(live.tree, &reader.version); err != nil {
			return err
		}
	}
	live.tree.ComputeRoot()
	return nil
}

// ReadNode implements merkle.NodeReader.
func (live *Bitmap) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	return live.tree.ReadNode(level, index)
}

// ReadLeaf returns the leaf that holds the bits from leafIndex*proof.BitmapLeafBits on.
func (live *Bitmap) ReadLeaf(leafIndex uint64) (proof.BitmapLeaf, error) {
	return live.tree.ReadLeaf(leafIndex)
}

// Close releases the bitmap. It may be called more than once.
func (live *Bitmap) Close() {
	if live.stored != nil {
		live.stored.Close()
		live.stored, live.tree = nil, nil
	}
}
