package lsm

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Each local run of a space that Options.MovesToBase selects has the number of the base with its newest changes.

// SetCurrentBase says that the earlier bases have ended. base must not decrease.
func (db *DB) SetCurrentBase(base uint64) { db.currentBase.Store(base) }

func (db *DB) movesToBase(space Space) bool {
	return db.options.MovesToBase != nil && db.options.MovesToBase(space)
}

// DropBases durably removes the local runs of the first baseCount bases. SetBase must have covered them.
func (db *DB) DropBases(baseCount uint64) error {
	isCovered := func(run *storedRun) bool { return run.base < baseCount }
	return db.changeView(func(changed *view) {
		for space, old := range changed.spaces {
			if db.movesToBase(space) && isCovered(old.runs[0]) {
				old.filter.allowRebuild()
				changed.setRuns(space, slices.DeleteFunc(slices.Clone(old.runs), isCovered))
			}
		}
	})
}

// BaseContent is the local runs of one base. It keeps their files on disk until it is closed.
type BaseContent struct {
	db   *DB
	view *view
	base uint64
}

// OpenBase requires that no later commit adds to the base, and that no merge has crossed its boundaries.
func (db *DB) OpenBase(base uint64) (*BaseContent, error) {
	current, err := db.acquireView()
	return &BaseContent{db, current, base}, err
}

func (content *BaseContent) listRuns(space Space) []*sortedrun.Run {
	if found := content.view.spaces[space]; found != nil && content.db.movesToBase(space) {
		return listRuns(slices.DeleteFunc(slices.Clone(found.runs), func(run *storedRun) bool { return run.base != content.base }))
	}
	return nil
}

// ListSpaces returns the spaces that the base has changed, in no particular order.
func (content *BaseContent) ListSpaces() (spaces []Space) {
	for space := range content.view.spaces {
		if len(content.listRuns(space)) > 0 {
			spaces = append(spaces, space)
		}
	}
	return spaces
}

// NewMerger returns one ascending pass over the changes of a space.
func (content *BaseContent) NewMerger(space Space) sortedrun.Merger {
	return sortedrun.NewSequentialMerger(content.listRuns(space), readAheadBytes)
}

// Close releases the files.
func (content *BaseContent) Close() { content.view.release() }
