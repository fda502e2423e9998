package lsm

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Iterator visits the entries of one space, as of its creation. It keeps their files on disk until it is closed.
type Iterator struct {
	db      *DB
	view    *view
	content *spaceView
	merger  sortedrun.Merger
	// probed is the first entry of the range, if probeGap has found it and Next has not returned it.
	probed *sortedrun.Entry
	// baseScan is zero unless Scan has found base runs.
	baseScan baseScan
}

// NewIterator returns an iterator over the local runs of the space.
func (db *DB) NewIterator(space Space) (*Iterator, error) {
	current, err := db.acquireView()
	if err != nil {
		return nil, err
	}
	content := current.spaces[space]
	if content == nil {
		content = &spaceView{filter: new(filterState), gaps: newGapCache()}
	}
	iterator, _ := content.iterators.Get().(*Iterator)
	if iterator == nil {
		iterator = &Iterator{db: db, content: content, merger: sortedrun.NewMerger(listRuns(content.runs), db.cache)}
	}
	if len(content.runs) > 1 {
		content.filter.seekCount.Add(1)
	}
	iterator.view = current
	iterator.Select(sortedrun.Selection{})
	return iterator, nil
}

// Select restarts the iterator. The bounds must stay unchanged while it is in use.
func (iterator *Iterator) Select(selection sortedrun.Selection) {
	iterator.merger.Select(selection)
	iterator.probed, iterator.baseScan.selection, iterator.baseScan.isStarted = nil, selection, false
}

// NextChange is Next, but also returns the removed entries that no merge has dropped yet. So each call takes constant time.
func (iterator *Iterator) NextChange() *sortedrun.Entry {
	if iterator.baseScan.base != nil {
		return iterator.mergeWithBase()
	}
	return iterator.readLocalChange()
}

func (iterator *Iterator) readLocalChange() (entry *sortedrun.Entry) {
	if entry, iterator.probed = iterator.probed, nil; entry != nil {
		return entry
	}
	return iterator.merger.Next()
}

// Next returns the next entry, which is valid until the iterator moves. After nil, check Err.
func (iterator *Iterator) Next() *sortedrun.Entry {
	for {
		if entry := iterator.NextChange(); entry == nil || !entry.IsRemoved {
			return entry
		}
	}
}

// Err returns the error that ended the iteration.
func (iterator *Iterator) Err() error {
	return ClassifyError(cmp.Or(iterator.merger.Err(), iterator.baseScan.err))
}

// VisitRange calls visit for each entry in [lower, upper). Its arguments are valid during the call.
func (iterator *Iterator) VisitRange(lower, upper []byte, visit func(key, value []byte)) error {
	iterator.Select(sortedrun.Selection{Lower: lower, Upper: upper})
	for entry := iterator.Next(); entry != nil; entry = iterator.Next() {
		visit(entry.Key, entry.Value)
	}
	return iterator.Err()
}

// Close releases the iterator for reuse.
func (iterator *Iterator) Close() {
	used := iterator.view
	iterator.view = nil
	if scan := &iterator.baseScan; scan.base != nil {
		if scan.reader != nil {
			_ = iterator.db.releaseReader(scan.base, scan.reader, scan.err) // Err has returned it.
		}
		*scan = baseScan{}
	}
	iterator.Select(sortedrun.Selection{})
	if iterator.db.reportDamage(iterator.merger.Err()) == nil {
		iterator.content.iterators.Put(iterator)
	}
	used.release()
}

// VisitRange is Iterator.VisitRange on the local runs of space.
func (db *DB) VisitRange(space Space, lower, upper []byte, visit func(key, value []byte)) error {
	iterator, err := db.NewIterator(space)
	if err != nil {
		return err
	}
	defer iterator.Close()
	return iterator.VisitRange(lower, upper, visit)
}
