package lsm

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/base/durable"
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
}

// NewIterator returns an iterator over the whole space.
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
	iterator.probed = nil
}

// NextChange is Next, but also returns the removed entries that no merge has dropped yet. So each call takes constant time.
func (iterator *Iterator) NextChange() (entry *sortedrun.Entry) {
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
func (iterator *Iterator) Err() error { return classifyError(iterator.merger.Err()) }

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
	iterator.Select(sortedrun.Selection{})
	if err := iterator.Err(); err == nil {
		iterator.content.iterators.Put(iterator)
	} else if errors.Is(err, durable.ErrCorrupt) {
		iterator.db.reportFailure(err)
	}
	used.release()
}

// VisitRange is Iterator.VisitRange on the current content of space.
func (db *DB) VisitRange(space Space, lower, upper []byte, visit func(key, value []byte)) error {
	iterator, err := db.NewIterator(space)
	if err != nil {
		return err
	}
	defer iterator.Close()
	return iterator.VisitRange(lower, upper, visit)
}
